"""Diagnoses: their selection, their sweeps, their results, and the delivery of those to agents."""
