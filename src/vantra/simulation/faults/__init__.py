"""Seeded fault schedules on small fleets, with every invariant checked at the plant."""
