"""Rank a receiver's neighbors by the harm that the recordings attribute to them."""

import math
from collections.abc import Mapping, Sequence
from typing import NamedTuple

import msgspec
import numpy as np
from msgspec.structs import replace
from scipy.special import logsumexp

from vantra.experiment.lag import FloatArray, Lag
from vantra.fleet.model import Channel
from vantra.investigation.cases import Case
from vantra.investigation.features import ALL_NEIGHBORS, Feature, FeatureGrid
from vantra.investigation.noise import compute_spread_evidence
from vantra.investigation.recordings import Recording
from vantra.investigation.regression import HARMFUL_QUANTILE, ChannelRegression, Term, sum_responses
from vantra.protocol.investigations import ChannelSummary, Moment

MIN_READING_COUNT = 8
MAX_READING_COUNT = 600  # Beyond it, the oldest recordings are left out, which bounds time and memory.
MAP_PRIOR_FACTOR = 10.0  # For a neighbor with a harmful coupling on the map.
FAILED_PRIOR_FACTOR = 1e-3  # The next best explanation then takes over, unless it is far worse.
MIN_SUSPECT_PROBABILITY = 0.5
MIN_SECOND_PROBABILITY = 0.1
GROUP_PRIOR = 0.1  # Of a harm to which many neighbors contribute.
MIN_GROUP_SIZE = 5
MIN_HARM_FRACTION = 0.1  # Of the channel's largest harm. A smaller term may only correct that one's shape.
EXTREME_QUANTILE = 0.9
MIN_ACTIVE_FRACTION = 0.2
MIN_SPIKE_SIZE = 10.0  # In noise units.
MIN_LAST_SCORE = 3.0
MIN_SPREAD_ODDS = 20.0
SETTLING_TRIALS = 6  # At the start of a hold, the receiver's own last trials may still add to its spread.
MAX_HARM_ODDS = 0.05  # Of a harm that is ruled out, from prior odds of 1.
MAX_BOUND_MULTIPLE = 6.0  # Of the noise. A larger `ruled_out_effect` does not rule a cause out.
BOUND_MULTIPLES = 2 ** np.arange(0, 8.1, 0.25)  # Of the noise.
GUARDRAIL_MARGIN = 1.5  # A push must stay within the guardrail even if its effect is this much larger.


class Suspect(msgspec.Struct, frozen=True):
    """A hypothesis that is fixed before its test."""

    sender: str
    channel: str
    effect: float
    positions: dict[str, float]  # At which it has `effect`. Empty if the sender reports none.
    lag: Lag
    noise: float
    noise_model: int
    moment: Moment = "mean"
    partners: tuple[str, ...] = ()  # The effect needs them to optimize.
    shows_in_last_recording: bool = True
    may_violate_guardrail: bool = False
    is_tentative: bool = False  # The readings may also have no cause among the neighbors.
    is_requested: bool = False  # Only the operator suspects it, so `effect` is nominal.
    active_fraction: float = 1.0  # Of the partners' trials, those in which a push has `effect`.
    is_hold_only: bool = False  # It gets no train.


class Ranking(NamedTuple):
    probabilities: dict[str, float]  # By sender, the most probable first.
    suspects: list[Suspect]  # The largest harm first.
    channels: list[ChannelSummary]  # Those with enough readings.
    is_ambiguous: bool = False  # A harm shows, and several neighbors explain it about equally well.
    weakly_bounded_channels: tuple[str, ...] = ()  # Their readings do not rule a cause out.


def get_harm_sign(channel: Channel) -> float:
    """Return the sign of a harmful change, or 0 if either may be one."""
    if channel.goal:
        return 1.0 if channel.goal == "minimize" else -1.0
    return float(channel.max is not None) - float(channel.min is not None)


def is_beyond_guardrail(channel: Channel, values: FloatArray) -> bool:
    low, high = (
        -math.inf if channel.min is None else channel.min,
        math.inf if channel.max is None else channel.max,
    )
    return bool(((values < low) | (values > high)).any())


def _compute_priors(case: Case, sender_ids: Sequence[str]) -> dict[str, float]:
    favored = {*case.map_effects, *case.requested_senders}
    weights = {x: MAP_PRIOR_FACTOR if x in favored else 1.0 for x in sender_ids}
    total = sum(weights.values())
    weights |= {x: FAILED_PRIOR_FACTOR * weights[x] for x in case.failed_senders & weights.keys()}
    return {x: weight / total for x, weight in weights.items()}


def _select_recordings(recordings: Sequence[Recording], channel: Channel) -> list[Recording]:
    """The rounds of tests are left out first, because each shows only one neighbor."""
    usable = [x for x in recordings if len(x.get_series(channel)[0]) >= MIN_READING_COUNT]
    while len(usable) > 2 and sum(len(x.times) for x in usable) > MAX_READING_COUNT:
        usable.remove(next((x for x in usable[:-1] if x.trains or len(x.planned_holds) == 1), usable[0]))
    return usable


def rank_neighbors(case: Case, recordings: Sequence[Recording]) -> Ranking:
    """This is CPU-bound."""
    rankings, features_by_rounds = [], dict[tuple[int, ...], tuple[FeatureGrid, list[Feature]]]()
    for channel in case.channels:
        usable = _select_recordings(recordings, channel)
        if usable and case.sender_ids_by_channel[channel.id]:
            if (key := tuple(x.round_id for x in usable)) not in features_by_rounds:
                grid = FeatureGrid(usable, list(case.senders.values()))
                features_by_rounds[key] = grid, grid.list_features()
            rankings.append(_rank_for_channel(case, channel, *features_by_rounds[key]))
    # Before any reading, the prior odds of 1 are a probability of 1/2.
    priors = {x: prior / 2 for x, prior in _compute_priors(case, [*case.map_effects, *case.senders]).items()}
    probabilities = {
        x: max((y.probabilities[x] for y in rankings if x in y.probabilities), default=prior)
        for x, prior in priors.items()
        if x in case.senders
    }
    suspects: dict[str, Suspect] = {}
    for suspect in sorted(
        (x for y in rankings for x in y.suspects), key=lambda x: (x.is_tentative, -abs(x.effect) / x.noise)
    ):
        suspects.setdefault(suspect.sender, suspect)
    order = dict.fromkeys([*suspects, *sorted(probabilities, key=lambda x: -probabilities[x])])
    return Ranking(
        {x: probabilities[x] for x in order},
        list(suspects.values()),
        [x for ranking in rankings for x in ranking.channels],
        any(x.is_ambiguous for x in rankings),
        tuple(x for ranking in rankings for x in ranking.weakly_bounded_channels),
    )


def _rank_for_channel(
    case: Case, channel: Channel, grid: FeatureGrid, features: Sequence[Feature]
) -> Ranking:
    """A delay makes one hold look like a later one. A close second shares the first's round."""
    ranking = _ChannelRanker(case, channel, grid, features).build_ranking()
    if len(grid.recordings) > 1 or len(ranking.suspects) != 1:
        return ranking
    first = ranking.suspects[0].sender
    close_ids = {x for x, y in ranking.probabilities.items() if y >= MIN_SECOND_PROBABILITY} - {first}
    if not close_ids:
        return ranking
    others = _ChannelRanker(
        case._replace(failed_senders=case.failed_senders | {first}), channel, grid, features
    )
    seconds = [
        replace(x, is_tentative=True) for x in others.build_ranking().suspects[:1] if x.sender in close_ids
    ]
    return ranking._replace(suspects=[*ranking.suspects, *seconds])


class _ChannelRanker:
    def __init__(self, case: Case, channel: Channel, grid: FeatureGrid, features: Sequence[Feature]) -> None:
        self._case, self._channel, self._grid = case, channel, grid
        self._priors = _compute_priors(case, case.sender_ids_by_channel[channel.id])
        self._series = [x.get_series(channel) for x in grid.recordings]
        self._values = np.concatenate([x.get_readings(channel)[1] for x in grid.recordings])
        priors = self._priors | ({ALL_NEIGHBORS: GROUP_PRIOR} if len(self._priors) >= MIN_GROUP_SIZE else {})
        self._regression = regression = ChannelRegression(grid, self._series, channel.lag_seconds)
        self._fit = regression.fit_channel([x for x in features if x.senders[0] in priors], priors)
        unpushed = [x for x, y in zip(self._fit.residuals, grid.recordings, strict=True) if not y.trains]
        differences = np.abs(np.concatenate([np.diff(x) for x in unpushed or self._fit.residuals]))
        # The median of |x - y| is 0.954 standard deviations. A coarse sensor can have a median of 0.
        self._noise = float(np.median(differences) / 0.954 or differences.mean() / 1.128 or 1e-12)

    def build_ranking(self) -> Ranking:
        fit, channel, sign = self._fit, self._channel, get_harm_sign(self._channel)
        responses = sum_responses(fit)
        samples = {x: self._select_harmful_samples(y, sign) for x, y in responses.items()}
        effects = {x: float(np.median(responses[x][rows])) for x, rows in samples.items() if len(rows)}
        sizes = {
            x: max(abs(effects.get(x, 0.0)), float(np.sqrt(np.mean(y**2)))) for x, y in responses.items()
        }
        min_harm = max(
            channel.min_effect_absolute or self._case.settings.min_effect * self._noise,
            MIN_HARM_FRACTION * max(map(abs, effects.values()), default=0.0),
        )
        harmful_senders = {x for x, y in effects.items() if abs(y) >= min_harm}
        probabilities = {
            x: fit.weak_term.probabilities.get((x,), 0.0) for x in (*self._priors, ALL_NEIGHBORS)
        }
        probabilities |= {x: 0.0 for senders in responses for x in senders}
        suspects, is_ambiguous, group_effect = [], False, 0.0
        for term, score in zip(fit.terms, fit.last_scores, strict=True):
            if abs(effect := effects.pop(term.senders, 0.0)) < min_harm and term.senders:
                continue
            if term.senders == (ALL_NEIGHBORS,):
                group_effect = effect * term.is_significant
                continue
            for senders, probability in term.probabilities.items():
                probabilities.update((x, max(probabilities[x], probability)) for x in senders)
            if term.is_significant and term.probabilities[term.senders] < MIN_SUSPECT_PROBABILITY:
                is_ambiguous |= bool(term.senders)
                continue
            suspects += [
                self._build_suspect(x, term, effect, samples[term.senders], score) for x in term.senders
            ]
        self._restore_terms([x for x, y in sizes.items() if y < min_harm])
        unexplained = math.hypot(group_effect, self._measure_added_spread(self._list_quiet_intervals()))
        if all(x.is_tentative for x in suspects) and not (is_ambiguous or group_effect):
            spread_probabilities = self._rank_by_spread()
            probabilities = {x: max(y, spread_probabilities.get(x, 0.0)) for x, y in probabilities.items()}
            suspects = self._list_spread_suspects(spread_probabilities, min_harm) or suspects
            is_ambiguous = (
                bool(spread_probabilities) and max(spread_probabilities.values()) < MIN_SUSPECT_PROBABILITY
            )
        summary = ChannelSummary(
            channel.id,
            channel.unit,
            self._noise,
            unexplained * (unexplained >= min(min_harm, self._noise / 2)),
            is_beyond_guardrail(channel, self._values),
            self._count_spikes(sign),
            self._find_ruled_out_effect([x for x in fit.terms if x.senders not in harmful_senders], sign),
        )
        max_bound = max(MAX_BOUND_MULTIPLE * self._noise, channel.min_effect_absolute or 0.0)
        is_weak = summary.ruled_out_effect is None or summary.ruled_out_effect > max_bound
        return Ranking(probabilities, suspects, [summary], is_ambiguous, (channel.id,) * is_weak)

    def _build_suspect(
        self, sender: str, term: Term, effect: float, rows: list[int], last_score: float
    ) -> Suspect:
        """`rows` are the samples of the grid in which the term's senders have `effect`."""
        grid, partners = self._grid, tuple(x for x in term.senders if x != sender)
        positions = {name: float(np.median(x[rows])) for name, x in grid.positions[sender].items()}
        active_fraction = 1.0
        if partners and term.feature and term.feature.oriented_positions:
            # The furthest trial needs the least of the partner, so its push shows the effect most often.
            oriented = term.feature.oriented_positions[term.senders.index(sender)]
            row, is_high = int(oriented.argmax()), oriented >= np.quantile(oriented, EXTREME_QUANTILE)
            positions |= {
                x: float(y[row])
                for x, y in grid.positions[sender].items()
                if np.array_equal(np.abs(y), np.abs(oriented))
            }
            active_fraction = max(float(np.mean(term.feature.samples[is_high] > 0)), MIN_ACTIVE_FRACTION)
        return Suspect(
            sender,
            self._channel.id,
            effect,
            positions,
            term.lag,
            self._noise,
            self._fit.noise_model,
            partners=partners,
            shows_in_last_recording=bool(last_score > MIN_LAST_SCORE),
            may_violate_guardrail=self._may_violate_guardrail(effect),
            is_tentative=not term.is_significant,
            active_fraction=active_fraction,
        )

    def _select_harmful_samples(self, response: FloatArray, sign: float) -> list[int]:
        """Return the samples of the grid in which a sender did most of its harm."""
        harms = (sign * response if sign else np.abs(response)) * self._grid.is_recorded
        if harms.max() <= 0:
            return []
        rows = np.flatnonzero(harms >= np.quantile(harms[harms > 0], HARMFUL_QUANTILE))
        return list(rows[response[rows] * response[harms.argmax()] > 0])

    def _restore_terms(self, small_senders: Sequence[tuple[str, ...]]) -> None:
        """A term that is too small to report stays in the residuals, since many of them add up."""
        residuals = np.concatenate(self._fit.residuals)
        for term, coefficient in zip(self._fit.terms, self._fit.coefficients, strict=True):
            residuals += coefficient * term.column * (term.senders in small_senders)
        splits = np.cumsum([len(x) for x in self._fit.residuals])[:-1]
        self._fit = self._fit._replace(residuals=np.split(residuals, splits))

    def _find_ruled_out_effect(self, harmless_terms: Sequence[Term], sign: float) -> float | None:
        """A failed test is no evidence by itself, so it lowers no prior here. Its readings count."""
        if not any(x.planned_holds for x in self._grid.recordings):  # Only a hold shows a converged sender.
            return None
        sizes = self._noise * BOUND_MULTIPLES
        priors = _compute_priors(self._case._replace(failed_senders=frozenset()), list(self._priors))
        is_ruled_out = (
            self._regression.compute_harm_odds(harmless_terms, priors, sign, sizes) <= MAX_HARM_ODDS
        )
        return float(sizes[is_ruled_out][0]) if is_ruled_out.any() else None

    def _count_spikes(self, sign: float) -> int:
        terms = zip(self._fit.terms, self._fit.coefficients.tolist(), strict=True)
        sizes = (size for term, size in terms if not term.senders and np.count_nonzero(term.column) == 1)
        return sum((sign * x or abs(x)) > MIN_SPIKE_SIZE * self._noise for x in sizes)

    def _may_violate_guardrail(self, effect: float) -> bool:
        if self._channel.kind in ("counter", "level"):  # The effect adds up over the pushed half of a hold.
            trial_count = self._case.settings.max_hold_seconds / self._grid.recordings[-1].trial_seconds / 2
            return is_beyond_guardrail(self._channel, self._values[-1:] + trial_count * effect)
        levels = np.array([np.median(x) for x in self._fit.residuals])
        levels += [np.median(values) for _, values in self._series]
        return is_beyond_guardrail(self._channel, levels + GUARDRAIL_MARGIN * effect)

    def _list_quiet_intervals(self) -> list[tuple[float, float]]:
        """Return, by recording, when most neighbors held together."""
        intervals = []
        for recording in self._grid.recordings:
            holds = [recording.reported_holds[x] for x in self._priors if recording.has_held(x)]
            is_majority = 2 * len(holds) > len(self._priors) and not recording.trains
            intervals.append(
                (max(x for x, _ in holds), min(x for _, x in holds)) if is_majority else (0.0, 0.0)
            )
        return intervals

    def _split_residuals(self, intervals: Sequence[tuple[float, float]]) -> tuple[FloatArray, FloatArray]:
        """Return the second differences of the settled residuals, and 1 for those within `intervals`."""
        residuals, is_held = [], []
        for recording, (times, _), values, (start, end) in zip(
            self._grid.recordings, self._series, self._fit.residuals, intervals, strict=True
        ):
            is_settled = times[:-2] > recording.start + SETTLING_TRIALS * recording.trial_seconds
            residuals.append(np.diff(values, 2)[is_settled] / math.sqrt(6))
            is_held.append(((start <= times[:-2]) & (times[2:] < end))[is_settled])
        return np.concatenate(residuals), np.concatenate(is_held).astype(float)

    def _compute_spread_evidence(self, intervals: Sequence[tuple[float, float]]) -> float:
        residuals, is_held = self._split_residuals(intervals)
        # Neighboring second differences are correlated, which about halves their information.
        return float(compute_spread_evidence(residuals, is_held)) / 2 if is_held.any() else 0.0

    def _measure_added_spread(self, intervals: Sequence[tuple[float, float]]) -> float:
        """Return the standard deviation that the neighbors add, or 0 unless `intervals` are quieter."""
        if self._compute_spread_evidence(intervals) < math.log(MIN_SPREAD_ODDS):
            return 0.0
        residuals, is_quiet = self._split_residuals(intervals)
        held_fractions = np.mean(
            [self._split_residuals(self._list_holds(x))[1] for x in self._priors], axis=0
        )
        added = np.mean(residuals[is_quiet == 0] ** 2) - np.mean(residuals[is_quiet > 0] ** 2)
        return math.sqrt(max(added, 0.0) / (1 - held_fractions[is_quiet == 0].mean()))

    def _list_holds(self, sender: str) -> list[tuple[float, float]]:
        return [x.reported_holds.get(sender, (0.0, 0.0)) for x in self._grid.recordings]

    def _rank_by_spread(self) -> dict[str, float]:
        """Return the probability that each neighbor adds noise, or nothing if none does.

        That is how a neighbor shows whose trials are not reported, or whose effect is on the variance.
        """
        log_odds = np.log(list(self._priors.values()))
        log_odds += [self._compute_spread_evidence(self._list_holds(x)) for x in self._priors]
        if (total := logsumexp(log_odds)) < math.log(MIN_SPREAD_ODDS):
            return {}
        return dict(zip(self._priors, np.exp(log_odds - np.logaddexp(0.0, total)).tolist(), strict=True))

    def _list_spread_suspects(self, probabilities: Mapping[str, float], min_harm: float) -> list[Suspect]:
        suspects = []
        for sender in (x for x, y in probabilities.items() if y >= MIN_SUSPECT_PROBABILITY):
            residuals, is_held = self._split_residuals(self._list_holds(sender))
            noise = math.sqrt(np.mean(residuals[is_held > 0] ** 2)) or self._noise
            effect = math.sqrt(np.mean(residuals[is_held == 0] ** 2)) - noise
            if effect >= (self._channel.min_effect_absolute or min_harm * noise / self._noise):
                model = self._fit.noise_model
                suspects.append(
                    Suspect(sender, self._channel.id, effect, {}, Lag(0.0), noise, model, "variance")
                )
        return suspects
