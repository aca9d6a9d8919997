"""Plans one round from the receivers' requests."""
