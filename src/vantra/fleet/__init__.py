"""Fleet configuration, validation and topology."""
