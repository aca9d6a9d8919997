"""The error that cluster operations report to the operator."""


class ClusterError(Exception):
    """A cluster operation cannot proceed; the message says what to change."""
