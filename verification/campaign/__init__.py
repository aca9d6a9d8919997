"""Runs a recorded sweep under faults on one machine, through the `vantra` command."""
