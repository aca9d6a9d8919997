"""The library that a tuner embeds."""
