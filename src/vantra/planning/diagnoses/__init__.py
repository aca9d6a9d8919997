"""Rounds and cost estimates for diagnoses."""
