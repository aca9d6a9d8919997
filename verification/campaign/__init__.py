"""Runs recorded sweeps under faults, through the `vantra` command."""
