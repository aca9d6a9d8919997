"""Adapters for tuning libraries."""
