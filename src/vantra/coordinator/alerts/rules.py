"""The transitions of one pair's alerts, as a pure function.

- A coupling alert fires for a harm of at least `min_effect`. After the channel's first measurement, the harm
  must exceed `min_effect` by a margin, so that repeated estimates near it do not start an alert by chance,
  or else reach it in two consecutive sweeps.
- It ends when a final verdict no longer has the harm or shows it below `min_effect`, when a limit has removed
  it, when the pair or the channel leaves the fleet, when the sender leaves the channel's resources, or when
  a new goal makes the effect harmless.
  A verdict that has not made the harmful push does not end it.
  It restarts if the clearance that has ended it is withdrawn.
- A growth alert fires from a significant growth until the next significant change. Changes count from the
  last significant one, so small steps add up. Verdicts that have not made the harmful push are compared with
  each other.
- Sizes in different units are not compared: the first verdict in a new unit is the new reference.
- A drift alert fires while the diagnosis reports the drift.
"""

from collections.abc import Collection, Iterator, Sequence

from msgspec.structs import astuple, replace

from vantra.coordinator.maps.change_rules import is_push_covered, list_effect_changes
from vantra.coordinator.maps.effects import (
    MARGIN_STANDARD_ERRORS,
    find_channel,
    find_receiver,
    is_above_min_effect,
    is_channel_reached,
    is_effect_harmful,
)
from vantra.fleet.model import Loop
from vantra.fleet.topology import Topology
from vantra.protocol.diagnoses import ChannelHarm
from vantra.protocol.verdicts import Effect, Verdict
from vantra.store.alerts import Alert, AlertIdentity, AlertKind

# Alertmanager resolves an alert that is not repeated for this long, so a resolution is retried as long.
ALERT_LIFETIME_SECONDS = 24 * 3600.0

EffectKey = tuple[str, str]  # A channel and a moment.


def compute_alerts(
    topology: Topology,
    alerts: Sequence[Alert],
    verdict: Verdict | None,
    drifts: Sequence[ChannelHarm],
    now: float,
    removed_harms: Collection[EffectKey] = (),
) -> tuple[Alert, ...]:
    """Return the successors of `alerts`. `verdict` is the pair's newest, or None if it has left the fleet.

    The sender's ordinary trials are measured to cause none of `removed_harms`.
    """
    alerts = [_review_clearance(alert, verdict, removed_harms, now) for alert in alerts]
    firing = {alert.identity: alert for alert in alerts if alert.resolved_at is None}
    current = list(_iterate_coupling_alerts(topology, alerts, verdict, removed_harms, now)) if verdict else []
    for drift in drifts:
        identity = _build_identity(topology, AlertKind.DRIFT, drift, drift.channel, drift.moment)
        current.append(Alert(identity, drift.unit, drift.mean_harm, now, harmful_share=drift.harmful_share))
    successors = {x.identity: ended for x in alerts if (ended := _end_alert(x, verdict, now))}
    for alert in current:
        earlier = firing.get(alert.identity) or replace(alert, announced_destinations=())
        successors[alert.identity] = replace(
            alert, started_at=earlier.started_at, announced_destinations=earlier.announced_destinations
        )
    if verdict:
        known = {alert.identity for alert in alerts}
        for effect in verdict.list_effects():
            identity = _build_identity(topology, AlertKind.COUPLING, verdict, effect.channel, effect.moment)
            if identity in known or not verdict.is_provisional:
                successors.setdefault(identity, Alert(identity, "", 0.0, 0.0, 0.0, is_silent=True))
    if verdict and not verdict.is_provisional:
        receiver = find_receiver(topology, verdict)
        harmful_keys = {
            (x.channel, x.moment)
            for x in verdict.list_effects()
            if is_effect_harmful(receiver, x) and is_above_min_effect(receiver, x, 0.0)
        }
        for identity, alert in successors.items():
            if identity.kind is AlertKind.COUPLING and alert.resolved_at is not None:
                is_harmful = (identity.channel, identity.moment) in harmful_keys
                successors[identity] = replace(alert, harmful_sweep_id=verdict.sweep_id * is_harmful)
    return tuple(sorted(successors.values(), key=lambda alert: astuple(alert.identity)))


def _review_clearance(
    alert: Alert, verdict: Verdict | None, removed_harms: Collection[EffectKey], now: float
) -> Alert:
    """Restart `alert` if the clearance that has ended it is withdrawn."""
    if not alert.cleared_sweep_id:
        return alert
    if not verdict or verdict.coupled or verdict.sweep_id != alert.cleared_sweep_id:
        return replace(alert, cleared_sweep_id=0)
    if not verdict.is_withdrawn or (alert.identity.channel, alert.identity.moment) in removed_harms:
        return alert
    return Alert(
        alert.identity, alert.unit, alert.size, now, reference=alert.reference, announced_destinations=()
    )


def _end_alert(alert: Alert, verdict: Verdict | None, now: float) -> Alert | None:
    """Return the record that remains of an alert that does not fire, if any."""
    if alert.resolved_at is None:
        if alert.reference and verdict and not (verdict.coupled or verdict.is_withdrawn):
            alert = replace(alert, cleared_sweep_id=verdict.sweep_id)
        return replace(alert, resolved_at=now)
    if not alert.is_silent and now < alert.resolved_at + ALERT_LIFETIME_SECONDS:
        return alert
    awaits_final_verdict = alert.harmful_sweep_id and verdict and verdict.coupled and verdict.is_provisional
    return replace(alert, is_silent=True) if alert.cleared_sweep_id or awaits_final_verdict else None


def _iterate_coupling_alerts(
    topology: Topology,
    alerts: Sequence[Alert],
    verdict: Verdict,
    removed_harms: Collection[EffectKey],
    now: float,
) -> Iterator[Alert]:
    channels = topology.loops[verdict.receiver].channels
    channel_ids = {x.id for x in channels if is_channel_reached(topology, verdict, x.id)}
    receiver = find_receiver(topology, verdict)
    effects = sorted(verdict.list_effects(), key=lambda effect: abs(effect.effect))
    largest_harms = {(x.channel, x.moment): x for x in effects if is_effect_harmful(receiver, x)}
    firing = {
        (x.identity.kind, x.identity.channel, x.identity.moment): x for x in alerts if x.resolved_at is None
    }
    references = {
        (effect.channel, effect.moment): alert.reference
        for alert in firing.values()
        if alert.reference and is_effect_harmful(receiver, effect := alert.reference.effects[0])
    }
    measured_channels = {x.identity.channel for x in alerts} | {x.channel for x in verdict.earlier_bounds}
    repeated_keys = {
        (x.identity.channel, x.identity.moment) for x in alerts if 0 < x.harmful_sweep_id < verdict.sweep_id
    }
    for key in references | largest_harms:
        channel, harm, reference = find_channel(receiver, key[0]), largest_harms.get(key), references.get(key)
        change, alert = None, firing.get((AlertKind.COUPLING, *key))
        is_converted = alert is not None and alert.unit != channel.unit
        is_partial = reference is not None and not _is_covered(topology, reference, verdict)
        partial_reference = alert.partial_reference if alert and is_partial else None
        baseline = partial_reference or reference
        if baseline and is_partial and not is_converted:
            change = _find_partial_change(topology, baseline, verdict, harm)
        if harm and is_partial and not is_above_min_effect(receiver, harm):
            harm = None  # It is the effect of another or a smaller push.
        if reference and (is_converted or not is_partial):
            change = _find_change(topology, reference, verdict, harm, is_converted)
        if change == "resolved" or key in removed_harms or channel.id not in channel_ids:
            continue
        if not reference:
            is_new = key[0] in measured_channels and key not in repeated_keys
            margin = MARGIN_STANDARD_ERRORS * (verdict.is_provisional or is_new)
        else:
            margin = 0.0 if change in ("shrunk", "refined") else -MARGIN_STANDARD_ERRORS
        if harm and not is_above_min_effect(receiver, harm, margin):
            continue
        identity = _build_identity(topology, AlertKind.COUPLING, verdict, *key)
        size = harm.effect if harm else firing[AlertKind.COUPLING, *key].size
        unit = channel.unit if harm else firing[AlertKind.COUPLING, *key].unit
        horizon = harm.horizon_seconds if harm else firing[AlertKind.COUPLING, *key].horizon_seconds
        if change == "grown":
            growth_identity = replace(identity, kind=AlertKind.GROWTH, verdict_version=verdict.version)
            previous_size = baseline.effects[0].effect if baseline and baseline.effects else 0.0
            yield Alert(
                growth_identity, channel.unit, size, now, previous_size=previous_size, horizon_seconds=horizon
            )
        elif change in (None, "rebased") and (growth := firing.get((AlertKind.GROWTH, *key))):
            version = growth.identity.verdict_version
            # A growth that only a partial push has shown ends if the full push shows none.
            if is_partial or verdict.is_provisional or (reference and version <= reference.version):
                yield replace(
                    growth, identity=replace(identity, kind=AlertKind.GROWTH, verdict_version=version)
                )
        if change and is_partial and not is_converted:
            partial_reference = _build_reference(receiver, verdict, key)
        elif harm and (change or not reference):
            reference, partial_reference = _build_reference(receiver, verdict, key), None
        yield Alert(
            identity,
            unit,
            size,
            now,
            reference=reference,
            partial_reference=partial_reference,
            horizon_seconds=horizon,
        )


def _build_reference(receiver: Loop, verdict: Verdict, key: EffectKey) -> Verdict:
    """Return `verdict` with only the harms of `key`, the largest first."""
    effects = sorted(verdict.list_effects(), key=lambda effect: abs(effect.effect))
    return replace(
        verdict,
        effects=tuple(
            x for x in reversed(effects) if (x.channel, x.moment) == key and is_effect_harmful(receiver, x)
        ),
        bounds=(),
        earlier_bounds=(),
        tokens=(verdict.token,),
        unheld_loops=(),
        evidence_spans=(),
    )


def _find_partial_change(
    topology: Topology, baseline: Verdict, verdict: Verdict, harm: Effect | None
) -> str | None:
    """Like `_find_change`, for a `verdict` that cannot end the alert. `baseline` may have no effect.

    "rebased" means that the two have different pushes, and later verdicts are compared with `verdict`.
    """
    if verdict.is_provisional or verdict.version == baseline.version:
        return None
    is_clear_harm = harm is not None and is_above_min_effect(find_receiver(topology, verdict), harm)
    if not baseline.effects:
        if verdict.has_larger_push(baseline):
            return "rebased"
        return "grown" if is_clear_harm else None
    change = _find_change(topology, baseline, verdict, harm, is_converted=False)
    if change == "resolved":
        return "shrunk"
    if change is None and not _is_covered(topology, baseline, verdict):
        return "rebased"
    return None if change == "grown" and not is_clear_harm else change


def _find_change(
    topology: Topology, reference: Verdict, verdict: Verdict, harm: Effect | None, is_converted: bool
) -> str | None:
    """Compare `harm`, which is the largest of `verdict` on its channel, with the effect of `reference`.

    If `is_converted`, the two have different units.
    """
    if harm and is_converted:
        return "converted"
    if verdict.is_provisional:
        return None
    if harm and reference.is_provisional:
        return "refined"
    is_covered = _is_covered(topology, reference, verdict)
    if not harm and verdict.effects and is_covered:
        return "resolved"  # `effects` has every effect of at least `min_effect`.
    if is_converted:  # A clearance rules out every effect of at least `min_effect`.
        return "resolved" if is_covered else None
    # A larger amplitude explains any growth, so later verdicts need a reference of that amplitude.
    default = "rebased" if harm and verdict.has_larger_push(reference) else None
    return next((x.kind for x in list_effect_changes(topology, reference, verdict) if x.before), default)


def _is_covered(topology: Topology, reference: Verdict, verdict: Verdict) -> bool:
    return is_push_covered(topology, reference.effects[0], reference, verdict)


def _build_identity(
    topology: Topology, kind: AlertKind, pair: Verdict | ChannelHarm, channel: str, moment: str
) -> AlertIdentity:
    sender, receiver = topology.loops[pair.sender], topology.loops[pair.receiver]
    return AlertIdentity(kind, sender.id, receiver.id, sender.owner, receiver.owner, channel, moment)
