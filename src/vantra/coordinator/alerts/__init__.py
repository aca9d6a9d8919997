"""Alerts about harmful couplings, for the loops' owners."""
