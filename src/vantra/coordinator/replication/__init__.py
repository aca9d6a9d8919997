"""Requests between nodes, and the copies of bulk data that they keep."""
