"""Reads the YAML and JSON files that users write into typed records."""
