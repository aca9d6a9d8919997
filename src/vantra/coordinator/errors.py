"""Errors that several of the coordinator's packages raise."""


class InvalidMessageError(Exception):
    """An agent's message breaks the protocol. Any other exception is the node's fault, not the loop's."""
