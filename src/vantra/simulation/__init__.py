"""Simulated plant, scenarios, virtual time, faults and scoring."""
