"""Check a confirmed pair's effects by step tests, where the model does not describe its response.

Such a model extrapolates sizes that no push has reached, and attributes the end of one probe's response to
the next probe. A step test needs no model, so it decides the sizes and the signs wherever it is precise.
"""

import math
from collections.abc import Sequence

from msgspec.structs import replace

from vantra.detection.channel import CERTAIN_SCORE, VISIBLE_SCORE, ChannelState
from vantra.detection.evidence import Neighbor
from vantra.detection.ledger import Ledger, Suspect
from vantra.detection.model.step_tests import (
    StepSize,
    compute_step_seconds,
    count_step_attempts,
    measure_step,
)
from vantra.protocol.verdicts import Effect

MAX_PULSE_COUNT = 4  # Step tests of one probe. Two suffice if they agree.
MAX_ATTEMPT_COUNT = 7  # Other pushes can leave one without its neutral time.
MAX_STEP_EXPERIMENT_COUNT = 24  # Of a pair. Its sender's limits may never allow a step test.
MIN_SUPPORTING_SCORE = 1.0  # Of a step test that has the sign of a listed effect.
MIN_REPLACING_SCORE = 2.0  # Of one that replaces an estimate from the raw readings.
MAX_OWN_LAG_FRACTION = 0.25  # Of a step test's pulse, for its shape alone to show a ramp.
MIN_RESPONSE_TRIALS = 2  # Of a step test's pulse, after the response's delay.
MAX_REPEATED_SCORE_RATIO = 0.7  # To the confirmed effect's score. That is half of its information.
MAX_RELATIVE_ERROR = 0.1  # Of a precise step test.
MAX_RELATIVE_DIFFERENCE = 0.15  # Between such a test and an estimate that it confirms.


def _list_reviewed_rows(channel: ChannelState, sender: int) -> list[int]:
    """Return the sender's tests of full probes or with a response."""
    rows = (channel.tests["sender"] == sender).nonzero()[0].tolist()
    return [
        row
        for row, (probe, score) in zip(rows, channel.tests[["probe", "score"]][rows].tolist(), strict=True)
        if score > VISIBLE_SCORE or channel.get_probe_factor(sender, probe) == 1
    ]


def _starts_within_step(channel: ChannelState, sender: int, probe: int) -> bool:
    """Return False if the probe's fitted delay leaves a step test nothing to measure."""
    seconds = compute_step_seconds(channel) - MIN_RESPONSE_TRIALS * channel.trial_seconds
    has_raw_response = bool(channel.model.neighbors[sender].raw_responses)
    return has_raw_response or channel.compute_reached_fraction(sender, probe, max(seconds, 1.0)) > 0


def _is_finished(channel: ChannelState, step: StepSize, largest_size: float) -> bool:
    """Return whether `step` is precise beside the largest response, or no further pulses make it so."""
    size = max(abs(step.effect), largest_size / 2, channel.min_effect)
    is_futile = VISIBLE_SCORE * step.neutral_error / math.sqrt(MAX_PULSE_COUNT) > max(size, largest_size)
    return step.pulse_count >= MAX_PULSE_COUNT or step.error < MAX_RELATIVE_ERROR * size or is_futile


def select_step_tests(ledger: Ledger) -> dict[int, Suspect]:
    """Return, by confirmed sender, the test that needs a further step test most."""
    selected = {}
    for index, channel in enumerate(ledger.channels):
        for sender, neighbor in channel.model.neighbors.items():
            pair = ledger.pairs[sender]
            is_due = pair.experiment_count < (neighbor.step_experiment_limit or math.inf)
            if not (
                is_due and pair.is_confirmed and ledger.is_open[sender] and channel.is_misdescribed(sender)
            ):
                continue
            keys = {x: (sender, int(channel.tests["probe"][x])) for x in _list_reviewed_rows(channel, sender)}
            steps = {x: measure_step(channel, y) for x, y in keys.items() if _starts_within_step(channel, *y)}
            largest_size = max((abs(x.effect) for x in steps.values() if x), default=0.0)
            attempts = [
                (count_step_attempts(channel, keys[row]), row)
                for row, x in steps.items()
                if not (x and _is_finished(channel, x, largest_size))
            ]
            if attempts and min(attempts)[0] < MAX_ATTEMPT_COUNT:
                selected[sender] = Suspect(index, min(attempts)[1])
    return selected


def _convert_to_rate(channel: ChannelState, effect: Effect, seconds: float) -> Effect:
    """`effect` is the change after `seconds`."""
    factor = channel.horizon_seconds / seconds
    return replace(
        effect,
        effect=factor * effect.effect,
        effect_error=factor * effect.effect_error,
        lag_seconds=None,
        horizon_seconds=channel.horizon_seconds,
    )


def _is_precise(step: StepSize) -> bool:
    return step.error < MAX_RELATIVE_ERROR * abs(step.effect)


def _is_consistent(expected: float, step: StepSize) -> bool:
    """Return whether `step` agrees with a nonzero `expected` change."""
    error = 0.0 if _is_precise(step) else step.error
    tolerance = max(MAX_RELATIVE_DIFFERENCE * abs(step.effect), VISIBLE_SCORE * error)
    return bool(expected) and abs(expected - step.effect) <= tolerance


def _is_integrating(
    channel: ChannelState, is_unsettled: bool, is_confirmed_lag: bool, step: StepSize | None
) -> bool:
    """Return whether a response is a ramp. The readings of a counter are rates already.

    A slow lag resembles a ramp within one pulse. If the fitted one predicts `step` (`is_confirmed_lag`), it
    decides, because it also rests on the decay after every pulse.
    """
    if channel.model.counter.is_counter or channel.configuration.kind == "gauge":
        return False
    # An undeclared level that a step test shows to settle has met a limit, or leaks.
    is_ramp = step and step.rate and step.is_significant and not is_confirmed_lag
    if step and channel.model.own_lag.is_verified:  # A gauge this slow resembles a ramp within one pulse.
        is_ramp = is_ramp and channel.own_lag.total_seconds < MAX_OWN_LAG_FRACTION * step.seconds
    return bool(channel.is_level or is_ramp or (is_unsettled and not (step and step.has_settled)))


def _adopt_step(
    channel: ChannelState, effect: Effect, step: StepSize, is_integrating: bool, has_limit: bool = False
) -> Effect | None:
    """Return `effect` with the size of `step`, if that shows one. The size of an unlisted `effect` is 0."""
    # A latch responds in only some pulses, so a listed effect needs less support than a new one.
    min_score = MIN_SUPPORTING_SCORE if effect.effect * step.effect > 0 else VISIBLE_SCORE
    min_size = min_score * step.error
    if has_limit:  # One pulse that has moved a latch or a level shows the effect, even if no other one has.
        min_size = min(min_size, CERTAIN_SCORE * step.neutral_error / math.sqrt(step.pulse_count))
    if abs(step.effect) <= max(min_size, channel.min_effect):
        return None
    size, error, seconds = step.effect, step.error, step.seconds
    if is_integrating and step.rate and step.is_significant:  # A delay lowers the mean rate of a whole pulse.
        size, error = step.rate * seconds, 2 * error
    lag_seconds = min(effect.lag_seconds or 0.0, seconds)
    effect = replace(
        effect, effect=size, effect_error=error, longest_push_seconds=seconds, lag_seconds=lag_seconds
    )
    return _convert_to_rate(channel, effect, seconds) if is_integrating else effect


def _review_effect(
    channel: ChannelState, sender: int, effect: Effect, step: StepSize | None
) -> Effect | None:
    """Return `effect` as far as `step` supports it, or the effect that `step` shows instead, if any."""
    responses, probe = channel.model.neighbors[sender].raw_responses, effect.probe_index
    is_unsettled = probe not in responses and channel.is_unsettled(sender, probe)
    seconds = step.seconds if step else effect.longest_push_seconds or channel.horizon_seconds
    expected, min_error = effect.effect, 0.0
    if probe not in responses:
        expected *= channel.compute_reached_fraction(sender, probe, seconds)
    is_confirmed_lag = bool(step and probe not in responses and _is_consistent(expected, step))
    is_integrating = _is_integrating(channel, is_unsettled, is_confirmed_lag, step)
    # Without a shape, an estimate depends on the pulses that happened to precede it.
    if step and probe in responses and abs(step.effect) > MIN_REPLACING_SCORE * step.error:
        return _adopt_step(channel, effect, step, is_integrating)
    is_paired = effect.effect and probe in responses and responses[probe].is_paired
    if is_paired and step and not (step.is_significant or is_integrating):
        # The trains have shown a latch's whole swing. A push causes that or nothing, depending on its state.
        return replace(effect, effect=effect.effect / 2, effect_error=abs(effect.effect) / 4)
    if step:
        has_no_steady_state = is_integrating or is_unsettled or seconds < compute_step_seconds(channel)
        if not _is_consistent(expected, step) or (_is_precise(step) and has_no_steady_state):
            is_latch = any(x.is_paired and x.effect * step.effect < 0 for x in responses.values())
            return _adopt_step(channel, effect, step, is_integrating, is_latch or is_unsettled)
        is_supported = math.copysign(1.0, expected) * step.effect > MIN_SUPPORTING_SCORE * step.error
        if not is_supported and responses and probe not in responses:
            return None  # Only the model shows it, which the sender's other probe has refuted.
        # Two errors reach the part of the difference that the step test's own error does not explain.
        min_error = math.sqrt(max((expected - step.effect) ** 2 - step.error**2, 0.0)) / 2
    if (is_integrating or is_unsettled) and expected:
        error = max(effect.effect_error * expected / effect.effect, min_error)
        effect = replace(effect, effect=expected, effect_error=error, longest_push_seconds=seconds)
        return _convert_to_rate(channel, effect, seconds) if is_integrating else effect
    return replace(effect, effect_error=max(effect.effect_error, min_error)) if effect.effect else None


def _is_release(channel: ChannelState, step: StepSize | None, others: Sequence[StepSize | None]) -> bool:
    """Return whether a probe only ends the response to another one, which also ends by itself.

    Each step test of that other probe then has the full response, and none of this one has any.
    """
    if not step or abs(step.effect) > max(VISIBLE_SCORE * step.error, channel.min_effect):
        return False
    return any(x and max(x.error, step.error) < MAX_RELATIVE_ERROR / 2 * abs(x.effect) for x in others)


def is_weaker_repetition(channel: ChannelState, row: int, confirmed: Effect) -> bool:
    """Return whether the test at `row` agrees with `confirmed`, but rests on far fewer readings.

    A channel whose own lag proves unmeasurable discards its readings, and repeats a confirmed test only until
    it is visible again.
    """
    probe, effect, error, score = channel.tests[["probe", "effect", "error", "score"]][row].item()
    key = channel.model.id, probe, "variance" if channel.tests["is_variance"][row] else "mean"
    return bool(
        channel.model.own_lag.is_absent
        and key == (confirmed.channel, confirmed.probe_index, confirmed.moment)
        and abs(effect - confirmed.effect) < 2 * error
        and score * confirmed.effect_error < MAX_REPEATED_SCORE_RATIO * abs(confirmed.effect)
    )


def are_effects_different(old: Sequence[Effect], new: Sequence[Effect]) -> bool:
    """Return whether they differ by more than their errors."""
    return len(old) != len(new) or any(
        (x.channel, x.probe_index, x.moment, x.horizon_seconds)
        != (y.channel, y.probe_index, y.moment, y.horizon_seconds)
        or abs(x.effect - y.effect) > max(MAX_RELATIVE_DIFFERENCE * abs(y.effect), y.effect_error)
        for x, y in zip(old, new, strict=True)
    )


def review_effects(
    channel: ChannelState, sender: int, effects: list[Effect], train_effect: float
) -> list[Effect]:
    """Return the pair's `effects` after the channel's step tests. The confirmed one stays first.

    `train_effect` is the mean of its rise and its fall.
    """
    if not (channel.is_misdescribed(sender) or channel.model.neighbors.get(sender, Neighbor()).shapes):
        return effects
    effects, model = list(effects), channel.model
    probes = channel.tests["probe"][_list_reviewed_rows(channel, sender)].tolist()
    steps = {
        x: measure_step(channel, (sender, x)) if _starts_within_step(channel, sender, x) else None
        for x in probes
    }
    paired = [x for x, y in model.neighbors[sender].raw_responses.items() if y.is_paired]
    for probe, step in steps.items():
        key = model.id, probe, "mean"
        index = next((i for i, x in enumerate(effects) if (x.channel, x.probe_index, x.moment) == key), None)
        if index is None:
            empty = Effect(
                model.id, probe, 0.0, 0.0, model.baseline, horizon_seconds=channel.counter_horizon_seconds
            )
            effects += filter(None, [_review_effect(channel, sender, empty, step)])
        elif effects[index].horizon_seconds and not model.counter.is_counter:
            continue  # An earlier review has converted it, and its test has no newer estimate.
        elif (
            index
            and probe in paired
            and _is_release(channel, step, [x for y, x in steps.items() if y != probe])
        ):
            del effects[index]
        elif reviewed := _review_effect(channel, sender, effects[index], step):
            effects[index] = reviewed
        elif index:
            del effects[index]
        else:  # A train has proven it, so its edges remain as a rough size.
            effects[0] = replace(effects[0], effect=train_effect, effect_error=abs(train_effect) / 2)
    return effects
