"""Leader election, service time and the presence of loops."""
