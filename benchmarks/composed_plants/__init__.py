"""Sweeps of plants that are composed at random from physical blocks."""
