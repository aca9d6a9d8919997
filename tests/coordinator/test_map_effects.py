"""Ranking, filters, matrices and changes for pairs with several effects."""

import pytest
from msgspec.structs import replace

from tests.coordinator.map_harness import FLEET, archive_map, list_names, open_nodes, replace_fleet, save_row
from tests.coordinator.sweep_harness import build_fleet, build_loop
from tests.coordinator.sweep_records import build_verdict
from vantra.coordinator.maps.change_rules import is_resolved, list_effect_changes
from vantra.coordinator.maps.changes import select_previous_sweep
from vantra.coordinator.maps.index import MAX_UPDATED_ROWS
from vantra.coordinator.maps.views import list_covered_hours
from vantra.fleet.model import Channel
from vantra.fleet.topology import Topology
from vantra.protocol.sweeps import Sweep, SweepState
from vantra.protocol.verdicts import ChannelBound, Effect, PairEstimate, UndecidedReason
from vantra.protocol.views import CouplingFilter, PairStatus
from vantra.store.interface import Compare

CHANNELS = (Channel("draw", ("feed",), "minimize"), Channel("flow", ("water",), "maximize"))
MIXED_FLEET = build_fleet(
    [replace(build_loop(x, channels=CHANNELS), resources=("feed", "water")) for x in "abc"]
)


@pytest.fixture
async def node():
    async with open_nodes() as nodes:
        yield nodes[0]


def build_effect(size, channel="draw", probe_index=0, **fields):
    return Effect(channel, probe_index, size, 0.1, 100.0, **fields)


def build_coupling(*effects, sender="a", **fields):
    return build_verdict(sender, "b", effects[0].effect, effects=effects, **fields)


def build_clearance(bound, channel="draw", **fields):
    return build_verdict("a", "b", 0.0, bounds=(ChannelBound(channel, bound, 30.0),), **fields)


async def test_rank_filters_and_matrices_use_all_effects(node):
    await replace_fleet(node, MIXED_FLEET)
    mixed = build_coupling(build_effect(-9.0), build_effect(-2.0, "flow"))
    await save_row(
        node,
        "b",
        mixed,
        build_coupling(build_effect(1.0), build_effect(5.0, "flow", moment="variance"), sender="c"),
    )
    for selection, expected_names in [
        (CouplingFilter(), ["ab", "cb"]),
        (CouplingFilter(harmful=True), ["cb", "ab"]),
        (CouplingFilter(harmful=False), []),
        (CouplingFilter(resource="water"), ["cb", "ab"]),
        (CouplingFilter(harmful=True, resource="feed"), ["cb"]),
    ]:
        assert list_names((await node.maps.list_couplings(selection)).items) == expected_names
    assert [(await node.maps.get_resource_matrix(x)).rows[1] for x in ("feed", "water")] == ["C-H", "H-H"]


@pytest.mark.parametrize(
    ("new", "expected_kinds"),
    [
        (build_coupling(build_effect(-5.0, probe_index=1), build_effect(5.2)), []),
        (build_coupling(build_effect(-5.0, probe_index=1), build_effect(10.0)), ["grown"]),
        (build_coupling(build_effect(10.0, probe_index=1)), ["grown"]),
        (build_coupling(build_effect(2.5)), ["shrunk"]),
        (build_coupling(build_effect(2.5), amplitude=0.5), []),
        (build_coupling(build_effect(10.0), amplitude=0.5), ["grown"]),
        (build_coupling(build_effect(-5.0)), ["new"]),
        (build_coupling(build_effect(5.0), build_effect(-3.0, "flow")), ["new"]),
        (build_coupling(build_effect(5.0), build_effect(-3.0, "flow", min_effect=2.9)), []),
        (build_coupling(build_effect(5.0), build_effect(-3.0, "flow", min_effect=2.0)), ["new"]),
        (build_coupling(build_effect(3.0, "flow"), bounds=(ChannelBound("draw", 2.0, 0.0),)), ["resolved"]),
    ],
)
def test_effects_are_compared_across_probes(new, expected_kinds):
    changes = list_effect_changes(Topology(MIXED_FLEET), build_verdict("a", "b", 5.0), new)
    assert [change.kind for change in changes] == expected_kinds


@pytest.mark.parametrize(
    ("effects", "clearance", "expected"),
    [
        ([build_effect(5.0)], build_clearance(2.0), True),
        ([build_effect(5.0)], build_clearance(6.0), False),
        ([build_effect(5.0)], build_clearance(2.0, is_provisional=True), False),
        ([build_effect(5.0)], build_clearance(2.0, "flow"), False),
        ([build_effect(5.0), build_effect(-5.0, "flow")], build_clearance(2.0), False),
        ([build_effect(5.0, lag_seconds=600.0)], build_clearance(2.0), False),
        ([build_effect(5.0, moment="variance")], build_clearance(2.0), False),
        ([build_effect(5.0), build_effect(5.0, moment="variance")], build_clearance(2.0), False),
        ([build_effect(11.0, moment="variance")], build_clearance(2.0), True),
    ],
)
def test_coupling_is_resolved_only_by_a_bound_below_it(effects, clearance, expected):
    assert is_resolved(Topology(MIXED_FLEET), build_coupling(*effects), clearance) is expected


@pytest.mark.parametrize(("release_seconds", "expected"), [(900.0, True), (300.0, False)])
def test_late_release_is_resolved_only_by_a_clearance_that_tested_it(release_seconds, expected):
    coupling = build_coupling(build_effect(50.0, lag_seconds=600.0))
    clearance = build_verdict("a", "b", 0.0, bounds=(ChannelBound("draw", 2.0, 30.0, release_seconds),))
    assert is_resolved(Topology(MIXED_FLEET), coupling, clearance) is expected


@pytest.mark.parametrize(("bound", "expected_kind"), [(2.0, "resolved"), (6.0, "unconfirmed")])
async def test_archives_keep_the_bound_of_a_formerly_coupled_pair(node, bound, expected_kind):
    await save_row(node, "b", build_verdict("a", "b", 5.0))
    await archive_map(node, 1)
    await save_row(node, "b", build_clearance(bound, version=2))
    for sweep_id in (2, 3):
        await archive_map(node, sweep_id)
    for sweep_id in (None, 2, 3):
        page = await node.maps.list_changes(1, sweep_id=sweep_id)
        assert (page.kind_counts, page.total_count) == ({expected_kind: 1}, int(expected_kind == "resolved"))
    assert (await node.maps.list_changes(sweep_id=3)).since == 2
    assert (await node.maps.get_pair("A", "B", sweep_id=3)).verdict.bounds[0].ruled_out_effect == bound


async def test_archives_drop_a_bound_once_no_retained_map_has_the_coupling(node, monkeypatch):
    monkeypatch.setattr("vantra.store.history.RETAINED_FULL_SWEEPS", 2)
    await save_row(node, "b", build_verdict("a", "b", 5.0))
    verdicts = []
    for sweep_id in range(1, 7):
        if sweep_id == 3:
            await save_row(node, "b", build_clearance(2.0, version=2))
        await archive_map(node, sweep_id)
        await node.history.delete_expired_sweeps(Compare("absent", 0))
        verdicts.append((await node.maps.get_pair("a", "b", sweep_id=sweep_id)).verdict)
    assert [verdict and verdict.coupled for verdict in verdicts] == [True, True, False, False, None, None]


@pytest.mark.parametrize(
    ("kinds", "expected_id"),
    [
        ("full full", 1),
        ("full retest retest", 1),
        ("full full retest", 1),
        ("retest retest", 1),
        ("full full full", 2),
    ],
)
def test_changes_are_since_the_previous_full_sweep_by_default(kinds, expected_id):
    sweeps = [
        Sweep(index, kind, SweepState.COMPLETED, 0.0, "", 1) for index, kind in enumerate(kinds.split(), 1)
    ]
    assert select_previous_sweep(sweeps, None) == expected_id


async def test_withdrawn_clearance_leaves_its_pair_undecided_and_unresolved(node):
    await save_row(node, "b", build_verdict("a", "b", 5.0))
    await archive_map(node, 1)
    withdrawn = build_clearance(2.0, version=2, is_provisional=True)
    await save_row(node, "b", withdrawn, undecided={"a": UndecidedReason.DEADLINE})
    await archive_map(node, 2)
    for sweep_id in (None, 2):
        assert (await node.maps.get_pair("a", "b", sweep_id=sweep_id)).status is PairStatus.UNDECIDED
        assert (await node.maps.list_changes(1, sweep_id=sweep_id)).kind_counts == {"unconfirmed": 1}


async def test_coverage_counts_an_undecided_pair_despite_its_older_verdict(node):
    await save_row(
        node, "b", build_clearance(2.0), build_verdict("c", "b"), undecided={"a": UndecidedReason.DEADLINE}
    )
    await save_row(node, "c", build_verdict("a", "c"), open_senders=["a"])
    coverage = await node.maps.get_coverage()
    assert (coverage.pair_count, coverage.coupled_count, coverage.uncoupled_count) == (9, 1, 0)
    assert (coverage.open_count, coverage.not_measured_count) == (1, 6)
    assert coverage.undecided_reasons == {UndecidedReason.DEADLINE: 1}
    assert (await node.maps.get_coverage(loop="a")).pair_count == 5
    for loop_id, expected_count in {"a": 1, "c": 0}.items():
        page = await node.maps.list_pairs(status=PairStatus.UNDECIDED, loop=loop_id)
        assert len(page.items) == page.total_count == expected_count


async def test_count_of_a_large_map_equals_its_archive_and_follows_the_fleet(node, monkeypatch):
    monkeypatch.setattr("vantra.coordinator.maps.pairs.MAX_UNCACHED_READS", 0)
    await save_row(node, "b", build_clearance(2.0), undecided={"c": UndecidedReason.DEADLINE})
    await archive_map(node, 1)
    live, archived = [replace(await node.maps.get_coverage(sweep_id=x), revision=0) for x in (None, 1)]
    assert live == archived
    assert (live.uncoupled_count, live.undecided_count, live.not_measured_count) == (1, 1, 7)
    await replace_fleet(node, replace(FLEET, loops=(*FLEET.loops, build_loop("d"))))
    assert (await node.maps.get_coverage()).not_measured_count == 14


async def test_ids_that_differ_only_in_case_need_the_exact_case(node):
    await replace_fleet(node, replace(FLEET, loops=(build_loop("Pump"), build_loop("pump"))))
    assert (await node.maps.get_loop_pairs("Pump")).loop.id == "Pump"
    with pytest.raises(ValueError, match="matches Pump, pump"):
        await node.maps.get_loop_pairs("PUMP")


async def test_ranking_that_is_far_behind_is_rebuilt(node):
    assert (await node.maps.list_couplings()).items == []
    for version in range(1, 2 * MAX_UPDATED_ROWS):
        await save_row(node, "b", build_verdict("a", "b", float(version), version=version))
    assert [item.version for item in (await node.maps.list_couplings()).items] == [version]


@pytest.mark.parametrize(("size", "expected"), [(2.1, True), (3.0, False)])
async def test_new_coupling_near_min_effect_is_marked_as_marginal(node, size, expected):
    await save_row(node, "b", build_clearance(2.0))
    await archive_map(node, 1)
    await save_row(node, "b", build_coupling(build_effect(size, min_effect=2.0), version=2))
    await archive_map(node, 2)
    [change] = (await node.maps.list_changes(1)).items
    assert (change.kind, change.is_marginal) == ("new", expected)


@pytest.mark.parametrize(
    ("spans", "expected"),
    [
        ([], []),
        ([(3600, 7200)], [(1, 2)]),
        ([(3500, 3700), (86400 + 7300, 86400 + 7400), (36000, 36000)], [(0, 3), (10, 11)]),
        ([(86000, 87000)], [(0, 1), (23, 24)]),
    ],
)
def test_covered_hours_are_those_of_the_day(spans, expected):
    assert list_covered_hours(spans) == expected


@pytest.mark.parametrize("limit", [1, 100])
async def test_suspects_are_listed_across_short_pages(node, monkeypatch, limit):
    monkeypatch.setattr("vantra.coordinator.maps.suspects.STATES_PER_READ", 1)
    monkeypatch.setattr("vantra.coordinator.maps.suspects.MAX_STATE_COUNT", 1)
    await replace_fleet(node, MIXED_FLEET)
    suspect = PairEstimate("draw", 0, 9.0, 1.0, 12.0, 100.0, is_suspect=True)
    quiet, flow = replace(suspect, is_suspect=False), replace(suspect, channel="flow")
    await save_row(node, "a", open_senders=["b"], estimates={"b": quiet, "c": suspect})
    await save_row(node, "b", open_senders=["a", "c"], estimates={"a": suspect, "c": flow})
    await save_row(node, "c", undecided={"a": UndecidedReason.DEADLINE}, estimates={"a": suspect})

    async def list_all_names(**selection):
        page = await node.maps.list_suspects(limit=limit, **selection)
        names = list_names(page.items)
        while page.next_cursor:
            page = await node.maps.list_suspects(limit=limit, cursor=page.next_cursor, **selection)
            names += list_names(page.items)
        return names

    assert await list_all_names() == ["ab", "cb", "ac"]
    assert await list_all_names(resource="water") == ["cb"]
    assert await list_all_names(loop="a") == ["ab", "ac"]
    estimate = (await node.maps.get_pair("a", "c")).estimate
    assert (estimate.effect, estimate.harmful, estimate.reason) == (9.0, True, UndecidedReason.DEADLINE)
