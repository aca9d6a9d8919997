"""Which probes of a loop repeat a push that it made under another configuration."""

from vantra.fleet.model import Loop, ParameterAmplitudes

# Relative to the push. It absorbs the rounding of a value at a reduced amplitude.
_VALUE_RESOLUTION = 1e-9
# Of the earlier push's distance from neutral. A new `neutral` can shorten a push to the same value.
MIN_DISTANCE_FRACTION = 0.5


def list_covering_probes(
    old: Loop,
    probe_index: int,
    old_amplitude: float,
    new: Loop,
    new_amplitude: float,
    old_overrides: ParameterAmplitudes = (),
    new_overrides: ParameterAmplitudes = (),
) -> list[int]:
    """Return the probes of `new` that move each parameter of a probe of `old` at least as far.

    A parameter that `new` lacks does not count. A declared probe must move no other parameter, whose effect
    could cancel the response. Default probes may, because further ones separate such effects.
    The overrides are those of `Loop.compute_push_values`.
    """
    if (old.parameters, old.probes) == (new.parameters, new.probes) or probe_index >= old.probe_count:
        before, after = (
            {name: value for index, name, value in overrides if index == probe_index}
            for overrides in (old_overrides, new_overrides)
        )
        pairs = [(before.get(x, old_amplitude), after.get(x, new_amplitude)) for x in before | after]
        return [probe_index] if all(y >= x for x, y in pairs or [(old_amplitude, new_amplitude)]) else []
    old_push = _compute_moved_values(old, probe_index, old_amplitude, old_overrides)
    old_push = {name: value for name, value in old_push.items() if name in new.parameters}

    def is_covering(push: dict[str, float]) -> bool:
        if old_push and new.probes and push.keys() != old_push.keys():
            return False
        return all(
            name in push
            and (push[name] - value) / (value - old.parameters[name].neutral) > -_VALUE_RESOLUTION
            and abs(push[name] - new.parameters[name].neutral)
            >= MIN_DISTANCE_FRACTION * abs(value - old.parameters[name].neutral)
            for name, value in old_push.items()
        )

    pushes = (_compute_moved_values(new, x, new_amplitude, new_overrides) for x in range(new.probe_count))
    return [index for index, push in enumerate(pushes) if is_covering(push)]


def _compute_moved_values(
    loop: Loop, probe_index: int, amplitude: float, overrides: ParameterAmplitudes
) -> dict[str, float]:
    values = loop.compute_push_values(probe_index, amplitude, overrides)
    return {name: value for name, value in values.items() if value != loop.parameters[name].neutral}
