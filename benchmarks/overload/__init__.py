"""Benchmarks of overload on real nodes."""
