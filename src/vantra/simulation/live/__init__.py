"""Simulated plants and tuners as real processes, for `vantra demo` and `vantra load`."""
