"""The randomized test of a suspect (P6), and its false-alarm budget."""
