"""Pins the stored format, including the detector's evidence and demands inside the records.

Each release has a fixture, which never changes: a completed sweep and a paused one as a snapshot and as a
backup, the map that the release read from them, and its record layouts. Fields with defaults and enum members
may be appended; any other change needs a step in `vantra.store.migrations`.
`python -m tests.store.test_stored_format RELEASE` writes the fixture of the current commit.
"""

import asyncio
import importlib
import pkgutil
import re
import sys
from pathlib import Path

import msgspec
import pytest

import vantra
from tests.coordinator.sweep_harness import SweepHarness
from vantra.cluster.backup import load_backup, write_backup
from vantra.detection.evidence import EXPLORER_DTYPE, LOOK_DTYPE, PULSE_DTYPE, TEST_DTYPE, Evidence
from vantra.experiment import demand
from vantra.simulation.virtual.snapshot import StoreSnapshot, load_snapshot, save_snapshot
from vantra.store.codec import Codec
from vantra.store.memory import MemoryStore
from verification.campaign.upgrade import find_differences

# By release, the settings of its fleet. The last was written as during a rolling upgrade from format 1.
RELEASES = {"f012e28": {}} | {
    name: {"max_hold_seconds": 600} for name in ("e847266", "7e6012e", "3c45936b", "3c45936b_format_1")
}
# The migration discards these.
FIRST_DETECTOR_PATTERN = re.compile(
    r"\[|(Attempt|ChannelModel|Evidence|NoiseModel|PairEvidence|QuantizerCounts) ="
)
# It converts the record of a state, and deletes format 1's lists of readings. No old heartbeat is renewed.
CONVERTED_PATTERN = re.compile(r"_StateRecord|VarTuple\[Bytes|List\[List\[Bytes|Heartbeat =")


def describe_type(node, definitions):
    """Return the name of a msgspec type, and add its structs and enums to `definitions`.

    Each gets the layouts that it can read, ending with its own: trailing defaults and members are optional.
    """
    if isinstance(node, msgspec.inspect.StructType):
        fields = [f"{x.encode_name}: {describe_type(x.type, definitions)}" for x in node.fields]
        definitions[node.cls] = [
            f"{node.cls.__name__} = {'array' if node.array_like else 'map'}({', '.join(fields[:count])})"
            for count in range(len(fields) + 1)
            if not any(field.required for field in node.fields[count:])
        ]
    elif isinstance(node, msgspec.inspect.EnumType):
        members = list(node.cls)
        definitions[node.cls] = [
            f"{node.cls.__name__} = enum({', '.join(members[:count])})" for count in range(len(members) + 1)
        ]
    elif isinstance(node, tuple):
        return ", ".join(describe_type(item, definitions) for item in node if item is not None)
    elif isinstance(node, msgspec.inspect.Type):
        arguments = describe_type(msgspec.structs.astuple(node), definitions)
        return type(node).__name__.removesuffix("Type") + (f"[{arguments}]" if arguments else "")
    else:
        return repr(node)
    return node.cls.__name__


def describe_layout():
    record_types = [Evidence, demand.DemandPayload]
    for package in ("api", "coordinator", "store"):
        directory = Path(vantra.__file__).with_name(package)
        for module in pkgutil.walk_packages([str(directory)], f"vantra.{package}."):
            values = vars(importlib.import_module(module.name)).values()
            record_types += (value.record_type for value in values if isinstance(value, Codec))
    dtypes = TEST_DTYPE, LOOK_DTYPE, PULSE_DTYPE, EXPLORER_DTYPE
    dtypes += demand.REQUEST_DTYPE, demand.CHANNEL_DTYPE, demand.NEIGHBOR_DTYPE
    # A table that was stored without the columns from `rule_id` on gets them when it is read.
    definitions = {x: [str(x.descr[: [*x.names, "rule_id"].index("rule_id")]), str(x.descr)] for x in dtypes}
    for record_type in record_types:
        name = describe_type(msgspec.inspect.type_info(record_type), definitions)
        definitions[name] = [name]
    return definitions


def get_fixture_directory(release):
    return Path(__file__).with_name(release)


async def read_map(harness):
    pairs = await harness.read_pairs()
    views = {
        "verdicts": await harness.read_verdicts(),
        "pairs": {x: await harness.call_service("maps.get_pair", *x) for x in pairs},
        "archive": {x: await harness.call_service("maps.get_pair", *x, sweep_id=1) for x in pairs},
        "sweep": await harness.call_service("sweeps.get_sweep", 1),
    }
    return msgspec.json.encode(views)


async def restore_backup(path, unix_time):
    store = MemoryStore()
    await load_backup(store, path, unix_time)
    return StoreSnapshot((await store.get_range("")).entries, store.revision, unix_time)


@pytest.mark.parametrize("release", ["f012e28", "e847266", "7e6012e", "3c45936b"])
def test_record_layouts_only_extend_those_of_each_release(release):
    released = (get_fixture_directory(release) / "layout.txt").read_text().splitlines()
    if release == "f012e28":
        released = [line for line in released if not FIRST_DETECTOR_PATTERN.match(line)]
    readable = {line for lines in describe_layout().values() for line in lines}
    assert {line for line in released if not CONVERTED_PATTERN.match(line)} <= readable


@pytest.mark.parametrize("is_backup", [False, True], ids=["store", "backup"])
@pytest.mark.parametrize("release", RELEASES)
def test_saved_map_opens_whole_and_a_saved_sweep_resumes(release, is_backup):
    directory = get_fixture_directory(release)
    snapshot = load_snapshot(directory)
    if is_backup:
        snapshot = asyncio.run(restore_backup(directory / "store.backup", snapshot.unix_time + 3600))
    harness = SweepHarness(previous=snapshot, node_count=3, **RELEASES[release])

    @harness.run_script
    async def run_test():
        expected, actual = map(
            msgspec.json.decode, ((directory / "map.json").read_bytes(), await read_map(harness))
        )
        assert list(find_differences(expected, actual, release)) == []
        # After a restore, agents on new machines cannot prove that their predecessors are at neutral.
        for alert in harness.nodes[0].coordinator.quarantines.list_alerts():
            await harness.call_service("quarantines.release_quarantine", alert.loop, "test", "new machine")
        if is_backup:
            await harness.call_service("restores.confirm_restore", 1, "test", "the fleet is unchanged")
        sweep = await harness.finish_sweep(await harness.call_service("sweeps.resume_sweep"))
        await harness.assert_complete_map()
        assert {verdict.sweep_id for verdict in (await harness.read_verdicts()).values()} == {sweep.id} == {2}


def write_fixture(directory):
    harness = SweepHarness(max_hold_seconds=600)
    directory.mkdir()
    layouts = sorted({lines[-1] for lines in describe_layout().values()})
    (directory / "layout.txt").write_text("\n".join(layouts) + "\n")

    @harness.run_script
    async def save_paused_sweep():
        await harness.finish_sweep()
        await harness.start_sweep()
        while not (await harness.call_service("receivers.load_receiver", "b")).state.hold_evidence:
            await asyncio.sleep(30)
        await harness.call_service("sweeps.pause_sweep")
        await asyncio.sleep(600)
        save_snapshot(await harness.take_snapshot(), directory)
        await write_backup(harness.store.data, directory / "store.backup")
        (directory / "map.json").write_bytes(await read_map(harness) + b"\n")


if __name__ == "__main__":
    write_fixture(get_fixture_directory(sys.argv[1]))
