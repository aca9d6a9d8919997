"""Pulse schedules, the lag model and the contamination rule, without I/O."""
