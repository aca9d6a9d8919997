"""Sweeps, rounds and retries, without I/O."""
