"""Pins the stored format, including the detector's evidence and demands inside the records.

A released fixture never changes. Fields with defaults and enum members may be appended; any other change
needs a new `FORMAT_VERSION` and a reader for the old one.
`python -m tests.store.test_stored_format` writes the fixture of the current version.
"""

import asyncio
import importlib
import pkgutil
import re
from pathlib import Path

import msgspec

import vantra
from tests.coordinator.sweep_harness import DAY, SweepHarness
from vantra.detection.evidence import EXPLORER_DTYPE, LOOK_DTYPE, PULSE_DTYPE, TEST_DTYPE, Evidence
from vantra.experiment import demand
from vantra.protocol.views import PairStatus
from vantra.simulation.virtual.snapshot import load_snapshot, save_snapshot
from vantra.store.codec import FORMAT_VERSION, Codec

FIXTURE_DIRECTORY = Path(__file__).with_name(f"format_{FORMAT_VERSION}")
# The detector's own records in format 1. They are converted when they are read, as the last test shows.
CONVERTED_PATTERN = re.compile(
    r"\[|(Attempt|ChannelModel|Evidence|NoiseModel|PairEvidence|QuantizerCounts) ="
)
EVIDENCE_LAYOUT_PATH = Path(__file__).with_name("evidence_layout_2.txt")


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
    definitions = {dtype: [str(dtype.descr)] for dtype in dtypes}
    for record_type in record_types:
        name = describe_type(msgspec.inspect.type_info(record_type), definitions)
        definitions[name] = [name]
    return definitions


def test_record_layouts_only_extend_those_of_the_format_version():
    definitions = describe_layout()
    released = (FIXTURE_DIRECTORY / "layout.txt").read_text().splitlines()
    readable = {line for lines in definitions.values() for line in lines}
    assert {line for line in released if not CONVERTED_PATTERN.match(line)} <= readable


def test_evidence_layout_only_extends_its_pinned_version():
    pinned = EVIDENCE_LAYOUT_PATH.read_text().splitlines()
    assert set(pinned) <= {line for lines in describe_layout().values() for line in lines}


def test_saved_history_is_readable_and_a_saved_sweep_resumes():
    harness = SweepHarness(previous=load_snapshot(FIXTURE_DIRECTORY))

    @harness.run_script
    async def run_test():
        pair = await harness.call_service("maps.get_pair", "a", "b", sweep_id=1)
        assert pair.status is PairStatus.COUPLED
        assert 8 < pair.verdict.effect < 12
        sweep = await harness.finish_sweep(await harness.call_service("sweeps.resume_sweep"))
        await harness.assert_complete_map()
        assert {verdict.sweep_id for verdict in (await harness.read_verdicts()).values()} == {sweep.id} == {2}


def write_fixture():
    harness = SweepHarness()
    FIXTURE_DIRECTORY.mkdir(exist_ok=True)
    layouts = sorted({lines[-1] for lines in describe_layout().values()})
    (FIXTURE_DIRECTORY / "layout.txt").write_text("\n".join(layouts) + "\n")

    @harness.run_script
    async def save_paused_sweep():
        await harness.finish_sweep()
        await harness.start_sweep()
        await harness.wait_for_push("a")
        await harness.wait_until(lambda: harness.plant.get_mode("b") == "optimize", "the end of a hold", DAY)
        await harness.call_service("sweeps.pause_sweep")
        await asyncio.sleep(600)
        save_snapshot(await harness.take_snapshot(), FIXTURE_DIRECTORY)


if __name__ == "__main__":
    write_fixture()
