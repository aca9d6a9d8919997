"""Loading and validation, through the bytes that an operator supplies."""

import json
import re
import tracemalloc
from pathlib import Path

import msgspec
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from vantra.documents.errors import DocumentError
from vantra.fleet.loading import MAX_FLEET_BYTES, MIN_BATCHED_BYTES, load_fleet, parse_fleet
from vantra.fleet.model import Channel, Fleet, Loop, Resource

FLEET_YAML = """\
settings: {false_alarm_rate: 1e-3}
resources: [{id: chw-0}, {id: feed-3}]
loops:
  - id: cooling-7
    resources: [chw-0, feed-3]
    fenced_actuator: no
    parameters: {setpoint: {low: 16, neutral: 18, high: 22}}
    channels: [{id: temp, unit: °C, goal: minimize, lag_seconds: 30}]
  - id: monitor-1
    resources: [feed-3]
    channels: [{id: power, max: 40}]
"""
FLEET = parse_fleet(FLEET_YAML.encode())
FLEET_JSON = msgspec.json.format(msgspec.json.encode(FLEET)).decode()


def parse_edited_fleet(old, new):
    assert old in FLEET_YAML
    return parse_fleet(FLEET_YAML.replace(old, new, 1).encode())


def expect_error(message):
    return pytest.raises(DocumentError, match=re.escape(message))


def encode_uniform_fleet(loop_count, resource_count=1, **fields):
    resources = [f"r{index}" for index in range(resource_count)]
    template = {"resources": resources, "channels": [{"id": "c"}], **fields}
    loops = [{"id": f"l{index}", **template} for index in range(loop_count)]
    return json.dumps({"resources": [{"id": name} for name in resources], "loops": loops}).encode()


def test_schema_determines_scalar_types():
    assert parse_edited_fleet("1e-3", "1e-4").settings.false_alarm_rate == 0.0001
    assert parse_edited_fleet("actuator: no", "actuator: Yes").loops[0].fenced_actuator is True
    assert parse_edited_fleet("minimize", "Minimize") == FLEET
    assert FLEET.loops[0].fenced_actuator is False
    assert FLEET.loops[0].channels[0].unit == "°C"


@pytest.mark.parametrize("identifier", ["no", "010", "1.10", "1e3", "0x1F", "2024-01-02", "1_000"])
def test_ids_keep_their_spelling(identifier):
    assert parse_edited_fleet("cooling-7", identifier).loops[0].id == identifier


@pytest.mark.parametrize("text", [FLEET_YAML, FLEET_JSON, FLEET_JSON.replace("  ", "\t")])
def test_byte_order_mark_and_crlf_are_accepted(text):
    assert parse_fleet(text.replace("\n", "\r\n").encode("utf-8-sig")) == FLEET


def test_merge_keys_supply_defaults():
    text = FLEET_YAML.replace("- id: cooling-7", "- &base\n    id: cooling-7") + "  - {id: b, <<: *base}\n"
    assert parse_fleet(text.encode()).loops[2] == msgspec.structs.replace(FLEET.loops[0], id="b")


@pytest.mark.parametrize(
    ("old", "new", "message"),
    [
        ("low: 16", "low: 16 C", "loop 'cooling-7': parameters.setpoint.low is '16 C': must be a number"),
        ("low: 16, ", "", "loop 'cooling-7': parameters.setpoint: the required field 'low' is missing"),
        ("low: 16", "low: 16, low: 17", "line 7: duplicate key 'low'"),
        ("low: 16", "low: 23", "loop 'cooling-7': parameters['setpoint'].low is 23.0: must be below high"),
        ("neutral: 18", "neutral: 25", ".neutral is 25.0: must be from low (16.0) to high (22.0)"),
        ("neutral: 18", "neutral: nan", ".neutral is nan: must be finite"),
        ("high: 22", "high: .inf", ".high is '.inf'"),
        ("high: 22", "high: 1e999", ".high is inf: must be finite"),
        ("high: 22", "high: 22, max_slew_rate: 0", "max_slew_rate is 0.0: must be above 0"),
        ("minimize", "lower", "loop 'cooling-7': channels['temp'].goal is 'lower': must be one of"),
        ("lag_seconds: 30", "lag_seconds: 1:30", "lag_seconds is '1:30'"),
        ("lag_seconds", "lag_second", "'lag_second' with value '30'; did you mean 'lag_seconds'?"),
        ("max: 40", "max: 40, min: 50", "loop 'monitor-1': channels['power'].min is 50.0"),
        ("max: 40", "resources: [chw-0]", "resources[0] is 'chw-0': must be one of the loop's resources"),
        ("max: 40}", "max: 40}, {id: power}", "id is 'power': must be unique"),
        ("[feed-3]", "[feed-4]", "loop 'monitor-1': resources[0] is 'feed-4'"),
        ("[feed-3]", "[feed-3, feed-3]", "must not repeat 'feed-3'"),
        ("[feed-3]", "feed-3", "loop 'monitor-1': resources is 'feed-3': must be a list"),
        ("monitor-1", "cooling-7", "loop 'cooling-7': id is 'cooling-7': must be unique"),
        ("fenced_actuator: no", "probes: [{fan: high}]", "'fan' is not a parameter"),
        ("fenced_actuator: no", "probes: [{setpoint: neutral}]", "must move at least 1 parameter"),
        ("fenced_actuator: no", "trial_seconds: 600", "must be at least 4 times trial_seconds (600)"),
        ("fenced_actuator: no", "max_hold_seconds: 0", "max_hold_seconds is 0.0: must be above 0"),
        ("fenced_actuator: no", "min_dwell_seconds: 1800", "must be below max_hold_seconds (1800)"),
        ("max: 40", "max: ", "loop 'monitor-1': channels['power'].max is blank"),
        ("max: 40", "max", "channels['power'].max is blank"),
        ("fenced_actuator: no", "max_pushes_per_day:  # 5", "loop 'cooling-7': max_pushes_per_day is blank"),
        ("high: 22", "high: 22, max_slew_rate: ", "setpoint.max_slew_rate is blank"),
        ("minimize", "m", "goal is 'm': must be one of"),
        ("1e-3", "0", "settings.false_alarm_rate is 0.0"),
        ("1e-3", "0.95", "settings.detection_probability is 0.9: must exceed false_alarm_rate (0.95)"),
        ("1e-3", "1e-3, max_held_fraction: 0.5", "max_held_fraction is 0.5: must allow 2 of the 2 loops"),
        ("1e-3", "1e-3, exclusion_groups: [[feed-3, b]]", "settings.exclusion_groups[0][1] is 'b'"),
    ],
)
def test_error_names_location_field_and_value(old, new, message):
    with expect_error(message):
        parse_edited_fleet(old, new)


@pytest.mark.parametrize(
    "identifier",
    ["", "..", "a//b", "/a", "a/", "a/../b", "a/" * 8 + "b", "group:a+b", "a b", "a\n", "a?b", "x" * 129],
)
@pytest.mark.parametrize("replaced_id", ["cooling-7", "chw-0"])
def test_ids_unsafe_in_keys_or_urls_are_rejected(replaced_id, identifier):
    with expect_error(f"id is {identifier!r}: must be 1 to 128"):
        parse_edited_fleet(replaced_id, json.dumps(identifier))


@pytest.mark.parametrize(
    ("data", "message"),
    [
        (b"# comment\n", "the fleet is empty"),
        (b"[1]", "fleet is ['1']: must be a mapping"),
        ("°°:\r\n\t- a".encode(), "invalid YAML at line 2, column 1, near '\\t- a'"),
        (b"a:\n\tb: 1", "line 2 is indented with a tab"),
        ("a: 1\nb:\n  c:\xa0d\n  e: f".encode(), "line 3 has a no-break space"),
        (b"```yaml\na: 1\n```", "line 1 is a Markdown fence"),
        (b'// Fleet\n{\n"loops": []}', "line 1 starts with //"),
        (b'{\n\t// Loops\n\t"loops": [], "a": 1]', "line 2 starts with //"),
        (b"a: 1\n---\nb: 2", "line 2: a second YAML document"),
        (b"a: !include b", "the tag '!include' is not supported"),
        (b"a: &a [*a]", "the alias 'a' is undefined or recursive"),
        (b"[" * 100, "nesting exceeds the limit"),
        (b'{"loops": [],\n"a": 1]', "invalid JSON at line 2"),
        (b'{"id": "a", "max": 1, "max": 2}', "key 'max' in the object with id 'a'"),
        ("a: 1\nunit: °C".encode("latin-1"), "line 2: byte 0xb0 is not UTF-8"),
        pytest.param(FLEET_JSON.replace("40.0", "NaN").encode(), "max is nan", id="nan"),
        pytest.param(FLEET_JSON.replace("40.0", "true").encode(), "max is True", id="boolean"),
        pytest.param(FLEET_JSON.replace("unit", "\\ud800").encode(), "\\ud800", id="surrogate"),
    ],
)
def test_malformed_document_error_names_the_cause(data, message):
    with expect_error(message):
        parse_fleet(data)


def test_aliases_are_not_copied():
    channels = "[&c {id: y, max: 1}" + ",*c" * 1900 + "]"
    text = (
        f"resources: [{{id: r}}]\nloops:\n- &l {{id: a, resources: [r], channels: {channels}}}\n"
        + "- *l\n" * 900
    )
    tracemalloc.start()
    try:
        with expect_error("the number of channels is 1901"):
            parse_fleet(text.encode())
        assert tracemalloc.get_traced_memory()[1] < 2**23
    finally:
        tracemalloc.stop()


def test_alias_expansion_is_limited():
    lines = ["a0: &a0 [x]"] + [f"a{n}: &a{n} [*a{n - 1}, *a{n - 1}]" for n in range(1, 60)]
    with expect_error("aliases expand past the limit"):
        parse_fleet("\n".join(lines).encode())


@pytest.mark.parametrize(
    ("loop_count", "resource_count", "message"),
    [
        (0, 1, "loops has 0 entries"),
        (1001, 1, "resource 'r0' has 1,001 loops: the limit is 1,000"),
        (1000, 3, "loop 'l0': the number of senders that reach it is 2997: the limit is 2000"),
        (1000, 1, "summed over its channels, is 31968: the limit is 30000"),
        (2, 33, "exclusion groups is 33: the limit is 32"),
    ],
)
def test_size_limits_are_enforced(loop_count, resource_count, message):
    parameters = {"p": {"low": 0, "neutral": 1, "high": 2}}
    channels = [{"id": f"c{index}"} for index in range(16)]
    with expect_error(message):
        parse_fleet(
            encode_uniform_fleet(loop_count, resource_count, parameters=parameters, channels=channels)
        )


def test_pairs_of_all_resources_count_toward_one_limit():
    fleet = json.loads(encode_uniform_fleet(3000, 63))
    for index, loop in enumerate(fleet["loops"]):
        loop["resources"] = loop["resources"][index % 3 :: 3]
    with expect_error("62,937,000 ordered pairs"):
        parse_fleet(json.dumps(fleet).encode())


def test_large_fleet_is_checked_as_strictly_as_a_small_one():
    """Its loops share their channels, and text that the program has written takes a faster path."""
    loops = tuple(Loop(f"l{x}", (f"r{x // 10}",), (Channel("c", (f"r{x // 10}",)),)) for x in range(20_000))
    fleet = Fleet(tuple(Resource(f"r{x}") for x in range(2000)), loops)
    data = msgspec.json.encode(fleet)
    assert len(data) > MIN_BATCHED_BYTES and parse_fleet(data) == fleet
    with expect_error("duplicate key 'id'"):
        parse_fleet(data.replace(b'{"id":"l77",', b'{"id":"other","id":"l77",'))
    with expect_error("loop 'l77': channels['c'].resources[0] is 'r7': must be one of the loop's resources"):
        parse_fleet(data.replace(b'"l77","resources":["r7"]', b'"l77","resources":["r8"]'))


def test_every_default_probe_counts_toward_the_tests_of_the_fleet():
    parameters = {f"p{index}": {"low": 0, "neutral": 1, "high": 2} for index in range(64)}
    fields = {"parameters": parameters, "channels": [{"id": f"c{index}"} for index in range(32)]}
    assert parse_fleet(encode_uniform_fleet(177, **fields)).loops[0].probe_count == 30
    with expect_error(f"has {178 * 177 * 32 * 30:,} tests of a channel by a probe: the limit is 30,000,000"):
        parse_fleet(encode_uniform_fleet(178, **fields))
    parse_fleet(encode_uniform_fleet(178, probes=[{"p0": "high"}, {"p0": "low"}], **fields))


@pytest.mark.parametrize("trial_seconds", [-1, "fast"])
def test_several_problems_are_reported_up_to_a_limit(trial_seconds):
    with expect_error("further problems omitted") as error:
        parse_fleet(encode_uniform_fleet(100, trial_seconds=trial_seconds))
    assert len(error.value.problems) == 21


def test_file_errors_name_the_path(tmp_path):
    path = tmp_path / "fleet.yaml"
    with expect_error(f"{path}: cannot read the fleet"):
        load_fleet(path)
    with path.open("wb") as file:
        file.truncate(MAX_FLEET_BYTES + 1)
    with expect_error(f"{path}: the fleet exceeds the size limit"):
        load_fleet(path)


@settings(deadline=None, derandomize=True, max_examples=300)
@given(
    st.sampled_from([FLEET_YAML, FLEET_JSON]), st.integers(0, 800), st.text('[]{}:,&*!-"\n 0e\0', max_size=4)
)
def test_corrupted_input_is_rejected_or_round_trips(text, index, replacement):
    try:
        fleet = parse_fleet((text[:index] + replacement + text[index + 2 :]).encode())
    except DocumentError as error:
        assert error.problems
    else:
        assert parse_fleet(msgspec.json.encode(fleet)) == fleet


def test_documented_example_is_valid():
    manual = (Path(__file__).parents[2] / "docs" / "fleet.md").read_bytes()
    fleet = parse_fleet(manual.split(b"```yaml")[1].split(b"```")[0])
    assert [loop.id for loop in fleet.loops] == ["cooling-7", "cooling-8", "feed-monitor"]


@pytest.mark.parametrize(
    "text",
    [
        '{"loops": [LOOP, {"id": "b", "resources": ["r"], "channels": [{"id": "x"}]}], RESOURCES}',
        '\ufeff{RESOURCES, "loops": [LOOP]}',
        "{resources: [{id: r}], loops: [LOOP]}",
        '{RESOURCES, "loops": [LOOP], "loops": [LOOP]}',
        '{RESOURCES, "loops": [LOOP, {"id": "b", "id": "c", "resources": ["r"]}]}',
        '{RESOURCES, "loops": [LOOP, {"id": "b", "resources": ["r"], "colour": 1}]}',
        '{RESOURCES, "loops": [LOOP, LOOP]}',
        '{"resources": [LOOP], "loops": [LOOP]}',
        '{RESOURCES, "loops": {"a": LOOP}}',
        '{RESOURCES, "loops": [LOOP], "setings": {}}',
    ],
)
def test_fleet_that_is_parsed_in_batches_has_the_same_result_or_error(text, monkeypatch):
    loop = '{"id": "a", "resources": ["r"], "channels": [{"id": "x"}]}'
    data = text.replace("LOOP", loop).replace("RESOURCES", '"resources": [{"id": "r"}]').encode()

    def parse_or_describe():
        try:
            return parse_fleet(data)
        except DocumentError as error:
            return str(error)

    expected = parse_or_describe()
    monkeypatch.setattr("vantra.fleet.loading.MIN_BATCHED_BYTES", 0)
    monkeypatch.setattr("vantra.fleet.loading.LOOPS_PER_BATCH", 1)
    assert parse_or_describe() == expected
