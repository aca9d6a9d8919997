"""What an investigation is about, in the current fleet."""

from collections.abc import Mapping, Sequence
from typing import NamedTuple

from msgspec.structs import replace

from vantra.fleet.model import Channel, Loop, Settings
from vantra.fleet.topology import Topology
from vantra.protocol.investigations import InvestigationRequest


class Case(NamedTuple):
    receiver: Loop
    channels: Sequence[Channel]
    senders: dict[str, Loop]
    sender_ids_by_channel: dict[str, list[str]]
    settings: Settings
    requested_senders: tuple[str, ...] = ()
    # By sender, the channel and size of its largest harmful effect on the map. The largest comes first.
    map_effects: Mapping[str, tuple[str, float]] = {}
    failed_senders: frozenset[str] = frozenset()  # A randomized test of each has failed, and none has passed.

    def get_channel(self, channel_id: str) -> Channel | None:
        return next((x for x in self.channels if x.id == channel_id), None)

    def list_resources(self, pushing_senders: Sequence[str] = ()) -> frozenset[str]:
        """Return resources that have every loop of a round, and that its pushes reach."""
        senders = (self.senders[x] for x in (*self.requested_senders, *pushing_senders))
        return frozenset(self.receiver.resources).union(*(x.resources for x in senders))


def build_case(topology: Topology, request: InvestigationRequest) -> Case:
    """`request.loop` must be in the fleet. Senders and channels that have left it are ignored."""
    receiver = topology.loops[request.loop]
    requested = tuple(
        x for x in dict.fromkeys(request.senders) if x in topology.loops and topology.loops[x].parameters
    )
    channels = [_add_rate_unit(x) for x in receiver.channels if request.channel in (None, x.id)]
    sender_ids = {
        channel.id: sorted(
            set(requested).union(
                *(topology.senders_by_resource[x] for x in receiver.get_channel_resources(channel))
            )
            - {receiver.id}
        )
        for channel in channels
    }
    senders = {x: topology.loops[x] for x in sorted(set[str]().union(*sender_ids.values()))}
    return Case(receiver, channels, senders, sender_ids, topology.settings, requested)


def _add_rate_unit(channel: Channel) -> Channel:
    """The effects on a counter or a level are rates, to which `min_effect_absolute` does not apply."""
    if channel.kind not in ("counter", "level"):
        return channel
    return replace(channel, unit=f"{channel.unit} per trial".strip(), min_effect_absolute=None)
