"""A channel's kind in the fleet, and its effects as rates in the views, the exports and the alerts."""

import json

import msgspec
import pytest
from msgspec.structs import replace

from tests.api.test_export import PARSERS
from tests.web.seeded_map import build_loop, build_verdict
from vantra.api import alertmanager
from vantra.api.export_formats import CsvEncoder
from vantra.cli import map_output
from vantra.coordinator.fleet_registry import FleetVersion
from vantra.coordinator.maps.views import describe_verdict
from vantra.fleet.difference import list_unchanged_channels
from vantra.fleet.model import Channel, Fleet, Resource
from vantra.fleet.topology import Topology
from vantra.fleet.validation import validate_fleet
from vantra.protocol.verdicts import Effect
from vantra.protocol.views import VerdictRow, build_verdict_row
from vantra.store.alerts import Alert, AlertIdentity, AlertKind
from vantra.store.fleets import FleetRecord

VERDICT = build_verdict("a", "b", 5.0, effects=(Effect("temp", 0, 5.0, 0.5, 50.0, horizon_seconds=150.0),))


def build_fleet(**fields):
    channels = (Channel("temp", goal="minimize", unit="kWh", **fields),)
    return Fleet((Resource("chw-0"),), tuple(replace(build_loop(x), channels=channels) for x in "ab"))


def test_counter_takes_no_guardrail():
    validate_fleet(build_fleet(kind="level", min=0.0))
    with pytest.raises(ValueError, match="must not have min or max"):
        validate_fleet(build_fleet(kind="counter", max=10.0))


def test_new_kind_outdates_the_readings_of_a_channel():
    assert not list_unchanged_channels(Topology(build_fleet()), Topology(build_fleet(kind="counter")), "b")


def test_configuration_for_an_agent_has_no_kind():
    assert build_fleet(kind="level").loops[0].remove_channel_kinds() == build_fleet().loops[0]


def test_export_has_the_rate_of_the_verdict_and_of_its_effect():
    encoder = CsvEncoder(VerdictRow)
    [row] = PARSERS["csv"](encoder.header + encoder.encode_rows([build_verdict_row(VERDICT)]))
    assert float(row["rate_per_hour"]) == json.loads(row["effects"])[0]["rate_per_hour"] == 120


def test_map_prints_the_rate_per_hour(capsys):
    view = describe_verdict(FleetVersion(1, FleetRecord(build_fleet())), VERDICT)
    map_output._print_coupling_table([msgspec.to_builtins(view)], "")
    assert "+120 kWh per hour (+10%)" in " ".join(capsys.readouterr().out.split())


def test_alert_states_the_rate_per_hour():
    identity = AlertIdentity(AlertKind.COUPLING, "a", "b", "", "", "temp", "mean")
    alert = Alert(identity, "kWh", 5.0, 0.0, horizon_seconds=150.0)
    assert alertmanager._summarize_alert(alert) == "A push of a changes temp of b by +120 kWh per hour."
