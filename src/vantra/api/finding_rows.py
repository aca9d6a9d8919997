"""The reports of investigations and screenings as the rows of an export."""

from collections.abc import Iterator
from typing import Literal

import msgspec

from vantra.protocol.investigations import ReceiverFindings


class FindingRow(msgspec.Struct, frozen=True):
    """Sizes are in `unit`. Only the kind "finding" has passed a randomized test."""

    kind: Literal["finding", "suspect", "excess_noise", "unexplained"]
    receiver: str
    channel: str | None
    unit: str
    senders: tuple[str, ...] = ()
    moment: str | None = None
    effect: float | None = None  # For "unexplained", the root mean square of what the neighbors add.
    effect_error: float | None = None
    method: str | None = None
    p_value: float | None = None
    is_undeclared: bool = False
    unheld_loops: tuple[str, ...] = ()
    found_at: float | None = None
    investigation_id: int | None = None
    noise: float | None = None
    usual_noise: float | None = None
    basis: str | None = None
    spike_count: int | None = None
    sender_values: dict[str, dict[str, float]] = {}
    receiver_values: dict[str, float] = {}


def iterate_finding_rows(entry: ReceiverFindings) -> Iterator[FindingRow]:
    receiver = entry.receiver
    for finding in entry.findings:
        fields = msgspec.structs.asdict(finding)
        yield FindingRow("finding", **{x: y for x, y in fields.items() if x in FindingRow.__struct_fields__})
    for suspect in entry.suspects:
        yield FindingRow(
            "suspect",
            receiver,
            suspect.channel,
            suspect.unit,
            (suspect.sender, *suspect.partners),
            suspect.moment,
            suspect.effect,
            sender_values={suspect.sender: suspect.values},
        )
    for excess in entry.excess_noise:
        yield FindingRow("excess_noise", receiver, **msgspec.structs.asdict(excess))
    for channel in entry.unexplained_channels:
        yield FindingRow(
            "unexplained",
            receiver,
            channel.channel,
            channel.unit,
            effect=channel.unexplained,
            noise=channel.noise,
            spike_count=channel.spike_count,
        )
