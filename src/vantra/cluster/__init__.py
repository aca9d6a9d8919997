"""Node supervision, member recovery and local clusters."""
