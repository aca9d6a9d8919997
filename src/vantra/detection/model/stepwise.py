"""Stepwise regression on a Gram matrix."""

import numpy as np
from numpy.typing import NDArray

from vantra.experiment.compilation import compile_kernel
from vantra.experiment.lag import FloatArray


@compile_kernel
def _sweep_term(products: FloatArray, is_selected: NDArray[np.bool_], term: int) -> None:
    """Add `term` to the regression, or remove it, with the symmetric sweep operator."""
    pivot, row = products[term, term], products[term].copy()
    for one in range(len(row)):
        factor = row[one] / pivot
        for two in range(len(row)):
            products[one, two] -= factor * row[two]
    for one in range(len(row)):
        products[one, term] = products[term, one] = row[one] / abs(pivot)
    products[term, term], is_selected[term] = -1 / pivot, not is_selected[term]


@compile_kernel
def select_columns(
    products: FloatArray,
    penalties: FloatArray,
    is_initial: NDArray[np.bool_],
    freedoms: float,
    max_count: int,
) -> NDArray[np.bool_]:
    """Start with the terms of `is_initial`, and exchange, drop or add one while that gains its penalty.

    `products` is the Gram matrix of the terms and the readings. It is swept in place.
    """
    size, count = len(penalties), 0
    is_selected, floors = np.zeros(size, np.bool_), np.empty(size + 1)
    for term in range(size + 1):
        floors[term] = (1e-7 if term < size else 1e-9) * products[term, term] + 1e-30
    for term in range(size):
        if is_initial[term] and products[term, term] > floors[term] and count < max_count:
            _sweep_term(products, is_selected, term)
            count += 1
    for _ in range(2 * max_count):
        has_changed = False
        for old in range(size + 1):  # The last pass removes no term.
            if old < size and is_selected[old]:
                _sweep_term(products, is_selected, old)
                count -= 1
            elif old < size or count >= max_count:
                continue
            best, best_gain = -1, 0.0 if count else -np.inf
            for term in range(size):
                if not is_selected[term] and products[term, term] > floors[term]:
                    explained = products[term, size] ** 2 / products[term, term]
                    rest = max(products[size, size] - explained, floors[size])
                    gain = (freedoms - count - 1) / 2 * np.log1p(explained / rest) - penalties[term]
                    gain += 0.1 * (term == old)  # A tie changes nothing.
                    if gain > best_gain:
                        best, best_gain = term, gain
            if best >= 0:
                _sweep_term(products, is_selected, best)
                count += 1
            has_changed |= best != (old if old < size else -1)
        if not has_changed:
            break
    return is_selected
