"""Time how long `vantra investigate` takes to rank and to confirm the sender that harms a loop.

It runs in virtual time, or with --live on a local cluster of 3 nodes with plant and tuner processes.
"""

import argparse
import asyncio
import contextlib
import math
import statistics
import tempfile
from collections import Counter
from collections.abc import Awaitable, Callable
from pathlib import Path
from typing import NamedTuple

import msgspec

from benchmarks.incident_scenarios import CASES, Incident, build_incident, merge_scenarios
from vantra.protocol.investigations import Investigation, InvestigationRequest
from vantra.simulation.live.demo import ProcessCounts, open_demo
from vantra.simulation.virtual.deployment import Deployment
from vantra.simulation.virtual.runner import run_strictly

WARMUP_SECONDS = 1000.0  # An agent rests after it starts.
POLL_SECONDS = 10.0
LIVE_POLL_SECONDS = 0.25  # Real time.
LIVE_START_INTERVAL_SECONDS = 2.0


class Result(NamedTuple):
    incident: Incident
    investigation: Investigation
    ranked_minutes: float  # From then on, the sender was first.
    confirmed_minutes: float
    finished_minutes: float

    def list_false_names(self) -> list[str]:
        return [x for y in self.investigation.findings for x in y.senders if x != self.incident.sender]


async def follow_incident(
    incident: Incident, poll: Callable[[], Awaitable[tuple[Investigation, float]]]
) -> Result:
    """`poll` waits, and returns the investigation with the minutes since its start."""
    ranked_minutes = confirmed_minutes = math.inf
    while True:
        investigation, minutes = await poll()
        first = investigation.ranking[0]
        is_first = first.sender == incident.sender and first.status != "unobserved"
        ranked_minutes = min(ranked_minutes, minutes) if is_first else math.inf
        if any(incident.sender in x.senders for x in investigation.findings):
            confirmed_minutes = min(confirmed_minutes, minutes)
        if investigation.state.is_finished:
            result = Result(incident, investigation, ranked_minutes, confirmed_minutes, minutes)
            print(
                f"{incident.case} seed={incident.seed} {investigation.outcome} "
                f"ranked={ranked_minutes:.1f} confirmed={confirmed_minutes:.1f} "
                f"finished={minutes:.1f} rounds={investigation.round_count} "
                f"held_hours={investigation.held_loop_hours:.1f} pulses={investigation.pulse_count} "
                f"false={result.list_false_names()}",
                flush=True,
            )
            return result


def run_virtual(incident: Incident) -> Result:
    deployment = Deployment(incident.scenario, incident.seed)

    async def investigate_receiver() -> Result:
        await deployment.start_hosts()
        await asyncio.sleep(WARMUP_SECONDS)
        start, request = deployment.event_loop.now, InvestigationRequest(incident.receiver)
        started = await deployment.retry_request(lambda x: x.investigations.start_investigation(request))

        async def poll_investigation() -> tuple[Investigation, float]:
            await asyncio.sleep(POLL_SECONDS)
            current = await deployment.retry_request(lambda x: x.investigations.get_investigation(started.id))
            return current, (deployment.event_loop.now - start) / 60

        return await follow_incident(incident, poll_investigation)

    with contextlib.closing(deployment):
        return run_strictly(deployment.event_loop, investigate_receiver())


async def run_live(incidents: list[Incident], speed: float) -> list[Result]:
    """The incidents are on separate resources of one fleet."""
    scenario, event_loop = merge_scenarios([x.scenario for x in incidents]), asyncio.get_running_loop()
    with tempfile.TemporaryDirectory() as directory:
        async with open_demo(
            scenario, Path(directory), speed, incidents[0].seed, ProcessCounts(1, 1, 2)
        ) as demo:

            async def investigate_receiver(index: int, incident: Incident) -> Result:
                await asyncio.sleep(WARMUP_SECONDS / speed + index * LIVE_START_INTERVAL_SECONDS)
                start = event_loop.time()
                started = await demo.client.post("/v1/investigations", {"loop": incident.receiver})

                async def poll_investigation() -> tuple[Investigation, float]:
                    await asyncio.sleep(LIVE_POLL_SECONDS)
                    current = await demo.client.get("/v1/investigation", id=started["id"])
                    return msgspec.convert(current, Investigation), (event_loop.time() - start) * speed / 60

                return await follow_incident(incident, poll_investigation)

            return await asyncio.gather(*(investigate_receiver(*x) for x in enumerate(incidents)))


def print_summary(case: str, results: list[Result]) -> None:
    outcomes = dict(Counter(str(x.investigation.outcome) for x in results))
    print(
        f"{case}: {len(results)} runs; first within 15 min: {sum(x.ranked_minutes <= 15 for x in results)}; "
        f"confirmed within 60 min: {sum(x.confirmed_minutes <= 60 for x in results)}; "
        f"false names: {sum(len(x.list_false_names()) for x in results)}; {outcomes}; "
        f"median minutes: {statistics.median(x.finished_minutes for x in results):.0f}; "
        f"median held loop-hours: {statistics.median(x.investigation.held_loop_hours for x in results):.1f}"
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--cases", nargs="+", choices=CASES, default=CASES)
    parser.add_argument("--first-seed", type=int, default=1)
    parser.add_argument("--seeds", type=int, default=20)
    parser.add_argument("--neighbors", type=int, default=60)
    parser.add_argument("--effect", type=float, default=10.0, help="In noise units.")
    parser.add_argument("--live", action="store_true")
    parser.add_argument("--speed", type=float, default=20.0, help="With --live, plant seconds per second.")
    parser.add_argument("--batch-size", type=int, default=5, help="With --live, incidents per cluster.")
    arguments = parser.parse_args()
    seeds = range(arguments.first_seed, arguments.first_seed + arguments.seeds)
    incidents = [
        build_incident(x, y, arguments.neighbors, arguments.effect) for x in arguments.cases for y in seeds
    ]
    if arguments.live:
        batches = (
            incidents[x : x + arguments.batch_size] for x in range(0, len(incidents), arguments.batch_size)
        )
        results = [x for batch in batches for x in asyncio.run(run_live(batch, arguments.speed))]
    else:
        results = list(map(run_virtual, incidents))
    for case in arguments.cases:
        print_summary(case, [x for x in results if x.incident.case == case])


if __name__ == "__main__":
    main()
