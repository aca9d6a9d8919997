"""The amplitude of each parameter under each probe, if an actuator stops short of only some extremes."""

from vantra.detection.evidence import PairEvidence
from vantra.detection.readings.phases import CompletedPush
from vantra.fleet.model import Loop, ParameterAmplitudes
from vantra.protocol.messages import APPLIED_FRACTION_DIGITS


def record_amplitudes(pair: PairEvidence, sender: Loop, push: CompletedPush, probe_index: int) -> None:
    """Add a valid look to `pair.parameter_amplitudes`. Call it before `pair.amplitude` is updated."""
    amplitude = push.experiment.amplitude
    planned = push.shortfall.planned_amplitude if push.shortfall else amplitude
    if min(amplitude, pair.amplitude) >= planned:
        pair.parameter_amplitudes = {}
        return
    fractions, known = _compute_fractions(sender, push, probe_index), pair.parameter_amplitudes
    if fractions is None:
        if amplitude < pair.amplitude:  # Any of the probes may have become shorter.
            pair.parameter_amplitudes = {}
        return
    if pair.amplitude >= planned:  # No earlier look stopped short of `planned`.
        known = {
            x: dict.fromkeys(_compute_distances(sender, x), planned)
            for x in pair.push_seconds
            if x < sender.probe_count
        }
    earlier = known.get(probe_index, {})
    current = {name: min(planned * x, earlier.get(name, planned)) for name, x in fractions.items()}
    pair.parameter_amplitudes = {
        index: {name: min(x, planned) for name, x in amplitudes.items()}
        for index, amplitudes in (known | {probe_index: current}).items()
    }


def list_parameter_amplitudes(pair: PairEvidence) -> ParameterAmplitudes:
    """Return `Verdict.parameter_amplitudes`."""
    return tuple(
        (index, name, amplitude)
        for index, amplitudes in sorted(pair.parameter_amplitudes.items())
        if max(amplitudes.values(), default=0.0) > pair.amplitude
        for name, amplitude in amplitudes.items()
    )


def _compute_distances(sender: Loop, probe_index: int) -> dict[str, float]:
    """Return the signed distance from neutral to the extreme of each parameter that the probe moves."""
    neutral, extremes = sender.get_neutral_values(), sender.compute_push_values(probe_index)
    return {name: value - neutral[name] for name, value in extremes.items() if value != neutral[name]}


def _compute_fractions(sender: Loop, push: CompletedPush, probe_index: int) -> dict[str, float] | None:
    """Return the fraction of each parameter's planned push, or None if the lease does not determine it."""
    neutral, pulses = sender.get_neutral_values(), push.experiment.pulses
    distances = _compute_distances(sender, probe_index)
    if push.shortfall is None:
        return dict.fromkeys(distances, 1.0)
    lease, planned = push.shortfall.lease, push.shortfall.planned_amplitude
    if not lease.applied_values:  # The agent reports only the smallest fraction of the experiment.
        is_single_probe = all(x.probe_index == probe_index for x in pulses)
        return dict.fromkeys(distances, lease.applied_fraction) if is_single_probe else None
    applied = [y for x, y in zip(pulses, lease.applied_values, strict=True) if x.probe_index == probe_index]
    fractions = {}
    for name, distance in distances.items():
        fraction = min((x.get(name, neutral[name]) - neutral[name]) / (planned * distance) for x in applied)
        fractions[name] = min(max(round(fraction, APPLIED_FRACTION_DIGITS), lease.applied_fraction), 1.0)
    return fractions
