"""Times one worker's share of a round's observations on etcd, and its lease grants in the meantime."""

import argparse
import asyncio
import gc
import json
import random
import sys
import tempfile
import time
from collections import Counter
from pathlib import Path

import numpy as np
import psutil
import uvloop
from msgspec.structs import replace

from vantra.api.server import GC_THRESHOLDS, THREAD_SWITCH_SECONDS
from vantra.clock import MonotonicClock
from vantra.cluster.local import LocalCluster
from vantra.coordinator.analysis.process import AnalysisProcess
from vantra.coordinator.node import Coordinator
from vantra.coordinator.statistics import VERDICT_SAVE
from vantra.detection.analysis import compile_detector
from vantra.detection.receiver import open_pairs, summarize_demand
from vantra.fleet.topology import Topology
from vantra.leasing.rules import grant_lease
from vantra.planning.rounds.planner import RoundPlanner, RoundRequest
from vantra.protocol import messages
from vantra.protocol.records import AppliedPulse, LeaseState, Observation
from vantra.protocol.rounds import Experiment, Pulse, RoundPlan
from vantra.simulation.generator import GeneratorOptions, generate_scenario
from vantra.store.items import ItemStore
from vantra.store.leases import LeaseRepository

GRANT_INTERVAL_SECONDS = 0.04


class CoordinatorWithoutPlanner(Coordinator):
    async def drive_sweeps(self, leadership):
        pass


def prepare_request(node, loop_id, message, reply_type):
    reply = asyncio.get_running_loop().create_future()
    connection = node.open_session(lambda x: isinstance(x, reply_type) and reply.set_result(x), lambda: None)
    connection.handle_message(messages.Hello(loop_id, "benchmark"))

    def send_message():
        connection.handle_message(message)
        return reply

    return send_message


def list_planned_pulses(experiment):
    return tuple(AppliedPulse(pulse.start, pulse.start, pulse.end, pulse.end) for pulse in experiment.pulses)


def build_observation(topology, hold):
    times = np.arange(hold.start + 7.5, hold.end, 15).tolist()
    readings = {c.id: np.random.normal(size=len(times)).tolist() for c in topology.loops[hold.loop].channels}
    return Observation(hold.loop, 1, hold.start, hold.end, times, [0.01] * len(times), readings)


def get_cpu_seconds():
    seconds = Counter(worker=time.process_time())
    for child in psutil.Process().children():
        seconds["etcd" if child.name() == "etcd" else "analysis"] += sum(child.cpu_times()[:2])
    return seconds


def summarize_milliseconds(samples):
    return dict(
        zip(("p50", "p99", "max"), np.round(np.percentile(samples, [50, 99, 100]) * 1000, 1), strict=True)
    )


async def prepare_grants(node, round_id, senders):
    """Save a round whose leases can be granted for 37 s, and return a function that requests each."""
    start = node.service_clock.get_time() + 30
    experiments = tuple(
        Experiment(f"{round_id}-{i}", x, (Pulse(start, start + 1, 0),)) for i, x in enumerate(senders)
    )
    feed = node.rounds
    await feed.wait_for_revision(
        await feed.repository.save_round(RoundPlan(round_id, 1, 0, 0, (), experiments), 1)
    )
    reply_type = messages.LeaseGranted | messages.LeaseDenied
    return [
        (x, prepare_request(node, x.sender, messages.AcquireLease(x.id), reply_type)) for x in experiments
    ]


async def measure_grants(node, grants, done):
    """Return grant latencies, measured from each request's scheduled time, until `done` is."""
    latencies = []

    async def measure_grant(due_at, experiment, send_message):
        grant = await send_message()
        latencies.append(time.perf_counter() - due_at)
        await node.leases.release_lease(
            experiment.sender, "benchmark", messages.ReleaseLease(experiment.id, grant.token)
        )

    due_at = time.perf_counter()
    async with asyncio.TaskGroup() as group:
        while grants and not done.done():
            due_at += GRANT_INTERVAL_SECONDS
            await asyncio.sleep(due_at - time.perf_counter())
            group.create_task(measure_grant(due_at, *grants.pop()))
    await done
    return summarize_milliseconds(latencies)


async def submit_observations(requests):
    replies = []
    for send_message in requests:
        replies.append(send_message())
        if len(replies) % 16 == 0:
            await asyncio.sleep(0.001)
    await asyncio.gather(*replies)


async def measure_burst(node, topology, holds, round_id):
    requests = [
        prepare_request(
            node,
            hold.loop,
            messages.SubmitObservation(build_observation(topology, hold)),
            messages.ObservationProcessed,
        )
        for hold in holds
    ]
    senders, used_resources = [], set()
    for loop in topology.loops.values():
        if used_resources.isdisjoint(loop.resources):
            senders.append(loop.id)
            used_resources.update(loop.resources)
    grants, saves = await prepare_grants(node, round_id, senders[:800]), []
    node.statistics.add_listener(lambda name, seconds: name == VERDICT_SAVE and saves.append(seconds))
    await asyncio.sleep(1)
    idle = await measure_grants(node, grants, asyncio.create_task(asyncio.sleep(2)))
    started_at, cpu_seconds = time.perf_counter(), get_cpu_seconds()
    busy = await measure_grants(node, grants, asyncio.create_task(submit_observations(requests)))
    return {
        "observations": len(saves),
        "seconds": round(time.perf_counter() - started_at, 1),
        "cpu_ms_per_observation": {
            role: round(seconds / len(holds) * 1000, 1)
            for role, seconds in (get_cpu_seconds() - cpu_seconds).items()
        },
        "idle_grant_ms": idle,
        "busy_grant_ms": busy,
        "verdict_save_ms": summarize_milliseconds(saves),
    }


async def run_benchmark(arguments, directory):
    topology = Topology(generate_scenario(GeneratorOptions(loop_count=arguments.loops)).fleet)
    states = {loop_id: open_pairs(topology, loop_id, None, 1) for loop_id in topology.loops}
    demands = {loop_id: summarize_demand(topology, state) for loop_id, state in states.items()}
    request = RoundRequest(round_id=1, sweep_id=1, earliest_start=time.time() - 3600, demands=demands)
    plan = RoundPlanner(topology).plan_round(request)
    compile_detector()
    async with LocalCluster(directory, worker_count=0) as cluster:
        store = cluster.open_store()
        node = CoordinatorWithoutPlanner(
            "benchmark",
            store,
            MonotonicClock(),
            random.Random(),
            get_unix_time=time.time,
            run_blocking=asyncio.to_thread,
            analysis_processes=[] if arguments.thread else [AnalysisProcess()],
            item_store=ItemStore(directory / "items.sqlite"),
        )
        task = asyncio.create_task(node.run())
        await node.wait_until_ready()
        await node.fleets.apply_fleet(topology.fleet)
        await node.rounds.repository.save_round(plan, 1)
        await LeaseRepository(store).create_tombstones(
            [
                replace(
                    grant_lease(x, topology, "benchmark", x.start),
                    state=LeaseState.COMPLETED,
                    token=token,
                    closed_at=x.end,
                    pulses=list_planned_pulses(x),
                    sender_hold=(plan.start, plan.end),
                )
                for token, x in enumerate(plan.experiments, start=1)
            ]
        )
        print(json.dumps({"holds": len(plan.holds), "experiments": len(plan.experiments)}), flush=True)
        sys.setswitchinterval(THREAD_SWITCH_SECONDS)
        gc.freeze()
        gc.set_threshold(*GC_THRESHOLDS)
        for repeat in range(arguments.repeats):
            holds, receivers = plan.holds[repeat :: arguments.workers], node.receivers
            for hold in holds:
                await receivers.save_receiver(
                    await receivers.load_receiver(hold.loop), states[hold.loop], demands[hold.loop]
                )
            print(json.dumps(await measure_burst(node, topology, holds, repeat + 2)), flush=True)
            node.connections.close_sessions()
            node._observations._rounds.clear()  # Each repeat starts with an empty cache.
        task.cancel()
        await asyncio.wait([task])


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--loops", type=int, default=40_000)
    parser.add_argument(
        "--workers", type=int, default=30, help="The worker gets one in this many observations."
    )
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--thread", action="store_true", help="Analyse in a thread, not a child process.")
    with tempfile.TemporaryDirectory() as directory:
        uvloop.run(run_benchmark(parser.parse_args(), Path(directory)))


if __name__ == "__main__":
    main()
