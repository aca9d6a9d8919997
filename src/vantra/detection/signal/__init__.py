"""The model of a channel: its readings, sensor, noise and responses."""
