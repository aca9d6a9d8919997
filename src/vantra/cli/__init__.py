"""The vantra command."""
