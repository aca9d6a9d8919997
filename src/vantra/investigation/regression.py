"""Explain one channel's readings by a few lagged features, with Bayesian forward selection.

Outliers and level shifts compete with the features, so that a neighbor is not blamed for a coincidence.
The result only steers the search: a randomized test on fresh readings decides.
"""

import math
from collections import Counter, defaultdict
from collections.abc import Callable, Mapping, Sequence
from functools import partial
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray
from scipy.linalg import block_diag
from scipy.special import logsumexp

from vantra.experiment.lag import FloatArray, Lag
from vantra.investigation import noise
from vantra.investigation.features import Feature, FeatureGrid, list_refined_features

MIN_ODDS = 10.0  # For adding a term.
MIN_TENTATIVE_PROBABILITY = 0.1  # For the only term of any sender.
MAX_TERM_COUNT = 8
MAX_DISTURBANCE_FRACTION = 0.1  # Of the readings, for a bound.
SHORTLIST_LENGTH = 512
# Prior odds, against those of 1 for a first term of any single neighbor.
DISTURBANCE_ODDS = 0.2
FURTHER_TERM_ODDS = 0.3  # For a neighbor that has a term.
JOINT_ODDS = 0.05
REFINED_SENDER_COUNT = 10
HARMFUL_QUANTILE = 0.75  # Among the samples in which a sender harms, this one stands for its harm.

Senders = tuple[str, ...]  # Empty for an outlier or a level shift.


class Term(NamedTuple):
    feature: Feature | None  # None for an outlier or a level shift.
    lag: Lag
    column: FloatArray
    log_odds: float  # Of a term of its senders against none.
    probabilities: dict[Senders, float]  # Of its senders, and of the others that may explain the same.

    @property
    def senders(self) -> Senders:
        return self.feature.senders if self.feature else ()

    @property
    def is_significant(self) -> bool:
        """Whether some term belongs in its place, whichever sender that has."""
        return sum(self.probabilities.values()) > MIN_ODDS / (1 + MIN_ODDS)


class ChannelFit(NamedTuple):
    terms: list[Term]
    coefficients: FloatArray
    weak_term: Term  # The best one that was not added.
    noise_model: int
    last_scores: FloatArray  # Of each term in the last recording without pushes, in standard errors.
    residuals: list[FloatArray]  # By recording. They keep the outliers, the shifts and the colored noise.


class _Dictionary:
    """Each feature under each lag. A feature's prior odds are a share of its senders'."""

    def __init__(
        self,
        features: Sequence[Feature],
        odds: Mapping[Senders, float],
        lag_weights: Mapping[Lag, float],
        apply_lag: Callable[[Lag, NDArray[np.float32]], NDArray[np.float32]],
        disturbances: FloatArray,
    ) -> None:
        self.features, self.lags = features, list(lag_weights)
        counts = Counter(x.senders for x in features)
        self.groups: list[Senders] = [*counts, ()]
        indexes = {senders: index for index, senders in enumerate(self.groups)}
        samples = np.array([x.samples for x in features], np.float32).T
        lagged = [apply_lag(x, samples) for x in self.lags] if features else []
        self.columns = np.hstack([*lagged, disturbances.astype(np.float32)])
        shares = np.outer(list(lag_weights.values()), [odds[x.senders] / counts[x.senders] for x in features])
        count = disturbances.shape[1]
        self.log_odds = np.log(np.append(shares, np.full(count, DISTURBANCE_ODDS / max(count, 1))))
        owners = np.tile(np.array([indexes[x.senders] for x in features], int), len(self.lags))
        self.owners = np.append(owners, np.full(count, indexes[()]))
        self.energies: dict[int, FloatArray] = {}  # Of the whitened columns, by reference model.

    def get_entry(self, column: int) -> tuple[Feature | None, Lag]:
        if not self.groups[self.owners[column]]:
            return None, self.lags[0]
        lag, feature = divmod(column, len(self.features))
        return self.features[feature], self.lags[lag]


class _Projection(NamedTuple):
    """The readings under one noise model, after some terms."""

    basis: FloatArray  # Of the whitened terms.
    residuals: FloatArray
    log_likelihood: float


class ChannelRegression:
    def __init__(
        self, grid: FeatureGrid, series: Sequence[tuple[FloatArray, FloatArray]], lag_seconds: float
    ) -> None:
        """`series` has the times and values of at least 3 readings for each of the grid's recordings."""
        self._grid = grid
        self._values = np.concatenate([values - np.median(values) for _, values in series])
        self._splits = np.cumsum([len(times) for times, _ in series])[:-1]
        self._elapsed = [
            (x - y.start) / y.trial_seconds for (x, _), y in zip(series, grid.recordings, strict=True)
        ]
        self._whiteners = [
            [noise.build_whitener(x, model) for x in self._elapsed]
            for model in range(noise.NOISE_MODEL_COUNT)
        ]
        lags, weights = grid.list_lags(lag_seconds, series)
        self._lag_weights = dict(zip(lags, weights.tolist(), strict=True))
        self._apply_lag = partial(grid.apply_lag, reading_times=[times for times, _ in series])

    def fit_channel(self, features: Sequence[Feature], priors: Mapping[str, float]) -> ChannelFit:
        """`priors` are by sender, and add up to at most 1."""
        steps = block_diag(*(np.tri(len(x))[:, 2:-1] for x in self._elapsed))
        disturbances = np.hstack([np.eye(len(self._values)), steps])
        odds: dict[Senders, float] = {(sender,): prior for sender, prior in priors.items()}
        singles = _Dictionary(features, odds, self._lag_weights, self._apply_lag, disturbances)
        self._singles, self._disturbances = singles, disturbances
        terms, weak_term, log_odds = self._select_terms(singles, [])
        lag = next((x.lag for x in terms if x.senders), weak_term.lag)
        if terms and (first := self._find_refined_term(singles, lag, priors)):
            refined = self._select_terms(singles, [first])
            if refined[2] + first.log_odds > log_odds:
                terms, weak_term, _ = refined
        is_tentative = (
            weak_term.senders and weak_term.probabilities[weak_term.senders] >= MIN_TENTATIVE_PROBABILITY
        )
        if is_tentative and not any(x.senders for x in terms):
            terms.append(weak_term)
        return self._build_fit(terms, weak_term)

    def compute_harm_odds(
        self, terms: Sequence[Term], priors: Mapping[str, float], sign: float, sizes: FloatArray
    ) -> FloatArray:
        """Return the odds that one sender does a harm of at least each of `sizes`, beyond `terms`.

        Call it after `fit_channel`. The prior odds are the sum of `priors`. `sign` is that of a harm.
        """
        dictionary, projections = self._singles, self._project_terms(self._add_disturbances(terms))
        model = int(np.argmax([x.log_likelihood for x in projections]))
        basis, residuals, _ = projections[model]
        whitened = self._whiten_columns(
            model, dictionary.columns[:, : len(dictionary.features) * len(dictionary.lags)]
        )
        products = np.column_stack([basis, residuals]).T.astype(np.float32) @ whitened
        variance = (residuals @ residuals + 1e-18) / max(len(residuals) - basis.shape[1], 1)
        energies = np.einsum("ij,ij->j", whitened, whitened) - np.einsum(
            "ij,ij->j", products[:-1], products[:-1]
        )
        energies, scores = np.maximum(energies, 1e-8) / variance, products[-1] / variance
        counts, sizes = (
            Counter(x.senders for x in dictionary.features),
            sizes / (np.abs(self._values).max() or 1.0),
        )
        odds = np.zeros(len(sizes))
        for direction in (1.0, -1.0):
            harms = (direction * sign * x.samples if sign else np.abs(x.samples) for x in dictionary.features)
            reaches = np.array([_find_typical_harm(x[self._grid.is_recorded]) for x in harms])
            shares = [priors.get(x.senders[0], 0.0) / counts[x.senders] for x in dictionary.features]
            weights = np.outer(list(self._lag_weights.values()), shares * (reaches > 0)).ravel()
            reaches = np.tile(np.where(reaches > 0, reaches, 1.0), len(dictionary.lags))
            coefficients = np.maximum(sizes[:, None] / reaches, direction * scores / energies)
            log_ratios = coefficients * (direction * scores - coefficients * energies / 2)
            odds += np.exp(np.minimum(log_ratios, 100.0)) @ weights
        return odds

    def _add_disturbances(self, terms: Sequence[Term]) -> list[Term]:
        """The outliers beyond `MAX_TERM_COUNT` would otherwise coincide with some neighbor's trials."""
        dictionary, terms = (
            _Dictionary([], {}, self._lag_weights, self._apply_lag, self._disturbances),
            list(terms),
        )
        for _ in range(int(MAX_DISTURBANCE_FRACTION * len(self._values))):
            if (term := self._find_term(dictionary, terms)).log_odds < 0:
                break
            terms.append(term)
        return terms

    def _select_terms(self, dictionary: _Dictionary, initial: list[Term]) -> tuple[list[Term], Term, float]:
        """Return the terms, the best further one, and the log odds that the new terms add."""
        terms, log_odds = list(initial), 0.0
        while (term := self._find_term(dictionary, terms)).is_significant and len(terms) < MAX_TERM_COUNT:
            terms.append(term)
            log_odds += term.log_odds
        # A later term can show that an earlier one only imitated the sum of two others.
        for index in reversed(range(len(initial), len(terms))) if len(terms) > 1 else ():
            replacement = self._find_term(dictionary, terms[:index] + terms[index + 1 :])
            terms[index : index + 1] = [replacement] * replacement.is_significant
        return terms, term, log_odds

    def _find_refined_term(self, singles: _Dictionary, lag: Lag, priors: Mapping[str, float]) -> Term | None:
        oriented: dict[str, FloatArray] = {}
        for column in np.argsort(-self._screen_columns(singles, self._project_terms([]))).tolist():
            feature, _ = singles.get_entry(column)
            if feature and feature.oriented_positions:
                oriented.setdefault(feature.senders[0], feature.oriented_positions[0])
                if len(oriented) == min(REFINED_SENDER_COUNT, len(priors)):
                    break
        if not (features := list_refined_features(oriented)):
            return None
        odds = {
            x.senders: JOINT_ODDS ** (len(x.senders) - 1) * math.prod(map(priors.__getitem__, x.senders))
            for x in features
        }
        weights = {x: self._lag_weights[x] / 2 for x in (singles.lags[0], lag)}  # Of either side.
        refined = _Dictionary(features, odds, weights, self._apply_lag, np.empty((len(self._values), 0)))
        return term if (term := self._find_term(refined, [])).is_significant else None

    def _find_term(self, dictionary: _Dictionary, terms: Sequence[Term]) -> Term:
        projections = self._project_terms(terms)
        log_odds, used = dictionary.log_odds.copy(), {x for term in terms for x in term.senders}
        for owner, senders in enumerate(dictionary.groups):
            if senders and used.issuperset(senders):
                is_owned = dictionary.owners == owner
                log_odds[is_owned] += math.log(FURTHER_TERM_ODDS) - logsumexp(log_odds[is_owned])
        order = np.argsort(-self._screen_columns(dictionary, projections) - log_odds)
        firsts = np.unique(dictionary.owners[order], return_index=True)[1]
        shortlist = np.union1d(order[:SHORTLIST_LENGTH], order[firsts])
        columns = dictionary.columns[:, shortlist].astype(float)
        weights = np.array([x.log_likelihood for x in projections])
        evidence = []
        for model, projection in enumerate(projections):
            whitened = self._whiten_columns(model, columns)
            energies = np.einsum("ij,ij->j", whitened, whitened)
            evidence.append(
                _compute_evidence(
                    projection, projection.basis.T @ whitened, projection.residuals @ whitened, energies
                )
            )
        posterior = log_odds[shortlist] + logsumexp(
            np.array(evidence).T + weights - logsumexp(weights), axis=1
        )
        totals = np.full(len(dictionary.groups), -np.inf)
        np.logaddexp.at(totals, dictionary.owners[shortlist], posterior)
        best = int(np.where(dictionary.owners[shortlist] == totals.argmax(), posterior, -np.inf).argmax())
        probabilities = np.exp(totals - np.logaddexp(0.0, logsumexp(totals))).tolist()
        return Term(
            *dictionary.get_entry(int(shortlist[best])),
            columns[:, best],
            float(totals.max()),
            dict(zip(dictionary.groups, probabilities, strict=True)),
        )

    def _screen_columns(self, dictionary: _Dictionary, projections: Sequence[_Projection]) -> FloatArray:
        """Return each column's best evidence under the reference models."""
        evidence = []
        for model in noise.REFERENCE_MODELS:
            if model not in dictionary.energies:
                whitened = self._whiten_columns(model, dictionary.columns)
                dictionary.energies[model] = np.einsum("ij,ij->j", whitened, whitened).astype(float)
            projection, matrix = projections[model], block_diag(*(x.matrix for x in self._whiteners[model]))
            weights = np.column_stack([projection.basis, projection.residuals]).T @ matrix
            products = (weights.astype(np.float32) @ dictionary.columns).astype(float)
            evidence.append(
                _compute_evidence(projection, products[:-1], products[-1], dictionary.energies[model])
            )
        return np.asarray(np.max(evidence, axis=0))

    def _whiten_columns(self, model: int, columns: NDArray[np.floating]) -> FloatArray:
        parts = zip(self._whiteners[model], np.split(columns, self._splits), strict=True)
        return np.concatenate([whitener.matrix.astype(part.dtype) @ part for whitener, part in parts])

    def _stack_terms(self, terms: Sequence[Term]) -> FloatArray:
        return np.column_stack(
            [*(x.column for x in terms), self._values / (np.abs(self._values).max() or 1.0)]
        )

    def _project_terms(self, terms: Sequence[Term]) -> list[_Projection]:
        projections, columns = [], self._stack_terms(terms)
        for model, whiteners in enumerate(self._whiteners):
            whitened = self._whiten_columns(model, columns)
            basis = np.linalg.qr(whitened[:, :-1])[0]
            residuals = whitened[:, -1] - basis @ (basis.T @ whitened[:, -1])
            log_determinant = sum(x.log_determinant for x in whiteners)
            log_likelihood = -(log_determinant + len(residuals) * math.log(residuals @ residuals + 1e-18)) / 2
            projections.append(_Projection(basis, residuals, log_likelihood))
        return projections

    def _build_fit(self, terms: list[Term], weak_term: Term) -> ChannelFit:
        model = int(np.argmax([x.log_likelihood for x in self._project_terms(terms)]))
        columns = np.column_stack([*(x.column for x in terms), self._values])
        whitened = self._whiten_columns(model, columns)
        coefficients = np.asarray(np.linalg.lstsq(whitened[:, :-1], whitened[:, -1])[0], float)
        parts = np.split(whitened, np.cumsum([len(x.matrix) for x in self._whiteners[model]])[:-1])
        unpushed = [x for x, y in zip(parts, self._grid.recordings, strict=True) if not y.trains]
        last = (unpushed or parts)[-1]
        last_coefficients = np.linalg.lstsq(last[:, :-1], last[:, -1])[0]
        error = np.std(last[:, -1] - last[:, :-1] @ last_coefficients) + 1e-300
        scores = np.sign(coefficients) * last_coefficients * np.linalg.norm(last[:, :-1], axis=0) / error
        has_senders = np.array([bool(x.senders) for x in terms], bool)
        residuals = self._values - columns[:, :-1] @ (coefficients * has_senders)
        return ChannelFit(terms, coefficients, weak_term, model, scores, np.split(residuals, self._splits))


def _find_typical_harm(harms: FloatArray) -> float:
    positive = np.sort(harms[harms > 0.1 * np.abs(harms).max()])
    return float(positive[int(HARMFUL_QUANTILE * len(positive))]) if len(positive) else 0.0


def _compute_evidence(
    projection: _Projection, basis_products: FloatArray, scores: FloatArray, energies: FloatArray
) -> FloatArray:
    """Return the log Bayes factors of whitened columns, from their products with `projection`."""
    remaining = energies - np.einsum("ij,ij->j", basis_products, basis_products)
    total = projection.residuals @ projection.residuals + 1e-18
    is_distinct = remaining > 1e-4 * energies + 1e-8
    fractions = np.where(is_distinct, scores**2 / np.maximum(remaining, 1e-8) / total, 0.0)
    degrees_of_freedom = max(len(projection.residuals) - projection.basis.shape[1], 2)
    return noise.compute_log_bayes_factors(fractions, degrees_of_freedom)


def sum_responses(fit: ChannelFit) -> dict[Senders, FloatArray]:
    """Return the steady-state response, on the grid, to each sender or pair that has terms."""
    responses: dict[Senders, FloatArray] = defaultdict(lambda: np.zeros(1))
    for term, coefficient in zip(fit.terms, fit.coefficients, strict=True):
        if term.feature:
            responses[term.senders] = responses[term.senders] + coefficient * term.feature.samples
    return dict(responses)
