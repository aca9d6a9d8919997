"""A step response that is not of first order: a moving average, a lead or a slow part, or an oscillation."""

import msgspec
import numpy as np

from vantra.experiment.lag import FloatArray, Lag


class StepResponse(msgspec.Struct, array_like=True, frozen=True):
    """`1 - lagged_fraction * exp(-t / time_constant) * cos(angular_frequency * t)`, averaged and delayed.

    A negative `lagged_fraction` is a step that a controller rejects. One above 1 is an inverse response.
    """

    time_constant: float
    delay: float = 0.0
    window_seconds: float = 0.0
    lagged_fraction: float = 1.0
    angular_frequency: float = 0.0

    @property
    def memory_seconds(self) -> float:
        """From this time after the last step, every transient is a combination of `compute_modes`."""
        return self.delay + self.window_seconds

    @property
    def pole(self) -> complex:
        return complex(-1 / max(self.time_constant, 1e-9), self.angular_frequency)

    def compute_modes(self, elapsed: FloatArray) -> FloatArray:
        """Return the cosine and the sine transient, as rows."""
        modes = np.exp(self.pole * elapsed)
        return np.array([modes.real, modes.imag])

    def compute_values(self, elapsed: FloatArray) -> FloatArray:
        end = np.maximum(elapsed - self.delay, 0.0).clip(max=self.window_seconds + 40 * self.time_constant)
        if self.window_seconds < 1e-6:
            return np.asarray((1 - self.lagged_fraction * np.exp(self.pole * end).real) * (end > 0))
        start = np.maximum(end - self.window_seconds, 0.0)
        integral = ((np.exp(self.pole * end) - np.exp(self.pole * start)) / self.pole).real
        return np.asarray((end - start - self.lagged_fraction * integral) / self.window_seconds)

    def compute_responses(self, times: FloatArray, pulses: FloatArray, input_count: int) -> FloatArray:
        """Return one column per input. Each row of `pulses` is (input index, start, end, height)."""
        steps = self.compute_values(times[:, None, None] - pulses[:, 1:3])
        heights = pulses[:, 3:] * (pulses[:, :1] == np.arange(input_count))
        return np.asarray((steps[..., 0] - steps[..., 1]) @ heights)

    def filter_trials(self, times: FloatArray, starts: FloatArray, targets: FloatArray) -> FloatArray:
        """Return the result of `curves.filter_trials` for this response."""
        current = np.maximum(starts.searchsorted(times) - 1, 0)
        unsettled = starts.searchsorted(times - self.memory_seconds - 10 * self.time_constant)
        indexes = np.maximum(current[:, None] - np.arange((current - unsettled).max(initial=0) + 1), 0)
        transients = self.compute_values(times[:, None] - starts[indexes]) - 1
        steps = np.diff(targets, axis=0, prepend=targets[:1])
        return np.asarray(
            sum(
                (x[:, None] * steps[y] for x, y in zip(transients.T, indexes.T, strict=True)),
                targets[current],
            )
        )

    def approximate_lag(self) -> Lag:
        """Return the lag that reaches 28% and 63% of the step at the same times (Smith's method)."""
        times = np.linspace(0, self.memory_seconds + 5 * self.time_constant, 2000)[1:]
        is_reached = self.compute_values(times) >= -np.expm1([[-1 / 3], [-1.0]])
        first, second = (times[is_reached.argmax(axis=1)] - times[0]).tolist()
        time_constant = min(1.5 * (second - first), second)
        return Lag(time_constant, second - time_constant)
