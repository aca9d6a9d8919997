"""Saves scripted verdicts through the store's repositories, so that tests know what a page must show."""

import random

from msgspec.structs import replace

from tests.api.harness import wait_until
from vantra.detection.receiver import open_pairs, summarize_demand
from vantra.fleet.model import Channel, Fleet, Loop, Parameter, Resource
from vantra.protocol.records import VoidReason
from vantra.protocol.sweeps import Sweep, SweepProgress, SweepState
from vantra.protocol.verdicts import EvidenceTrace, Verdict
from vantra.store.history import HistoryRecord, build_history_put
from vantra.store.sweeps import SweepControl

PROGRESS = SweepProgress(
    pair_count=12,
    coupled_count=3,
    uncoupled_count=8,
    undecided_count=1,
    held_loop_hours=1234.5,
    voids={VoidReason.LEASE_EXPIRED: 7},
)


def build_loop(loop_id, resource="chw-0", owner="", channel="temp", unit="°C", parameter="setpoint"):
    channels = (Channel(channel, goal="minimize", unit=unit),)
    return Loop(loop_id, (resource,), channels, {parameter: Parameter(16, 18, 22)}, owner=owner)


def build_verdict(sender, receiver, effect, sweep_id=1, **fields):
    """An `effect` of 0 gives an uncoupled verdict."""
    verdict = Verdict(
        sender=sender,
        receiver=receiver,
        coupled=effect != 0,
        channel="temp",
        probe_index=0,
        rise=0.9 * effect,
        fall=-0.8 * effect,
        threshold=0.2,
        effect=effect,
        effect_error=0.05,
        ruled_out_effect=0 if effect else 0.25,
        baseline=20,
        amplitude=1,
        p_value=0.0001 if effect else None,
        tokens=(4700 + sweep_id,),
        version=sweep_id,
        sweep_id=sweep_id,
        decided_at=0,
    )
    return replace(verdict, **fields)


def build_trace(verdict):
    """Return 60 readings, of which one is missing, and 3 push windows."""
    rng, windows = random.Random(0), [(100, 200), (350, 450), (700, 800)]
    times = [15.0 * index for index in range(60)]
    levels = [verdict.baseline + verdict.effect * any(a < time < b for a, b in windows) for time in times]
    readings = [rng.gauss(level, 0.1) for level in levels]
    readings[20] = float("nan")
    return EvidenceTrace(
        verdict.sender, verdict.receiver, verdict.channel, verdict.token, times, readings, windows
    )


async def apply_loops(server, loops):
    resource_ids = sorted({resource for loop in loops for resource in loop.resources})
    await server.operator.put("/v1/fleet", Fleet(tuple(map(Resource, resource_ids)), tuple(loops)))

    async def is_reconciled():
        head, _ = await server.coordinator.fleets.repository.load_head()
        return 0 < head.version == head.reconciled_version

    await wait_until(is_reconciled)


async def save_sweep(
    server, sweep_id, verdicts, undecided=None, age_seconds=0, kind="full", traces=None, **state_fields
):
    """`undecided` has reasons by receiver and sender."""
    node = server.coordinator
    fleet, end_time = await node.fleets.load_current(), node.service_clock.get_time() - age_seconds
    verdicts_by_receiver = {receiver: [] for receiver in undecided or ()}
    for verdict in verdicts:
        verdicts_by_receiver.setdefault(verdict.receiver, []).append(replace(verdict, decided_at=end_time))
    for receiver, row in verdicts_by_receiver.items():
        stored = await node.receivers.load_receiver(receiver)
        state = open_pairs(fleet.topology, receiver, stored.state, sweep_id, ())
        state = replace(
            state, verdicts=tuple(row), undecided=(undecided or {}).get(receiver, {}), **state_fields
        )
        row_traces = traces or [build_trace(verdict) for verdict in row if verdict.coupled]
        assert await node.receivers.save_receiver(
            stored, state, summarize_demand(fleet.topology, state), row_traces
        )
    archive = await node.snapshots.encode_archive()
    await node.history.save_archive(sweep_id, archive, [])
    sweep = Sweep(sweep_id, kind, SweepState.COMPLETED, end_time - 36_000, "schedule", fleet.version)
    sweep = replace(sweep, finished_at=end_time, progress=PROGRESS)
    history_put = build_history_put(HistoryRecord(sweep, sum(map(len, archive)), len(archive)))
    await node.sweeps.repository.save_control(SweepControl(sweep), [], None, [history_put])
