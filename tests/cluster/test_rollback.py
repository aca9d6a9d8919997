"""The last upgraded node leaves a running sweep in a state that f012e28 can finish (O11, O12).

That release plans only the receivers that a retest makes it save again. It measures their lags only from
their own pushes, and otherwise assumes a bound at which the pairs take many times as long.
"""

from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from tests.cluster.harness import create_node_cluster, wait_until
from tests.coordinator.sweep_harness import build_fleet, build_loop
from tests.coordinator.sweep_records import build_verdict
from vantra.cluster.rollback import prepare_rollback
from vantra.coordinator.membership.election import NODE_PREFIX, Heartbeat
from vantra.detection.receiver import open_pairs, summarize_demand
from vantra.fleet.topology import Topology
from vantra.protocol.sweeps import Sweep, SweepState
from vantra.protocol.verdicts import UndecidedReason
from vantra.store.codec import Codec
from vantra.store.format import FIRST_FORMAT_VALUE, FORMAT_KEY, FORMAT_VALUE
from vantra.store.interface import Put
from vantra.store.memory import MemoryStore
from vantra.store.receivers import ReceiverRepository
from vantra.store.sweeps import SweepControl, SweepRepository

# The resources form a chain, so the pairs are ab, bc and cd in both directions.
RESOURCES = {"a": ("x",), "b": ("x", "y"), "c": ("y", "z"), "d": ("z",)}


async def save_sweep(
    store, open_names, earlier_receivers="", other_versions=(1, 1), kind="full", undecided_names=()
):
    """All other pairs than those named are cleared. An earlier release saved `earlier_receivers` last."""
    topology = Topology(build_fleet([replace(build_loop(x), resources=y) for x, y in RESOURCES.items()]))
    receivers = ReceiverRepository(store)
    for name in RESOURCES:
        state = open_pairs(topology, name, None, 1)
        cleared = [x for x in state.open_senders if x + name not in (*open_names, *undecided_names)]
        state = replace(
            state,
            verdicts=tuple(build_verdict(x, name, 0.0) for x in cleared),
            open_senders=tuple(x for x in state.open_senders if x + name in open_names),
            undecided={
                x: UndecidedReason.DEADLINE for x in state.open_senders if x + name in undecided_names
            },
        )
        stored = await receivers.load_receiver(name)
        await receivers.save_receiver(stored, state, summarize_demand(topology, state))
    for name in earlier_receivers:
        await store.commit([], [Put(f"demand/{name}", b"saved by an earlier release")])
    await SweepRepository(store).save_control(
        SweepControl(Sweep(1, kind, SweepState.RUNNING, 0.0, "", 1)), []
    )
    for index, version in enumerate((2, *other_versions)):
        heartbeat = Heartbeat(1, 0.0, 0.0, node_name=f"node-{index}", format_version=version)
        await store.commit([], [Put(f"{NODE_PREFIX}{index}", Codec(Heartbeat).encode(heartbeat))])


async def load_retested_pairs(store):
    scope = (await SweepRepository(store).load_control())[0].pending_scope
    return sorted(map("".join, scope.pairs if scope else ()))


async def run_rollback(*arguments, stored_format=FIRST_FORMAT_VALUE, **options):
    store = MemoryStore()
    await save_sweep(store, *arguments, **options)
    await store.commit([], [Put(FORMAT_KEY, stored_format)])
    await prepare_rollback(SimpleNamespace(name="node-0", open_store=lambda: store))
    return await load_retested_pairs(store)


@pytest.mark.parametrize(
    ("stored_format", "other_versions", "expected"),
    [
        (FIRST_FORMAT_VALUE, (1, 1), ["ab"]),
        (FIRST_FORMAT_VALUE, (1, 2), []),
        (FIRST_FORMAT_VALUE, (), []),
        (FORMAT_VALUE, (1, 1), []),
    ],
)
async def test_last_upgraded_node_requests_a_retest_of_the_receivers_that_it_saved(
    stored_format, other_versions, expected
):
    options = {"stored_format": stored_format, "other_versions": other_versions}
    assert await run_rollback(["ab", "cb", "bc"], "c", **options) == expected


@pytest.mark.parametrize(
    ("open_names", "earlier_receivers", "kind", "expected"),
    [
        (["ab"], "", "full", ["ab", "ba"]),  # Loop a pushes anyway.
        (["cb"], "", "full", ["bc", "cb"]),
        (["ab", "ba"], "", "full", ["ab", "ba"]),
        (["cb"], "a", "full", ["ba", "cb"]),  # Loop a has kept its lag.
        (["ab"], "", "retest", ["ab"]),
        ([], "", "full", []),
    ],
)
async def test_each_retested_receiver_also_pushes(open_names, earlier_receivers, kind, expected):
    assert await run_rollback(open_names, earlier_receivers, kind=kind) == expected


async def test_receiver_of_an_added_pair_pushes_too():
    assert await run_rollback(["ab"], undecided_names=["ba"]) == ["ab", "bc", "cb"]


async def test_node_requests_the_retest_when_it_stops(tmp_path):
    async with create_node_cluster(tmp_path) as cluster:
        for index in range(3):
            cluster.start_member(index)
        await wait_until(lambda: cluster.store.commit([], [Put(FORMAT_KEY, FIRST_FORMAT_VALUE)]))
        await save_sweep(cluster.store, ["ab"])
        await cluster.kill_nodes(0)
        cluster.start_nodes(0)
        await cluster.wait_for_message(0, "starting 0 workers")
        await cluster.processes[0].stop()
        assert await wait_until(lambda: load_retested_pairs(cluster.store)) == ["ab", "ba"]
