"""The leader's sweep driver, and operators' actions on sweeps and the fleet."""
