"""Vantra: active probing for interference between autotuners."""
