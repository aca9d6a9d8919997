"""Leases, quarantines, guardrails, emergency stops and reduced amplitudes."""
