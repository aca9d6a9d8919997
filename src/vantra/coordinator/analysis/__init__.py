"""Routes observations to the detector, and saves its results."""
