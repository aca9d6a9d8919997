"""Agents of release 0.4.0 can decode their configuration, and older ones are refused."""

import msgspec
import pytest

from tests.coordinator.scripted_cluster import build_fleet, run_on_cluster
from vantra.fleet import model
from vantra.protocol.messages import Rejected, Welcome, decode_agent_message

# What `Hello` has in every release. An agent encodes all of its fields.
FIRST_HELLO = {"type": "Hello", "loop": "a", "incarnation": "1", "accepts_hints": True}


async def read_encoded_loop(cluster):
    await cluster.start_fleet(build_fleet())
    (welcome,) = (await cluster.connect_agent(0, "a")).list_messages(Welcome)
    return msgspec.to_builtins(welcome.loop)


@run_on_cluster
async def test_default_probes_beyond_the_first_two_are_listed(cluster, monkeypatch):
    probes = ({"setpoint": "high"}, {"setpoint": "low"}, {"setpoint": "neutral"})
    monkeypatch.setattr(model, "list_default_probes", lambda _: probes)
    assert tuple((await read_encoded_loop(cluster))["probes"]) == probes


@run_on_cluster
async def test_loop_with_the_original_probes_is_sent_unchanged(cluster):
    assert await read_encoded_loop(cluster) == msgspec.to_builtins(build_fleet().loops[0])


@pytest.mark.parametrize(
    ("fields", "is_supported"),
    [
        (FIRST_HELLO, False),
        (FIRST_HELLO | {"feature_level": 1, "supports_diagnosis": True}, False),
        (FIRST_HELLO | {"is_watchdog": True}, False),
        (FIRST_HELLO | {"feature_level": 1, "keeps_stop_session": True}, True),
        (FIRST_HELLO | {"feature_level": 1, "is_watchdog": True}, True),
        ({"type": "Hello", "loop": "a", "incarnation": "1"}, True),
    ],
    ids=["0.1.0", "0.3.0", "watchdog-0.1.0", "0.4.0", "watchdog-0.4.0", "third-party"],
)
@run_on_cluster
async def test_only_an_agent_before_0_4_0_is_told_to_upgrade(cluster, fields, is_supported):
    await cluster.start_fleet(build_fleet())
    replies = []
    connection = cluster.nodes[0].open_session(replies.append, lambda: None, None)
    connection.handle_message(decode_agent_message(msgspec.msgpack.encode(fields)))
    assert type(replies[0]) is (Welcome if is_supported else Rejected)
    assert is_supported or "upgrade its vantra package" in replies[0].reason
