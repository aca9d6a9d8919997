"""Builders of verdicts and receiver states."""

from msgspec.structs import replace

from vantra.protocol.verdicts import ReceiverState, Verdict


def build_verdict(sender, receiver, effect=5.0, **fields):
    """An `effect` of 0 makes the verdict uncoupled."""
    sizes = (effect, -effect, 1.0, effect, 0.1, 0.0, 100.0)
    verdict = Verdict(sender, receiver, effect != 0, "draw", 0, *sizes, 1.0, 0.001, (1,), 1, 1, 10.0)
    return replace(verdict, **fields)


def build_state(receiver, verdicts=(), open_senders=(), undecided=None, **fields):
    return ReceiverState(
        receiver, 1, 1, 0, tuple(verdicts), tuple(open_senders), undecided or {}, b"", **fields
    )
