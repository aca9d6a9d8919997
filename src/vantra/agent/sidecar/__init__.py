"""An agent as a separate process, for tuners in any language."""
