"""What rounds have cost, and what planned ones would."""
