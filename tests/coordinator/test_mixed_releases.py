"""In format 1, a node of an earlier release reads and saves the receivers of an upgraded one (O11, P4)."""

import asyncio
import zlib
from typing import Any

import msgspec
import numpy as np
import pytest
from msgspec.structs import replace

from tests.coordinator.map_harness import open_nodes, save_row
from tests.coordinator.sweep_harness import SweepHarness, build_loop
from tests.coordinator.sweep_records import build_verdict
from vantra.coordinator.maps.snapshots import MapSnapshots
from vantra.coordinator.membership.election import Election, Heartbeat
from vantra.coordinator.tasks import run_inline
from vantra.detection.evidence import TEST_DTYPE, decode_evidence
from vantra.detection.receiver import open_pairs
from vantra.fleet.model import Parameter
from vantra.store.chunks import resolve_chunked, save_chunked
from vantra.store.codec import Codec
from vantra.store.interface import Put
from vantra.store.receivers import COUPLING_HEAD_KEY

RAW_CODEC = Codec(Any)
EARLIER_FIELD_COUNT = 23  # Of a `Verdict` of e847266.


async def load_record(store, key):
    entry = await store.get(key)
    return RAW_CODEC.decode(await resolve_chunked(store, key, entry.value, entry.revision))


async def save_on_earlier_node(store, receiver, *new_verdicts):
    """Decode and encode the receiver without the later fields, and replace or add `new_verdicts`."""
    record = await load_record(store, f"receiver/{receiver}")
    verdicts = {
        x[0]: x[:EARLIER_FIELD_COUNT] for x in (*record["verdicts"], *msgspec.to_builtins(new_verdicts))
    }
    del record[""]  # The checksum is a later field too.
    record["verdicts"] = list(verdicts.values())
    await save_chunked(store, f"receiver/{receiver}", RAW_CODEC.encode(record))
    couplings = zlib.compress(RAW_CODEC.encode([x for x in verdicts.values() if x[2]]))
    await store.commit([], [Put(f"coupling/{receiver}", couplings), Put(COUPLING_HEAD_KEY, b"")])


async def test_version_keeps_its_fields_when_an_earlier_node_saves_the_receiver():
    fields = {"is_provisional": True, "evidence_spans": ((1, 2),), "revised_at": 3.0}
    kept, replaced = build_verdict("a", "m", **fields), build_verdict("b", "m", **fields)
    withdrawn, newer = build_verdict("c", "m", 0.0, **fields), build_verdict("b", "m", version=2)
    async with open_nodes() as nodes:
        await save_row(nodes[0], "m", kept, replaced, withdrawn)
        await save_on_earlier_node(nodes[0].store, "m", newer)
        stored = await nodes[1].receivers.load_receiver("m")
        assert stored.state.verdicts == (kept, newer, withdrawn)
        for node in nodes:
            snapshot = await node.snapshots.open_couplings(None)
            assert snapshot.view_couplings().get_row("m") == {"a": kept, "b": newer}
        async with asyncio.TaskGroup() as group:  # A node that starts later.
            snapshots = MapSnapshots(nodes[0].store, nodes[0].fleets, run_inline)
            tasks = [group.create_task(job()) for job in (snapshots.run, snapshots.heads.run)]
            assert (await snapshots.open_couplings(None)).view_couplings().get_row("m")["a"] == kept
            for task in tasks:
                task.cancel()


@pytest.mark.parametrize("is_down", [False, True])
def test_sweep_has_only_the_probes_of_an_earlier_release_until_its_last_node_is_upgraded(
    monkeypatch, is_down
):
    """7e6012e knows 8 of these 24 probes, and its planner fails from index 16."""
    parameters = {name: Parameter(0.0, 1.0, 2.0) for name in ("cap", *"tuvwxyz")}
    harness = SweepHarness([build_loop("a", parameters=parameters), build_loop("b")], node_count=3, gain=0.0)
    build_heartbeat, codec, earlier_nodes = Election.build_heartbeat, Codec(Heartbeat), {harness.nodes[2].id}

    def build_earlier_heartbeat(election):
        put = build_heartbeat(election)
        heartbeat = codec.decode(put.value)
        is_upgraded = heartbeat.node_name not in earlier_nodes
        return Put(put.key, codec.encode(replace(heartbeat, has_extended_format=is_upgraded)))

    async def count_probes():
        sweep = await harness.start_sweep()
        while (
            not (state := (await harness.call_service("receivers.load_receiver", "b")).state)
            or not state.open_senders
        ):
            await asyncio.sleep(1)
        probes = np.frombuffer(decode_evidence(state).channels[0].tests, TEST_DTYPE)["probe"]
        await harness.finish_sweep(sweep)
        return probes.max() + 1, (await harness.read_verdicts())["ab"].probe_count

    @harness.run_script
    async def run_test():
        monkeypatch.setattr(Election, "build_heartbeat", build_earlier_heartbeat)
        await asyncio.sleep(600)
        if is_down:
            await harness.start_fault("crash", "coordinator", harness.nodes[2].id)
            await asyncio.sleep(600)
        assert await count_probes() == (8, 8)
        earlier_nodes.clear()
        if is_down:
            await harness.end_fault("crash", "coordinator", harness.nodes[2].id)
        await asyncio.sleep(600)
        assert await count_probes() == (24, 24)


async def test_budgets_of_format_1_have_the_layout_of_the_first_release():
    async with open_nodes() as nodes:
        state = open_pairs(nodes[0].fleets.topology, "b", None, 1)
        receivers, evidence = nodes[0].receivers, decode_evidence(state)
        await receivers.save_receiver(await receivers.load_receiver("b"), state, None)
        record = await load_record(nodes[0].store, "receiver/b")
        pairs = [[pair.sender, pair.false_alarm_budget, pair.amplitude] for pair in evidence.pairs]
        assert msgspec.msgpack.decode(record["evidence"]) == [[], pairs, b"", evidence.false_alarm_pool]
        recovered = decode_evidence((await receivers.load_receiver("b")).state)  # Without its bundle.
        assert replace(recovered, channels=[]) == replace(evidence, channels=[])
        assert len(recovered.channels) == len(evidence.channels)
