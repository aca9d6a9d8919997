"""Response curves and recommended limits, from the recordings of a sender's pushes. No I/O."""
