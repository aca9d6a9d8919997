"""The steps in which `state.apply_hold` writes what the model and the rules return."""
