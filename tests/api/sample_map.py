"""A small fleet with saved verdicts, and text that must survive every output format."""

from msgspec.structs import replace

from tests.api.harness import wait_until
from vantra.detection.receiver import open_pairs, summarize_demand
from vantra.protocol.verdicts import ChannelBound, Effect, EvidenceTrace, Verdict
from vantra.store.receivers import ReceiverRepository

FORMULA_CHANNEL = '=SUM(1,2) "null",[<b>&'
MARKUP_OWNER = "[bold]équipe 冷却"
TOKEN = 179_000_000_000_001


def build_loop(loop_id, resource="chw", channel="temperature", owner="facilities"):
    return {
        "id": loop_id,
        "owner": owner,
        "resources": [resource],
        "parameters": {"setpoint": {"low": 16, "neutral": 18, "high": 22}},
        "channels": [{"id": channel, "goal": "minimize", "unit": "°C"}],
    }


FLEET = {
    "resources": [{"id": "chw"}, {"id": "feed"}],
    "loops": [
        build_loop("a"),
        build_loop("b"),
        build_loop("c", channel=FORMULA_CHANNEL, owner=MARKUP_OWNER),
        build_loop("isolated", resource="feed"),
    ],
}
# By (sender, receiver); the other 3 pairs on "chw" are uncoupled.
EFFECTS = {("a", "b"): 2.0, ("a", "c"): 1.0, ("c", "b"): -0.5}


async def save_verdicts(server, effects):
    """Save a verdict for every pair: coupled if it is in `effects`."""
    topology = (await server.coordinator.fleets.load_current()).topology
    repository = ReceiverRepository(server.coordinator.store)  # The server may have stopped.
    for receiver, loop in topology.loops.items():
        stored = await repository.load_receiver(receiver)
        state = stored.state or open_pairs(topology, receiver, None, 0, ())
        version = state.version + 1
        verdicts = tuple(
            build_verdict(
                sender, receiver, loop.channels[0].id, effects.get((sender, receiver), 0.0), version
            )
            for sender in topology.list_senders(receiver)
        )
        readings = [0.0, 15.0, 30.0, 45.0], [20.0, 22.0, float("nan"), 20.0], [(10.0, 40.0)]
        traces = [
            EvidenceTrace(x.sender, receiver, x.channel, x.token, *readings) for x in verdicts if x.coupled
        ]
        state = replace(state, verdicts=verdicts, version=version, open_senders=())
        assert await repository.save_receiver(stored, state, summarize_demand(topology, state), traces)


def build_verdict(sender, receiver, channel, effect, version):
    return Verdict(
        sender=sender,
        receiver=receiver,
        coupled=bool(effect),
        channel=channel,
        probe_index=0,
        rise=effect,
        fall=-effect,
        threshold=0.1,
        effect=effect,
        effect_error=1e-7,
        ruled_out_effect=0.0 if effect else 0.2,
        baseline=20.0,
        amplitude=1.0,
        p_value=0.0001 if effect else None,
        tokens=(TOKEN - 1, TOKEN),
        version=version,
        sweep_id=0,
        decided_at=1.79e9,
        ruled_out_lag_seconds=None if effect else 30.0,
        effects=(
            Effect(channel, 0, effect, 1e-7, 20.0, 15.0),
            Effect(channel, 1, effect / 2, 1e-7, 20.0, 15.0),
        )
        if effect
        else (),
        bounds=() if effect else (ChannelBound(channel, 0.2, 30.0),),
        probe_count=2,
        unheld_loops=("b",) if (sender, receiver) == ("a", "c") else (),
    )


async def archive_map(server):
    """Archive the live map as a cancelled sweep, and return its id."""
    sweep_id = (await server.operator.post("/v1/sweeps"))["id"]

    async def is_opened():
        return (await server.coordinator.sweeps.repository.load_control())[0].is_opened

    await wait_until(is_opened)
    await server.operator.post("/v1/sweeps/cancel")

    async def is_finished():
        return (await server.operator.get("/v1/sweep", id=sweep_id))["finished_at"]

    await wait_until(is_finished)
    return sweep_id
