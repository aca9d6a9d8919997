"""An agent of the first release can decode its configuration, and knows every probe."""

import msgspec

from tests.coordinator.scripted_cluster import build_fleet, run_on_cluster
from vantra.fleet import model
from vantra.protocol.messages import Welcome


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
async def test_loop_with_the_original_probes_is_sent_as_by_the_first_release(cluster):
    assert await read_encoded_loop(cluster) == msgspec.to_builtins(build_fleet().loops[0])
