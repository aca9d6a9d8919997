"""The argument of a loop's `apply` callback."""

from collections.abc import Mapping


class Actuation(dict[str, float]):
    """Parameter values by name, with the fencing data of the write.

    An actuator that checks no token can use it as a plain dictionary.

    Attributes:
        token: The lease's fencing token if the values belong to a push, else None.
        deadline_seconds: With `token`, the plant seconds from now by which the push must have
            ended. It is relative because the agent and the actuator share no clock. Without `token`,
            it is set for a step of the return from a push, which a fence must still be able to end.
        revoked_token: A token that a fenced actuator must refuse from now on, with all lower ones.
    """

    __slots__ = ("deadline_seconds", "revoked_token", "token")

    def __init__(
        self,
        values: Mapping[str, float],
        token: int | None = None,
        deadline_seconds: float | None = None,
        revoked_token: int | None = None,
    ) -> None:
        super().__init__(values)
        self.token = token
        self.deadline_seconds = deadline_seconds
        self.revoked_token = revoked_token


class WriteRejectedError(Exception):
    """Raised by `apply` for a write that took no effect and never will.

    After any other exception, the agent assumes that the write may still take effect.
    """
