"""From readings to decisions: phase validation, screening, confirmation and error budgets."""
