"""Seeded combinations of the agent's options, with one event at any moment, checked on the plant's log."""

import asyncio
import dataclasses
import itertools
import math
import random
from dataclasses import dataclass

import numpy as np
import pytest
from msgspec.structs import replace

from tests.agent.equipment import (
    STEP_SECONDS,
    TRIAL_SECONDS,
    EncodingStorage,
    Equipment,
    compute_slew_excess,
    create_ramping_loop,
)
from tests.agent.harness import (
    HIGH,
    HOLD_START,
    LOW,
    NEUTRAL,
    SERVICE_OFFSET,
    SETTINGS,
    Harness,
    get_time,
    sleep_until,
)
from tests.coordinator.sweep_harness import SweepHarness, build_loop
from vantra import DatedReading
from vantra.fleet.model import Channel, Parameter
from vantra.protocol.messages import CancelRound, GuardrailViolation, ReleaseLease, StopState
from vantra.protocol.records import VoidReason
from vantra.simulation.virtual import loop_host
from vantra.simulation.virtual.agent import VirtualAgent
from vantra.simulation.virtual.event_loop import Process, VirtualEventLoop

SEED_COUNT = 600
RAMP_SEED_COUNT = 100
SCRAPED_SEED_COUNT = 400
CAP_SECONDS = 1150.0
PULSES = [(1100.0, 1280.0), (1460.0, 1640.0)]
URGENT_EVENTS = ("stop", "veto", "abort", "violation")
DEATHS = ("kill", "restart", "pause")
EVENTS = (None, None, *URGENT_EVENTS, *DEATHS, *DEATHS, "cancel", "close", "failed reads", "rejected writes")


@dataclass(frozen=True)
class Case:
    ramp_seconds: float
    dwell_seconds: float
    rounding: str | None  # Declared in "steps", or done by the "actuator".
    has_readback: bool
    offset: float
    apply_seconds: float
    read_seconds: float
    hold_value: float | None
    writer: str  # A "controller", or a tuner that is "recording", "silent" or "converged".
    is_fenced: bool
    has_watchdog: bool
    is_dated: bool
    is_sender: bool
    tuned_value: float
    event: str | None
    event_time: float
    save_seconds: float
    limits: tuple[float, float] = (LOW, HIGH)
    scrape_seconds: float = 0  # The interval of the read-back's samples, if it is dated.
    scrape_phase: float = 0
    sample_delay_seconds: float = 0  # From a sample's timestamp until a read returns it.

    @property
    def rate(self):
        return (HIGH - NEUTRAL) / self.ramp_seconds if self.ramp_seconds else None

    @property
    def max_sample_age(self):
        return self.scrape_seconds + self.sample_delay_seconds

    @property
    def unrecorded_wait_seconds(self):
        """Without records, a hold starts and a stop ends only with a sample (docs/sidecar.md)."""
        return self.max_sample_age if self.writer in ("controller", "silent") else 0

    @property
    def hold_end(self):
        """The planner's longest hold."""
        return HOLD_START + CAP_SECONDS - 2 * (TRIAL_SECONDS + self.ramp_seconds + self.dwell_seconds)


def draw_case(seed):
    rng = random.Random(seed)
    ramp_seconds, dwell_seconds = rng.choice([0, 0, 20, 47, 90]), rng.choice([0, 0, 30, 70])
    writer = rng.choice(["controller", "recording", "silent", "converged"])
    event = rng.choice(EVENTS)
    apply_seconds, read_seconds = rng.choice([(0, 0), (0, 0), (1, 0.5), (2.5, 1.5), (0, 3), (6.5, 0)])
    edges = [HOLD_START - ramp_seconds - TRIAL_SECONDS, *itertools.chain(*PULSES)]
    edges.append(HOLD_START + CAP_SECONDS - 2 * (TRIAL_SECONDS + ramp_seconds + dwell_seconds))
    is_near_edge = rng.random() < 0.7
    return Case(
        ramp_seconds,
        dwell_seconds,
        rng.choice([None, None, "steps", "actuator"]),
        bool(ramp_seconds) or writer in ("controller", "silent") or rng.random() < 0.5,
        rng.choice([0, 0, 0.08, -0.08]),
        apply_seconds,
        read_seconds,
        rng.choice([None, LOW, 19.3, HIGH]),
        writer,
        is_fenced=rng.random() < 0.3,
        has_watchdog=event in ("kill", "pause") or rng.random() < 0.5,
        is_dated=rng.random() < 0.5,
        is_sender=rng.random() < 0.75,
        tuned_value=rng.choice([LOW, 17.0, NEUTRAL, 20.5, HIGH]),
        event=event,
        event_time=rng.choice(edges) + rng.uniform(-5, ramp_seconds + 20)
        if is_near_edge
        else rng.uniform(850, 2100),
        save_seconds=rng.choice([0, 0.1, 2.5]),
    )


def draw_scraped_case(seed):
    rng = random.Random(f"scrape {seed}")
    scrape_seconds = rng.choice([2, 15, 60])
    return dataclasses.replace(
        draw_case(seed),
        has_readback=True,
        scrape_seconds=scrape_seconds,
        scrape_phase=rng.uniform(0, scrape_seconds),
        sample_delay_seconds=rng.choice([0, 0, 1, 10]),
    )


class CaseHarness(Harness):
    def __init__(self, case):
        convert = (lambda value: round(2 * value) / 2) if case.rounding == "actuator" else float
        plant = Equipment(convert, case.offset, case.apply_seconds, case.read_seconds, case.is_fenced)
        plant.writes[0] = plant.writes[0]._replace(value=case.tuned_value)
        loop = create_ramping_loop(
            case.rate,
            channels=(Channel("temperature", max=30),),
            min_dwell_seconds=case.dwell_seconds,
            fenced_actuator=case.is_fenced,
            max_apply_seconds=TRIAL_SECONDS,
        )
        super().__init__(
            loop,
            replace(SETTINGS, max_hold_seconds=CAP_SECONDS, min_rest_seconds=100),
            plant,
            EncodingStorage(),
        )
        self.storage.save_seconds = case.save_seconds
        self.case, self.is_controller_paused, self.has_veto = case, False, False
        self.undisturbed_values = []
        self.trials = []  # The start of each, and the value in force then.

    def read_channels(self):
        value, now = self.plant.temperature, np.float64(get_time())
        return {"temperature": DatedReading(value, now - 1, now) if self.case.is_dated else value}

    async def read_parameters(self):
        case, values = self.case, await self.plant.read_parameters()
        if not case.scrape_seconds:
            return values
        time = get_time() - case.sample_delay_seconds
        time -= (time - case.scrape_phase) % case.scrape_seconds
        return {"setpoint": DatedReading(self.plant.get_value_at(time) + case.offset, time, get_time())}

    async def apply_actuation(self, actuation):
        """Like a request, the write continues if its process dies."""
        await asyncio.shield(asyncio.get_running_loop().root.start_task(self.plant.apply(actuation)))
        if self.case.writer == "recording":
            self.agent.record_parameters(actuation)

    async def run_tuner(self):
        case, options = self.case, {}
        if case.writer == "controller":
            options["pause_controller"] = lambda: setattr(self, "is_controller_paused", True)
            options["resume_controller"] = lambda: setattr(self, "is_controller_paused", False)
        await self.start_agent(
            apply=self.apply_actuation,
            read=self.read_channels,
            read_parameters=self.read_parameters if case.has_readback else None,
            can_participate=lambda: not self.has_veto,
            steps={"setpoint": 0.5} if case.rounding == "steps" else None,
            limits={"setpoint": case.limits},
            **options,
        )
        agent = self.agent
        agent.set_hold_parameters(case.hold_value and {"setpoint": case.hold_value})
        for index in itertools.count():
            async with agent.trial() as trial:
                self.trials.append((get_time(), value := self.plant.value))
                # It records what it has chosen. Its writes would hide a wrong restore, so it makes none.
                is_new = case.writer == "recording" or (case.writer == "converged" and index == 0)
                if is_new and get_time() < HOLD_START:
                    agent.record_parameters({"setpoint": case.tuned_value})
                await asyncio.sleep(TRIAL_SECONDS * 0.7)
            if not trial.is_disturbed:
                self.undisturbed_values.append(value)

    def start_process(self):
        self.process = Process(asyncio.get_running_loop(), "tuner")
        self.tuner_task = self.process.start_task(self.run_tuner())

    async def inject_event(self):
        event, plant, start = self.case.event, self.plant, get_time()
        if event in ("kill", "restart"):
            self.process.kill()
            self.agent.terminate()
        match event:
            case "restart":
                await asyncio.sleep(2)
                self.start_process()
            case "pause":
                self.process.pause()
            case "stop":
                self.service.send_message(StopState(("stop-1",)))
            case "cancel":
                self.service.send_message(CancelRound(1))
            case "veto":
                self.has_veto = True
            case "abort":
                while not self.agent.is_held and get_time() < HOLD_START:  # It affects only a current hold.
                    await asyncio.sleep(1)
                self.agent.abort_experiment()
            case "violation":
                plant.temperature = 31
            case "close":
                self.tuner_task.cancel()
                await self.agent.close()
            case "failed reads":
                plant.fails_read = lambda: get_time() < start + STEP_SECONDS
            case "rejected writes":
                plant.rejects_write = lambda: get_time() < start + 8 * TRIAL_SECONDS

    async def start_round(self):
        case = self.case
        self.start_process()
        await asyncio.sleep(1)
        if case.has_watchdog:
            self.watchdog_task = asyncio.create_task(self.agent.create_watchdog().run())
        self.service.assign_round(*([PULSES] if case.is_sender else []), hold=(HOLD_START, case.hold_end))

    async def run_round(self):
        await self.start_round()
        await sleep_until(self.case.event_time)
        await self.inject_event()
        await sleep_until(HOLD_START + CAP_SECONDS + 600)


def check_limits(case, writes):
    assert all(case.limits[0] <= write.value <= case.limits[1] for write in writes)
    if case.rounding:
        assert all(write.value % 0.5 == 0 for write in writes)
    # A fence ends a push with one write. Only a paused agent leaves that to it, or one that cannot write.
    if case.rate and not (case.is_fenced and case.event in ("pause", "rejected writes")):
        stair_height = case.rate * max(
            case.apply_seconds + STEP_SECONDS, 2 * STEP_SECONDS * bool(case.read_seconds)
        )
        stair_height += 0.5 * bool(case.rounding) + abs(case.offset)
        process_count = 2 if case.event in DEATHS else 1  # Each starts with a stair of its own.
        assert compute_slew_excess(writes, case.rate) <= process_count * stair_height + 1e-3
    changes = [write for before, write in itertools.pairwise(writes) if write.value != before.value]
    if case.event not in (*URGENT_EVENTS, *DEATHS):
        for write, following in itertools.pairwise(changes):
            has_reached_extreme = (
                write.token and write.value in (LOW, HIGH) and not (case.rounding and case.rate)
            )
            if has_reached_extreme or not case.rate:
                assert following.time - write.time >= case.dwell_seconds - 1e-3


def check_return_to_neutral(case, writes):
    """After the event, the push is over within the time that the documentation allows."""
    call_seconds = 2 * (case.apply_seconds + case.read_seconds)
    delay = {"pause": math.inf, "failed reads": math.inf, "rejected writes": math.inf, None: math.inf}.get(
        case.event, TRIAL_SECONDS + (0 if case.event in (*URGENT_EVENTS, "kill") else case.dwell_seconds + 2)
    )
    late_seconds = {
        "pause": TRIAL_SECONDS + case.ramp_seconds + STEP_SECONDS + case.max_sample_age * bool(case.rate),
        "rejected writes": 9 * TRIAL_SECONDS,
    }
    for index, (start, end) in enumerate(PULSES if case.is_sender else ()):
        if not any(write.token and start <= write.time < end for write in writes):
            continue
        assert start < case.event_time + delay
        planned_end = end + late_seconds.get(case.event, 0) + TRIAL_SECONDS / 2
        is_interrupted = case.event_time < end + case.ramp_seconds
        fall_time = min(planned_end, case.event_time + delay)
        if is_interrupted and case.event in DEATHS:
            fall_time = max(
                fall_time, min(case.event_time + delay, planned_end + case.dwell_seconds + TRIAL_SECONDS)
            )
        deadline = fall_time + case.ramp_seconds + call_seconds
        value = [write.value for write in writes if write.time <= deadline][-1]
        # A replacement goes straight to the tuner's value, which may be on the push's side of neutral.
        sign = -1 if index else 1
        assert sign * value <= max(sign * NEUTRAL, sign * case.tuned_value) + abs(case.offset) + 1e-9


def check_restore(case, harness):
    writes = harness.plant.writes
    # The offset of a value that only a reading shows is unknown.
    is_known = case.writer in ("recording", "converged") or case.rounding
    expected = pytest.approx(case.tuned_value, abs=1e-9 + (0 if is_known else abs(case.offset)))
    cap_time = HOLD_START - TRIAL_SECONDS - case.ramp_seconds - case.dwell_seconds + CAP_SECONDS
    # The lead of the watchdog's restore covers a quarter of a trial of its calls.
    cap_time += 2 * (case.apply_seconds + case.read_seconds) * (case.event in DEATHS)
    assert writes[-1].value == expected
    assert not harness.is_controller_paused
    if case.event != "rejected writes":
        assert all(write.value == expected for write in writes if write.time > cap_time)
        assert harness.plant.get_value_at(cap_time) == expected
        assert all(value == expected for value in harness.undisturbed_values)
        # A restarted agent that waits for a sample lets trials resume before its restore.
        if not (case.scrape_seconds and case.event == "restart"):
            assert all(value == expected for _, value in harness.trials)
    if case.event == "stop":  # L13. The first trial also waits for the restore's dwell time.
        seconds = 2 * (TRIAL_SECONDS + case.ramp_seconds) + case.dwell_seconds + case.unrecorded_wait_seconds
        assert any(0 <= time - case.event_time <= seconds for time, _ in harness.trials)
    if case.event not in ("kill", "pause", "close"):
        assert any(cap_time - 1 <= time <= cap_time + TRIAL_SECONDS for time, _ in harness.trials)


def check_reports(case, service):
    releases = service.list_messages(ReleaseLease)
    if service.tokens and (case.event != "pause" or case.is_fenced) and case.event_time > PULSES[0][0]:
        assert [release.token for release in releases][:1] == [1]
    if case.event == "violation" and HOLD_START < case.event_time < case.hold_end - TRIAL_SECONDS:
        assert service.list_messages(GuardrailViolation)[0].value == 31
    if case.event is None:
        [observation] = service.list_observations()
        assert observation.abort_reason is None
        assert observation.start - SERVICE_OFFSET <= HOLD_START + TRIAL_SECONDS + case.unrecorded_wait_seconds
        assert observation.end - SERVICE_OFFSET == case.hold_end
        assert [(x.void_reason, len(x.pulses), x.applied_fraction) for x in releases] == [
            (None, len(PULSES), 1)
        ] * case.is_sender


def check_seed(seed, draw=draw_case):
    async def run_case():
        harness = CaseHarness(case)
        await harness.run_round()
        check_limits(case, harness.plant.writes)
        check_return_to_neutral(case, harness.plant.writes)
        check_restore(case, harness)
        check_reports(case, harness.service)

    case = draw(seed)
    try:
        VirtualEventLoop().run_main(run_case())
    except AssertionError as error:
        error.add_note(f"{seed=}: {case}")
        raise


@pytest.mark.parametrize("first_seed", range(0, SEED_COUNT, 50))
def test_options_keep_every_limit_and_deadline(first_seed):
    for seed in range(first_seed, first_seed + 50):
        check_seed(seed)


@pytest.mark.parametrize("first_seed", range(0, SCRAPED_SEED_COUNT, 50))
def test_options_keep_every_limit_and_deadline_with_a_scraped_readback(first_seed):
    for seed in range(first_seed, first_seed + 50):
        check_seed(seed, draw_scraped_case)


async def wait_for_value(plant, since, predicate):
    await sleep_until(since)
    while not predicate(plant.value):
        await asyncio.sleep(0.25)


async def run_outage(harness, fails_reads):
    """Return once the tuner has begun a trial. The actuator is offline until then."""
    plant, trial_count = harness.plant, len(harness.trials)
    plant.rejects_write, plant.fails_read = lambda: True, lambda: fails_reads
    while len(harness.trials) == trial_count:
        await asyncio.sleep(0.25)
    # A write that was decided during the outage is rejected too.
    end = get_time() + harness.case.apply_seconds + harness.case.read_seconds
    plant.rejects_write, plant.fails_read = lambda: get_time() <= end, lambda: False


async def check_value_beyond_an_extreme(case, rng):
    value = rng.choice([LOW - 1.5, HIGH + 0.5, HIGH + 2])
    case = dataclasses.replace(case, tuned_value=value, limits=(LOW - 2, HIGH + 2), rounding="steps")
    harness = CaseHarness(dataclasses.replace(case, dwell_seconds=0, is_sender=False))
    await harness.run_round()
    check_limits(harness.case, harness.plant.writes)
    assert len(harness.plant.writes) > 1 and harness.plant.value == value


async def check_outage_during_the_restore(case, rng):
    """The restore is completed, unless the tuner writes a value of its own."""
    harness = CaseHarness(case := dataclasses.replace(case, tuned_value=HIGH, hold_value=None))
    plant, threshold = harness.plant, rng.uniform(NEUTRAL + 1, HIGH - 2)
    await harness.start_round()
    await wait_for_value(plant, case.hold_end - 1, lambda value: value > threshold)
    await run_outage(harness, fails_reads=rng.random() < 0.7)
    if (expected := rng.choice([LOW, 17.0, 17.5, HIGH])) != HIGH:
        plant.set_value(expected)
    await asyncio.sleep(600)
    assert plant.value == pytest.approx(expected, abs=abs(case.offset) + 1e-9)


async def check_close_after_an_outage(case, rng):
    harness = CaseHarness(case := dataclasses.replace(case, is_sender=True, has_watchdog=False))
    await harness.start_round()
    await wait_for_value(harness.plant, PULSES[0][0], lambda value: value == HIGH)
    await run_outage(harness, fails_reads=False)
    await asyncio.sleep(rng.uniform(0, case.ramp_seconds))
    harness.tuner_task.cancel()
    await harness.agent.close()
    assert harness.plant.value == pytest.approx(case.tuned_value, abs=abs(case.offset) + 1e-9)


async def check_watchdog_with_slow_reads(case, rng):
    options = {"apply_seconds": 0, "read_seconds": rng.uniform(0, 0.45) * TRIAL_SECONDS, "is_sender": False}
    case = dataclasses.replace(case, tuned_value=HIGH, hold_value=None, has_watchdog=True, **options)
    harness = CaseHarness(dataclasses.replace(case, event=rng.choice(["pause", "kill"]), event_time=1300))
    await harness.run_round()
    cap_time = HOLD_START - TRIAL_SECONDS - case.ramp_seconds - case.dwell_seconds + CAP_SECONDS
    assert harness.plant.get_value_at(cap_time) == pytest.approx(HIGH, abs=abs(case.offset) + 1e-9)


async def check_other_writer_during_a_fall(case, rng):
    options = {"is_sender": True, "read_seconds": min(case.read_seconds, 0.5), "apply_seconds": 0}
    harness = CaseHarness(dataclasses.replace(case, tuned_value=LOW, **options))
    plant, threshold = harness.plant, rng.uniform(HIGH - 1.5, HIGH)
    await harness.start_round()
    await wait_for_value(plant, PULSES[0][1] - 1, lambda value: value < threshold)
    plant.set_value(value := rng.choice([NEUTRAL, NEUTRAL + 0.5]))
    written_at = get_time()
    await sleep_until(PULSES[1][0])
    assert max(plant.list_values(since=written_at)) <= value + abs(case.offset)
    assert harness.service.list_void_reasons() == [VoidReason.ACTUATOR_ERROR]


@pytest.mark.parametrize(
    "check_scenario",
    [
        check_value_beyond_an_extreme,
        check_outage_during_the_restore,
        check_close_after_an_outage,
        check_watchdog_with_slow_reads,
        check_other_writer_during_a_fall,
    ],
)
def test_options_survive_an_interrupted_ramp(check_scenario):
    for seed in range(RAMP_SEED_COUNT):
        rng = random.Random(f"ramp {seed}")
        ramp_seconds = rng.choice([47, 90])
        case = dataclasses.replace(draw_case(seed), event=None, has_readback=True, ramp_seconds=ramp_seconds)
        try:
            VirtualEventLoop().run_main(check_scenario(case, rng))
        except AssertionError as error:
            error.add_note(f"{seed=}: {case}")
            raise


@pytest.mark.parametrize("seed", range(10))
def test_loops_with_options_get_their_verdicts_from_the_real_service(seed, monkeypatch):
    rng = random.Random(seed)
    cases = {loop_id: draw_case(rng.random()) for loop_id in "abc"}

    def create_agent(loop_id, apply, read, read_parameters, **options):
        case = cases[loop_id]

        async def apply_slowly(actuation):
            await asyncio.sleep(case.apply_seconds)
            apply(actuation)

        def read_channels():
            now = np.float64(get_time())
            return {name: DatedReading(x, now, now) if case.is_dated else x for name, x in read().items()}

        def read_with_offset():
            return {"cap": read_parameters()["cap"] + case.offset / 3}

        agent = VirtualAgent(
            loop_id,
            apply=apply_slowly,
            read=read_channels,
            read_parameters=read_parameters and read_with_offset,
            steps={"cap": 0.125} if case.rounding else None,
            **options,
        )
        agent.set_hold_parameters(case.hold_value and {"cap": (case.hold_value - LOW) / 3})
        return agent

    monkeypatch.setattr(loop_host, "VirtualAgent", create_agent)
    monkeypatch.setattr(loop_host.LoopHost, "batches_reads", False)
    loops = [
        build_loop(
            loop_id,
            parameters={"cap": Parameter(0, 1, 2, (case.ramp_seconds and 1 / case.ramp_seconds) or None)},
            min_dwell_seconds=case.dwell_seconds,
            fenced_actuator=case.is_fenced,
        )
        for loop_id, case in cases.items()
    ]
    harness = SweepHarness(loops)

    @harness.run_script
    async def run_test():
        await harness.finish_sweep()
        await harness.assert_complete_map()
        assert not (await harness.read_last_sweep()).progress.voids
