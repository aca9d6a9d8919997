"""Queries on the live map and on archived maps."""
