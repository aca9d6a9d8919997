"""Lease and quarantine rules, without I/O."""
