"""The transitions of one pair's alerts, as a pure function.

- A coupling alert fires for each harmed channel until a verdict rules that effect out. It also ends when the
  pair or the channel leaves the fleet, or a new goal makes the effect harmless.
- A growth alert fires from a significant growth until the next significant change. Changes count from the
  last significant one, so small steps add up.
- A drift alert fires while the diagnosis reports the drift.
"""

from collections.abc import Iterator, Sequence

from msgspec.structs import replace

from vantra.coordinator.maps.change_rules import list_effect_changes
from vantra.coordinator.maps.effects import find_channel, is_effect_harmful
from vantra.fleet.topology import Topology
from vantra.protocol.diagnoses import ChannelHarm
from vantra.protocol.verdicts import Verdict
from vantra.store.alerts import Alert, AlertIdentity, AlertKind

# Alertmanager resolves an alert that is not repeated for this long, so a resolution is repeated as long.
ALERT_LIFETIME_SECONDS = 24 * 3600.0


def compute_alerts(
    topology: Topology,
    alerts: Sequence[Alert],
    verdict: Verdict | None,
    drifts: Sequence[ChannelHarm],
    now: float,
) -> tuple[Alert, ...]:
    """Return the successors of `alerts`. `verdict` is the pair's newest, or None if it has left the fleet."""
    firing = {alert.identity: alert for alert in alerts if alert.resolved_at is None}
    current = list(_iterate_coupling_alerts(topology, list(firing.values()), verdict, now)) if verdict else []
    for drift in drifts:
        identity = _build_identity(topology, AlertKind.DRIFT, drift, drift.channel, drift.moment)
        current.append(Alert(identity, drift.unit, drift.mean_harm, now, harmful_share=drift.harmful_share))
    successors = {
        alert.identity: replace(alert, resolved_at=now) if alert.resolved_at is None else alert
        for alert in alerts
        if alert.resolved_at is None or now < alert.resolved_at + ALERT_LIFETIME_SECONDS
    }
    for alert in current:
        successors[alert.identity] = replace(alert, started_at=firing.get(alert.identity, alert).started_at)
    return tuple(successors.values())


def _iterate_coupling_alerts(
    topology: Topology, firing: Sequence[Alert], verdict: Verdict, now: float
) -> Iterator[Alert]:
    receiver = topology.loops[verdict.receiver]
    effects = sorted(verdict.list_effects(), key=lambda effect: abs(effect.effect))
    largest_harms = {(x.channel, x.moment): x for x in effects if is_effect_harmful(receiver, x)}
    previous = {(x.identity.kind, x.identity.channel, x.identity.moment): x for x in firing}
    references = {
        (effect.channel, effect.moment): alert.reference
        for alert in firing
        if alert.reference and is_effect_harmful(receiver, effect := alert.reference.effects[0])
    }
    for key in references | largest_harms:
        channel, harm, reference = find_channel(receiver, key[0]), largest_harms.get(key), references.get(key)
        changes = list_effect_changes(topology, reference, verdict) if reference else []
        change = next((change.kind for change in changes if change.before), None)
        if change == "resolved" or channel not in receiver.channels:
            continue
        identity = _build_identity(topology, AlertKind.COUPLING, verdict, *key)
        size = harm.effect if harm else previous[AlertKind.COUPLING, *key].size
        if change == "grown":
            growth_identity = replace(identity, kind=AlertKind.GROWTH, verdict_version=verdict.version)
            yield Alert(
                growth_identity, channel.unit, size, now, previous_size=references[key].effects[0].effect
            )
        elif change is None and (growth := previous.get((AlertKind.GROWTH, *key))):
            yield growth
        if harm and (change or not reference):
            reference = replace(verdict, effects=(harm,), bounds=(), tokens=(verdict.token,), unheld_loops=())
        yield Alert(identity, channel.unit, size, now, reference=reference)


def _build_identity(
    topology: Topology, kind: AlertKind, pair: Verdict | ChannelHarm, channel: str, moment: str
) -> AlertIdentity:
    sender, receiver = topology.loops[pair.sender], topology.loops[pair.receiver]
    return AlertIdentity(kind, sender.id, receiver.id, sender.owner, receiver.owner, channel, moment)
