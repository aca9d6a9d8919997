"""Investigate loops of a generated fleet with dirty signals, reactive tuners and faults, in virtual time.

A finding is false if its sender has no coupling to that channel, and cannot reach it through an unheld loop.
"""

import argparse
import asyncio
import contextlib
import random
from collections import Counter

from vantra.protocol.investigations import Investigation, InvestigationRequest
from vantra.simulation.fault_injector import FaultInjector
from vantra.simulation.generator import generate_scenario
from vantra.simulation.generator_options import GeneratorOptions
from vantra.simulation.scenario import Scenario
from vantra.simulation.virtual.deployment import Deployment
from vantra.simulation.virtual.runner import run_strictly

REST_SECONDS = 1000.0
POLL_SECONDS = 60.0


def score_investigation(scenario: Scenario, investigation: Investigation) -> Counter[str]:
    receiver, plant = investigation.request.loop, scenario.plant
    incoming = [x for x in plant.couplings if x.receiver == receiver]
    counts = Counter(
        {str(investigation.outcome): 1, "with couplings" if incoming else "without couplings": 1}
    )
    for finding in investigation.findings:
        direct = {x.sender for x in incoming if x.channel == finding.channel}
        relays = direct & plant.reactive_tuners.keys()
        relays &= relays if finding.method == "hold" else set(finding.unheld_loops)
        relayed = {x.sender for x in plant.couplings if x.receiver in relays}
        counts.update(
            "true" if x in direct else "relayed" if x in relayed else "false" for x in finding.senders
        )
    sizes = [round(x.gain / plant.channels[receiver][x.channel].sigma) for x in incoming]
    minutes = ((investigation.finished_at or 0.0) - investigation.started_at) / 60
    print(
        f"{receiver} gains={sizes} minutes={minutes:.0f} {dict(counts)}: {investigation.detail}", flush=True
    )
    return counts


def run_fleet(options: GeneratorOptions, receiver_count: int) -> Counter[str]:
    scenario, seed = generate_scenario(options), options.seed
    deployment = Deployment(scenario, seed)
    candidates = sorted(x.id for x in scenario.fleet.loops if x.id not in scenario.plant.unavailable_loops)

    async def investigate_loop(loop_id: str) -> Investigation:
        while not all(x.agent and x.agent.is_connected for x in [deployment.loops[loop_id]]):
            await asyncio.sleep(POLL_SECONDS)
        request = InvestigationRequest(loop_id)
        current = await deployment.retry_request(lambda x: x.investigations.start_investigation(request))
        while not current.state.is_finished:
            await asyncio.sleep(POLL_SECONDS)
            current = await deployment.retry_request(lambda x: x.investigations.get_investigation(current.id))  # noqa: B023
        return current

    async def investigate_loops() -> Counter[str]:
        await deployment.start_hosts()
        injector, counts = (
            FaultInjector(scenario.plant.faults, deployment, deployment.event_loop, seed),
            Counter[str](),
        )
        deployment.event_loop.root.start_service(injector.run())
        for loop_id in random.Random(seed).sample(candidates, receiver_count):
            await asyncio.sleep(REST_SECONDS)
            counts += score_investigation(scenario, await investigate_loop(loop_id))
        return counts

    with contextlib.closing(deployment):
        return run_strictly(deployment.event_loop, investigate_loops())


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seeds", type=int, nargs="+", default=[1])
    parser.add_argument("--loops", type=int, default=40)
    parser.add_argument("--receivers", type=int, default=20)
    parser.add_argument("--faults", action="store_true")
    arguments, counts = parser.parse_args(), Counter[str]()
    for seed in arguments.seeds:
        options = GeneratorOptions(
            arguments.loops,
            seed,
            mixed_channels=True,
            harsh=True,
            faults=arguments.faults,
            mixed_trial_periods=True,
            guardrail_fraction=0.1,
            faulty_sensor_fraction=0.1,
            reactive_fraction=0.2,
            converged_fraction=0.3,
            non_reporting_fraction=0.1,
            equipment_limit_fraction=0.1,
        )
        counts += run_fleet(options, arguments.receivers)
    print(dict(counts))


if __name__ == "__main__":
    main()
