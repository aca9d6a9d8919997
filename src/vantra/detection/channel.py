"""A mutable working copy of one channel's evidence, and what follows from it and the fleet."""

import math
from collections.abc import Callable, Iterable

import numpy as np
from msgspec.structs import replace
from numpy.typing import NDArray

from vantra.detection.evidence import (
    EXPLORER_DTYPE,
    LOOK_DTYPE,
    PULSE_DTYPE,
    TEST_DTYPE,
    ChannelModel,
    Estimate,
    Neighbor,
    NoiseModel,
    Segment,
    Table,
)
from vantra.detection.model.design import Design, SignalModel, build_design
from vantra.detection.model.noise import INITIAL_SPECTRUM
from vantra.detection.model.raw_views import HORIZON_TRIALS
from vantra.detection.model.responses import LagFamily, LagRange, build_lag_family
from vantra.detection.readings.sensor import Sensor, mark_live_readings
from vantra.experiment.demand import LagPolicy
from vantra.experiment.lag import FloatArray, Lag
from vantra.fleet.model import Channel, Loop, Settings
from vantra.protocol.verdicts import EXCESS_TRIALS

# A response of more standard errors than this gets a free amplitude, and is listed if its pair is coupled.
VISIBLE_SCORE = 3.0
CERTAIN_SCORE = 6.0  # A response of more is clearly not zero.
STRONG_SCORE = 12.0  # A train confirms a response of more at once, unless the model misdescribes it.
STRONG_MULTIPLE = 5.0  # Of `min_effect`, for such a response.
MAX_SETTLING_FRACTION = 0.5  # Of the hold cap. No push shows the steady state of a longer time constant.
# The bound on the lag of a channel that its own loop does not move is a ninth of the hold cap, within
# these limits: three time constants for a pulse, and two each for settling and both references.
BOUNDS_PER_HOLD = 9
DEFAULT_BOUND_RANGE_SECONDS = (120.0, 300.0)
# Responses that make up a noise unit are at least this multiple of it: a pulse at every second reading adds
# 0.71 of its size, and a lag halves that. Testing for them gets them fitted, which corrects the unit.
MAX_UNSETTLED_MULTIPLE = 2.0
# A counter accumulates an effect on its rate. This fraction of `min_effect` adds five times `min_effect` to
# its value within the horizon, in the noise unit of that value.
COUNTER_EFFECT_FACTOR = 5 / HORIZON_TRIALS / math.sqrt(2)
HARMFUL_SIGNS = {"minimize": 1.0, "maximize": -1.0, None: 0.0}
REFUTING_FAILURE_COUNT = 3  # Failed confirmations after which a suspect's looks are discarded.
_OWN, _SLOWER, _DELAYED = map(int, LagRange)  # Operations on the flags themselves are far slower.


class ChannelState:
    def __init__(
        self,
        model: ChannelModel,
        configuration: Channel,
        loop: Loop,
        settings: Settings,
        policy: LagPolicy,
        list_probe_factors: Callable[[int], tuple[float, ...]],
        agent_max_hold_seconds: float,
    ) -> None:
        self.model, self.configuration, self.settings, self.policy = model, configuration, settings, policy
        self.list_probe_factors = list_probe_factors  # By sender index.
        self.trial_seconds = loop.get_trial_seconds(settings)
        self.max_hold_seconds = min(loop.get_max_hold_seconds(settings), agent_max_hold_seconds)
        self.tests: Table = np.frombuffer(bytearray(model.tests), TEST_DTYPE)
        self._keys = self.tests["sender"].astype(np.int64) << 16 | self.tests["probe"]
        self._found_tests: dict[bytes, tuple[NDArray[np.intp], NDArray[np.bool_]]] = {}  # By the looks.

    def copy_state(self) -> "ChannelState":
        """Return a channel whose model can change without changing this one. Its tests are read-only."""
        other, model = object.__new__(ChannelState), self.model
        vars(other).update(vars(self))
        other.model = replace(
            model,
            segments=list(map(replace, model.segments)),
            neighbors={sender: replace(neighbor) for sender, neighbor in model.neighbors.items()},
            noise=replace(model.noise),
            sensor=replace(model.sensor),
        )
        other.tests = self.tests.view()
        other.tests.flags.writeable = False
        return other

    def find_tests(self, looks: Table) -> tuple[NDArray[np.intp], NDArray[np.bool_]]:
        """Return the index of each look's test, and whether that test exists. Callers share the arrays."""
        if (data := looks.tobytes()) not in self._found_tests:
            keys = looks["sender"].astype(np.int64) << 16 | looks["probe"]
            indexes = np.minimum(self._keys.searchsorted(keys), len(self._keys) - 1)
            self._found_tests[data] = indexes, self._keys[indexes] == keys
        return self._found_tests[data]

    def get_probe_factor(self, sender: int, probe: int) -> float:
        """Return the multiple of `min_effect` to exclude; 1 for a probe that the sender no longer has."""
        factors = self.list_probe_factors(sender)
        return factors[probe] if probe < len(factors) else 1.0

    @property
    def is_calibrated(self) -> bool:
        return self.model.noise.difference_count > 0

    @property
    def min_effect(self) -> float:
        noise, multiple = self.model.noise, self.settings.min_effect
        multiple = min(multiple, MAX_UNSETTLED_MULTIPLE) if noise.is_unsettled else multiple
        multiple *= COUNTER_EFFECT_FACTOR if self.model.counter.is_counter else 1.0
        return self.configuration.min_effect_absolute or multiple * noise.unit

    @property
    def horizon_seconds(self) -> float:
        return HORIZON_TRIALS * self.trial_seconds

    @property
    def counter_horizon_seconds(self) -> float | None:
        """The time within which a counter increases by the value of a reading; None for another channel."""
        return self.horizon_seconds if self.model.counter.is_counter else None

    @property
    def is_level(self) -> bool:
        """Whether the channel's value integrates a push, as declared or as its own loop's pushes show."""
        kind, model = self.configuration.kind, self.model
        return (kind == "level" if kind else model.own_lag.is_integrating) and not model.counter.is_counter

    @property
    def quiet_scale(self) -> float:
        """The noise between spikes, as far as readings that no push reached bound it."""
        noise = self.model.noise
        return min(noise.scale, noise.quiet_scale or math.inf)

    @property
    def needs_settled_readings(self) -> bool:
        """Whether responses that make up the noise unit could lie below `min_effect`."""
        return (
            not self.configuration.min_effect_absolute and self.settings.min_effect > MAX_UNSETTLED_MULTIPLE
        )

    @property
    def period_seconds(self) -> float:
        return self.model.sensor.period_seconds or self.trial_seconds

    @property
    def own_lag(self) -> Lag:
        return self.model.own_lag.lag or Lag(self.configuration.lag_seconds)

    @property
    def is_lagged(self) -> bool:
        """Whether covering twice the own lag costs noticeably more than covering it once."""
        is_bounded = self.model.own_lag.is_absent or self.is_level
        return not is_bounded and self.own_lag.total_seconds > self.trial_seconds / 4

    @property
    def is_lag_known(self) -> bool:
        """Whether the lag is measured or bounded, as an uncoupled verdict requires."""
        own = self.model.own_lag
        is_current = own.is_verified and (own.is_assumed or not own.is_outdated)
        return is_current or own.is_absent or self.is_level or self.configuration.max_lag_seconds is not None

    @property
    def is_waiting_for_lag(self) -> bool:
        tests = self.tests
        is_measured = (tests["cleared"] != 0) | (tests["deficit"] == 0) & np.isfinite(tests["error"])
        return not self.is_lag_known and bool(self.model.segments and is_measured.any())

    def _select_ranges(self, is_slower: bool) -> int:
        return (_SLOWER if is_slower else _OWN) | _DELAYED * self.policy.has_long_delays

    @property
    def planned_ranges(self) -> int:
        """The `LagRange` flags for which pulses are sized."""
        return self._select_ranges(self.policy.are_neighbors_slower is True)

    @property
    def required_ranges(self) -> int:
        """The `LagRange` flags that an uncoupled verdict covers."""
        return self._select_ranges(self.policy.are_neighbors_slower is not False)

    def is_harmful(self, row: int) -> bool:
        """Return whether the test at `row` may oppose the channel's goal by `min_effect`."""
        effect, error, is_variance = self.tests[["effect", "error", "is_variance"]][row].item()
        sign = 1.0 if is_variance else HARMFUL_SIGNS[self.configuration.goal]
        return bool(sign * effect > max(self.min_effect - error, 0.0))

    def compute_reached_fraction(self, sender: int, probe: int, seconds: float) -> float:
        """Return the fraction of the probe's fitted steady state that a push of `seconds` reaches."""
        neighbor = self.model.neighbors[sender]
        lag = shape.rise if (shape := neighbor.shapes.get(probe)) else neighbor.lag or self.own_lag
        return -math.expm1(-max(seconds - lag.delay, 0.0) / (lag.time_constant or 1e-9))

    def is_unsettled(self, sender: int, probe: int) -> bool:
        """Return whether the probe's fitted response is too slow for any push to show its steady state."""
        neighbor = self.model.neighbors[sender]
        lag = shape.rise if (shape := neighbor.shapes.get(probe)) else neighbor.lag
        return bool(lag and lag.time_constant > MAX_SETTLING_FRACTION * self.max_hold_seconds)

    def is_misdescribed(self, sender: int) -> bool:
        """Return whether there is a response to `sender` that the model cannot be trusted to describe."""
        neighbor = self.model.neighbors.get(sender)
        if neighbor is None or neighbor.raw_responses or neighbor.step_experiment_limit:
            return neighbor is not None
        tests = self.tests[slice(*self._keys.searchsorted([sender << 16, sender + 1 << 16]))]
        if not len(tests := tests[tests["score"] > (CERTAIN_SCORE if self.is_level else STRONG_SCORE)]):
            return False
        if self.is_level or any(self.is_unsettled(sender, x) for x in tests["probe"].tolist()):
            return True
        # An asymmetric help, as through a moving maximum, often has a harm that short pulses do not show.
        is_helpful = (HARMFUL_SIGNS[self.configuration.goal] * tests["effect"] < 0).all()
        if neighbor.is_confirmed and neighbor.shapes and is_helpful and not neighbor.spreads:
            return True
        # A spread explains excursions. A shape often needs a second train, with washouts, and so does a lag
        # that exceeds the cells of the first one.
        is_slow = (neighbor.lag or self.own_lag).total_seconds > self.horizon_seconds
        has_failed = tests["failure_count"] > bool(neighbor.shapes or is_slow)
        has_failed &= np.abs(tests["effect"]) > STRONG_MULTIPLE * self.min_effect  # Noise fails a weaker one.
        return bool(not neighbor.spreads and (has_failed | (tests["raw_bound"] > 0)).any())

    def mark_uncleared(self, ranges: int) -> NDArray[np.bool_]:
        return np.asarray(self.tests["cleared"] & ranges != ranges)

    def mark_unresolved(self, ranges: int, is_coupled: NDArray[np.bool_]) -> NDArray[np.bool_]:
        """Mark the uncleared tests, except those of senders in `is_coupled` whose effect is known."""
        tests = self.tests
        is_known = (tests["score"] > VISIBLE_SCORE) | ((tests["deficit"] == 0) & np.isfinite(tests["error"]))
        for sender, neighbor in self.model.neighbors.items():
            if neighbor.unfinished_probes:
                is_known &= (tests["sender"] != sender) | ~np.isin(tests["probe"], neighbor.unfinished_probes)
        return np.asarray(self.mark_uncleared(ranges) & ~(is_coupled[tests["sender"]] & is_known))

    def mark_waiting(self, is_coupled: NDArray[np.bool_]) -> NDArray[np.bool_]:
        """Mark the tests that wait for the noise unit or the own lag. A coupled visible effect does not."""
        is_visible = is_coupled[self.tests["sender"]] & (self.tests["score"] > VISIBLE_SCORE)
        return np.asarray(~is_visible & (not self.is_lag_known or not self.is_calibrated))

    def compute_lag_bound(self, ranges: int) -> float:
        """Return the longest time constant plus delay at which `ranges` exclude an effect of `min_effect`."""
        own, declared, bound = (
            self.model.own_lag,
            self.configuration.lag_seconds,
            self.configuration.max_lag_seconds,
        )
        if self.is_level and bound is not None:  # A ramp exceeds a response with this lag and equal size.
            return max(bound, self.horizon_seconds)
        if own.is_absent or self.is_level:
            low, high = DEFAULT_BOUND_RANGE_SECONDS
            default = min(max(self.max_hold_seconds / BOUNDS_PER_HOLD, low), high)
            default = max(default, self.horizon_seconds * self.is_level)
            if self.model.counter.is_counter:  # Its smaller `min_effect` grows to a gauge's at `default`.
                default = max(
                    default - EXCESS_TRIALS * self.trial_seconds * (1 / COUNTER_EFFECT_FACTOR - 1), 0.0
                )
            return max(2 * declared, default) if bound is None else bound
        seconds = self.own_lag.total_seconds
        if bound is None:  # A declared lag far above the own one describes another path.
            bound = declared * (declared > 3 * seconds)
        factor = 2.0 if ranges & _SLOWER or not self.is_lagged else 1.0
        return max(bound, factor * seconds * (1 + own.error * own.is_verified))

    def build_lag_family(self) -> LagFamily:
        bounds = self.compute_lag_bound(_OWN), self.compute_lag_bound(_SLOWER)
        if self.policy.are_neighbors_slower:
            bounds = bounds[1], bounds[1]
        return build_lag_family(self.own_lag, *bounds, self.trial_seconds)

    def build_spectrum(self) -> FloatArray:
        # A neighbor's parameters last for a trial, which correlates its effect even without a lag.
        exposure_seconds = self.own_lag.time_constant + self.settings.trial_seconds / 2
        return np.array(
            [*(self.model.noise.spectrum or INITIAL_SPECTRUM), exposure_seconds / self.trial_seconds]
        )

    def build_signal_model(self) -> SignalModel:
        model, noise = self.model, self.model.noise
        return SignalModel(
            noise.scale,
            self.min_effect,
            self.build_spectrum(),
            noise.lines,
            self.trial_seconds,
            self.own_lag,
            min(model.own_lag.error, 0.3),
            model.neighbors,
            noise.disturbance_rate,
            noise.response_rate,
            model.own_lag.shape,
        )

    def get_other_moment(self, sender: int, probe: int, is_variance: bool) -> Estimate | None:
        """Return a test's visible effect on the moment that its row does not have."""
        neighbor = self.model.neighbors.get(sender, Neighbor())
        return (neighbor.means if is_variance else neighbor.spreads).get(probe)

    def build_design(
        self, segment: Segment, model: SignalModel, hidden_look: int | None = None
    ) -> Design | None:
        """The pulses of `hidden_look` do not affect the weights of the readings."""
        indexes, is_found = self.find_tests(np.frombuffer(segment.looks, LOOK_DTYPE))
        moments, is_variance = np.zeros((2, len(indexes))), self.tests["is_variance"][indexes]
        for look in (is_found & (self.tests["score"][indexes] > VISIBLE_SCORE)).nonzero()[0].tolist():
            moments[int(is_variance[look]), look] = self.tests["effect"][indexes[look]]
        if any(x.spreads or x.means for x in model.neighbors.values()):
            for look, (sender, probe, _) in enumerate(np.frombuffer(segment.looks, LOOK_DTYPE).tolist()):
                if other := self.get_other_moment(sender, probe, bool(is_variance[look])):
                    moments[int(not is_variance[look]), look] = other.effect
        if hidden_look is not None:
            moments[:, hidden_look] = 0.0
        if self.model.sensor.is_often_stuck:
            segment = segment.select_readings(
                mark_live_readings(self.model.sensor, segment.get_readings()[1])
            )
        return build_design(segment, model, moments[0], moments[1], hidden_look)

    def list_refuted_senders(self) -> list[int]:
        """Return the senders whose responses keep vanishing while all other loops hold.

        A coarse sensor has none, because it may show an effect only while others move its level.
        """
        counts = np.bincount(self.tests["sender"], self.tests["failure_count"])
        return (
            [] if self.model.sensor.is_coarse else np.flatnonzero(counts >= REFUTING_FAILURE_COUNT).tolist()
        )

    def discard_exposed_looks(self, sender: int, segments: Iterable[Segment]) -> bool:
        """Invalidate the looks at `sender` that an available loop could have relayed; return whether any."""
        has_discarded = False
        for segment in segments:
            looks = np.frombuffer(bytearray(segment.looks), LOOK_DTYPE)
            pulses, explorers = (
                np.frombuffer(segment.pulses, PULSE_DTYPE),
                np.frombuffer(segment.explorers, EXPLORER_DTYPE),
            )
            explorers = explorers[~explorers["is_unavailable"] & (explorers["sender"] != sender), None]
            is_exposed = (explorers["start"] > pulses["start"]) | (explorers["end"] < pulses["end"])
            indexes = pulses["look"][is_exposed.any(axis=0)]
            looks["is_valid"][indexes] &= looks["sender"][indexes] != sender
            has_discarded |= segment.looks != looks.tobytes()
            segment.looks = looks.tobytes()
        return has_discarded

    def restart_measurement(self) -> None:
        """Forget the readings, and all that was learned from them in the channel's unit."""
        sensor = self.model.sensor
        self.discard_segments()
        self.model.sensor = Sensor(
            period_seconds=sensor.period_seconds, gain_change_count=sensor.gain_change_count + 1
        )

    def discard_segments(self) -> None:
        """Forget the readings, and the tests, noise and responses that were fitted to them."""
        model = self.model
        senders = {sender for segment in model.segments for sender in segment.list_measured_senders()}
        self.reset_tests(np.isin(self.tests["sender"], list(senders)))
        model.segments, model.noise, model.gains, model.survey = [], NoiseModel(), b"", b""
        model.neighbors = {
            sender: Neighbor(x.lag, is_confirmed=x.is_confirmed, previous_effects=x.previous_effects)
            for sender, x in model.neighbors.items()
        }

    def reset_tests(self, selection: NDArray[np.bool_]) -> None:
        """Forget the selected tests' evidence. Their looks remain as nuisance terms."""
        for name in TEST_DTYPE.names[2:] if TEST_DTYPE.names else ():
            self.tests[name][selection] = math.inf if name in ("error", "bound") else 0
        for segment in self.model.segments if selection.any() else ():
            looks = np.frombuffer(bytearray(segment.looks), LOOK_DTYPE)
            indexes, is_found = self.find_tests(looks)
            # A look without a test may be of a probe that its sender no longer has.
            is_reset = np.isin(looks["sender"], self.tests["sender"][selection])
            looks["is_valid"] &= ~np.where(is_found, selection[indexes], is_reset)
            segment.looks = looks.tobytes()
