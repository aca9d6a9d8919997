"""A diagnosis that starts during a sweep, checked at the plant."""

import asyncio

import pytest

from tests.investigation.harness import RECEIVER, Incident, build_loop, build_loops
from vantra.fleet.model import Settings
from vantra.protocol.diagnoses import DiagnosisRequest
from vantra.protocol.sweeps import ConflictError, SweepState

DAY = 86400


def create_incident(settings=None):
    others = [build_loop(f"other-{index}", "far") for index in range(6)]
    loops = [*build_loops(2), build_loop("bridge", "feed", "far"), *others]
    return Incident(loops, lambda u: 20 * max(u("batch-0"), 0), settings=settings)


async def start_both(incident):
    """Return a second sweep whose first round has begun, and a diagnosis."""
    await incident.wait_for_sweep(await incident.start_sweep(), 10 * DAY)
    sweep = await incident.start_sweep()
    await incident.wait_until(incident.list_held_loops, "a hold", 7200)
    return sweep, await start_diagnosis(incident)


async def start_diagnosis(incident):
    return await incident.retry_request(lambda x: x.diagnoses.start_diagnosis(DiagnosisRequest(), "test"))


async def load_limit(incident):
    view = await incident.retry_request(lambda x: x.diagnoses.get_diagnosis("batch-0"))
    return view.diagnosis.sweep_id, view.diagnosis.limits[0].high


@pytest.mark.parametrize("settings", [Settings(), Settings(max_held_fraction=0.9, max_concurrent_pushes=2)])
def test_both_finish_across_a_failover_and_an_investigation(settings):
    incident = create_incident(settings)

    async def run_scenario():
        sweep, diagnosis = await start_both(incident)
        start = incident.event_loop.now
        with pytest.raises(ConflictError, match="sweep 3 is running"):
            await start_diagnosis(incident)
        await asyncio.sleep(1800)
        leader = next(x for x in incident.nodes if x.coordinator.is_leader)
        await incident.start_fault("crash", "coordinator", leader.id)
        investigation = await incident.wait_for_end(await incident.start_investigation())
        diagnosis = await incident.wait_for_sweep(diagnosis, 20 * DAY)
        assert investigation.findings and investigation.finished_at < diagnosis.finished_at
        pushing = {
            x.loop
            for x in incident.actuations
            if x.mode == "push" and start + 15 < x.time < incident.event_loop.now - 300
        }
        assert pushing & {RECEIVER, "batch-0", "batch-1", "bridge"} == {"batch-0"} and len(pushing) > 1
        assert (diagnosis.outcome, diagnosis.progress.coupled_count) == ("completed", 1)
        assert diagnosis.progress.held_loop_hours > 0
        assert await load_limit(incident) == (3, pytest.approx(0.08, abs=0.04))
        sweep = await incident.wait_for_sweep(sweep, 20 * DAY)
        assert (sweep.id, sweep.progress.coupled_count, sweep.progress.undecided_count) == (2, 1, 0)
        later = await incident.wait_for_sweep(await start_diagnosis(incident), 30 * DAY)
        assert (later.id, (await load_limit(incident))[0]) == (4, 4)
        sweeps = await incident.retry_request(lambda x: x.sweeps.list_sweeps())
        assert [(x.id, x.is_side_diagnosis) for x in sweeps] == [
            (4, False),
            (3, True),
            (2, False),
            (1, False),
        ]
        assert sweeps[1] == diagnosis

    incident.run_test(run_scenario)
    incident.check_caps_and_rests()


def test_pause_and_cancellation_concern_only_the_diagnosis():
    incident = create_incident()

    async def run_scenario():
        sweep, diagnosis = await start_both(incident)
        await asyncio.sleep(1200)
        await incident.retry_request(lambda x: x.sweeps.pause_sweep("test", diagnosis.id))
        paused_at = incident.event_loop.now
        await incident.wait_until(
            lambda: incident.list_intervals("batch-1", "push")[-1][0] > paused_at, "a push", DAY
        )
        status = await incident.retry_request(lambda x: x.sweeps.get_status())
        assert (status.sweep.state, status.side_diagnosis.state) == (SweepState.RUNNING, SweepState.PAUSED)
        await incident.retry_request(lambda x: x.sweeps.resume_sweep("test", diagnosis.id))
        await asyncio.sleep(1200)
        await incident.retry_request(lambda x: x.sweeps.cancel_sweep("test", diagnosis.id))
        assert (await incident.wait_for_sweep(diagnosis, 20 * DAY)).state is SweepState.CANCELLED
        assert (await incident.wait_for_sweep(sweep, 20 * DAY)).progress.undecided_count == 0
        assert (await incident.retry_request(lambda x: x.sweeps.get_status())).side_diagnosis is None

    incident.run_test(run_scenario)
