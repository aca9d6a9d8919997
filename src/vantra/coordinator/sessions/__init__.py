"""Agents' connections and sessions."""
