"""The rounds of an investigation."""
