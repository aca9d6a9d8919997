"""A bystander's trials during aligned trains. Each cell lasts 15 s, and receivers read it after 7.5 s."""

import asyncio
import random

import pytest
from msgspec.structs import replace

from tests.agent.harness import (
    LOOP,
    NEUTRAL,
    SERVICE_OFFSET,
    SETTINGS,
    TUNED,
    Harness,
    Write,
    get_time,
    sleep_until,
    use_virtual_time,
)
from vantra.protocol import messages
from vantra.protocol.alignment import AlignedTrain
from vantra.protocol.rounds import Hold

TRAIN_ID, START, CELL_SECONDS, CELL_COUNT = "1-0", 1500.0, 15.0, 20
END = START + CELL_COUNT * CELL_SECONDS


class Bystander(Harness):
    """Its tuner runs trials back to back, and writes `write_seconds` into each."""

    def __init__(self, loop=LOOP, settings=SETTINGS):
        super().__init__(loop, settings)
        self.service.welcome = replace(self.service.welcome, accepts_alignment=True)
        self.write_seconds, self.records_writes = 0.1, True
        self.draw_trial_seconds = lambda: CELL_SECONDS
        self.trials = []  # The time of each request, the start, and `alignment_seconds`.

    async def start_tuner(self, offset=0.0, **options):
        await self.start_agent(**options)
        await sleep_until(CELL_SECONDS + offset)
        self.tuner_task = asyncio.create_task(self._run_trials())
        await sleep_until(100)
        return self

    async def _run_trials(self):
        while True:
            requested_at = get_time()
            async with self.agent.trial() as trial:
                self.trials.append((requested_at, start := get_time(), trial.alignment_seconds))
                await asyncio.sleep(self.write_seconds)
                self.plant.writes.append(Write(get_time(), TUNED, None))
                if self.records_writes:
                    self.agent.record_parameters({"setpoint": TUNED})
                await sleep_until(start + self.draw_trial_seconds())

    def assign_train(self, hold=None, cell_count=CELL_COUNT):
        train = AlignedTrain(TRAIN_ID, START + SERVICE_OFFSET, CELL_SECONDS, cell_count)
        plan = hold and Hold(LOOP.id, hold[0] + SERVICE_OFFSET, hold[1] + SERVICE_OFFSET)
        self.service.send_message(messages.Assignment(1, plan, (), (), aligned_trains=(train,)))

    async def fetch_record(self, time=END + 60):
        await sleep_until(time)
        [report] = self.service.list_messages(messages.ReportAlignment)
        return report.record

    def list_exposed_writes(self):
        """Return the writes between the start of a cell and its reading."""
        return [x for x in self.plant.writes if START <= x.time < END and (x.time - START) % CELL_SECONDS < 8]

    def get_offer(self):
        return self.service.list_messages(messages.Availability)[-1].can_align

    def sum_blocked_seconds(self):
        return sum(start - requested_at for requested_at, start, _ in self.trials)


@pytest.mark.parametrize("offset", [0.0, 3.0, 7.0, 11.0, 14.5])
@use_virtual_time
async def test_tuner_with_trials_of_one_cell_waits_once_at_most(offset):
    bystander = await Bystander().start_tuner(offset)
    assert bystander.get_offer()
    bystander.assign_train()
    record = await bystander.fetch_record()
    assert record.is_aligned(TRAIN_ID)
    assert not bystander.list_exposed_writes()
    assert sum(START < start < END for _, start, _ in bystander.trials) >= CELL_COUNT - 1
    assert record.wait_seconds == pytest.approx(bystander.sum_blocked_seconds(), abs=0.01)
    assert record.wait_seconds == pytest.approx(sum(x[2] for x in bystander.trials))
    assert record.wait_seconds < 11


@pytest.mark.parametrize("mean_seconds", [2.0, 15.0, 70.0])
@use_virtual_time
async def test_tuner_with_other_trial_lengths_is_aligned_and_its_waits_are_counted(mean_seconds):
    bystander, rng = await Bystander().start_tuner(), random.Random(1)
    bystander.draw_trial_seconds = lambda: mean_seconds * rng.uniform(0.5, 1.5)
    bystander.assign_train()
    record = await bystander.fetch_record()
    assert record.is_aligned(TRAIN_ID)
    assert not bystander.list_exposed_writes()
    assert 0 < record.wait_seconds == pytest.approx(bystander.sum_blocked_seconds(), abs=0.05)
    assert all(start - requested_at < CELL_SECONDS for requested_at, start, _ in bystander.trials)


@use_virtual_time
async def test_trials_never_wait_for_the_network():
    bystander = await Bystander().start_tuner(3.0)
    bystander.assign_train()
    await sleep_until(START - 100)
    bystander.service.disconnect_agent()
    await sleep_until(END + 100)
    assert 0 < bystander.sum_blocked_seconds() < CELL_SECONDS
    bystander.service.is_reachable = True
    assert (await bystander.fetch_record(END + 400)).is_aligned(TRAIN_ID)


@pytest.mark.parametrize("fault", ["late write", "unrecorded trial", "write outside a trial", "clock step"])
@use_virtual_time
async def test_record_shows_a_missed_alignment(fault):
    bystander = await Bystander().start_tuner(11.0)
    bystander.assign_train()
    await sleep_until(START + 100)
    if fault == "write outside a trial":
        bystander.tuner_task.cancel()
        await sleep_until(START + 107)
        bystander.agent.record_parameters({"setpoint": TUNED})
    bystander.write_seconds += 6 * (fault == "late write")
    bystander.records_writes = fault != "unrecorded trial"
    bystander.service.clock_step = 4.0 * (fault == "clock step")
    await sleep_until(START + 115)
    bystander.write_seconds, bystander.records_writes = 0.1, True
    assert not (await bystander.fetch_record()).is_aligned(TRAIN_ID)
    assert bystander.get_offer() == (fault == "clock step")


@use_virtual_time
async def test_offer_returns_a_day_after_a_late_write():
    bystander = await Bystander().start_tuner()
    bystander.write_seconds = 5.0
    await sleep_until(200)
    bystander.write_seconds = 0.1
    await sleep_until(23 * 3600)
    assert not bystander.get_offer()
    await sleep_until(25 * 3600)
    assert bystander.get_offer()


@pytest.mark.parametrize("limitation", ["controller", "veto", "no records", "slow writes"])
@use_virtual_time
async def test_loop_that_cannot_align_neither_offers_it_nor_waits(limitation):
    bystander = Bystander()
    bystander.records_writes = limitation != "no records"
    bystander.write_seconds = 3.0 if limitation == "slow writes" else 0.1
    options = {
        "controller": {"pause_controller": lambda: None, "resume_controller": lambda: None},
        "veto": {"can_participate": lambda: True},
    }
    await bystander.start_tuner(3.0, **options.get(limitation, {}))
    assert not any(x.can_align for x in bystander.service.list_messages(messages.Availability))
    bystander.assign_train()
    assert not (await bystander.fetch_record()).is_aligned(TRAIN_ID)
    assert not bystander.sum_blocked_seconds()


@use_virtual_time
async def test_assignment_that_arrives_during_the_train_is_not_claimed():
    bystander = await Bystander().start_tuner(3.0)
    await sleep_until(START + 20)
    bystander.assign_train()
    assert not (await bystander.fetch_record()).is_aligned(TRAIN_ID)


@pytest.mark.parametrize("cause", ["stop", "cancellation", "abort"])
@use_virtual_time
async def test_waiting_trial_starts_at_once_if_its_train_ends(cause):
    bystander = await Bystander().start_tuner(1.0)
    bystander.assign_train()
    await sleep_until(START + 2)
    if cause == "abort":
        bystander.agent.abort_experiment()
    else:
        bystander.service.send_message(
            messages.StopState(("a",)) if cause == "stop" else messages.CancelRound(1)
        )
    record = await bystander.fetch_record(START + 10)
    assert not record.is_aligned(TRAIN_ID)
    assert record.wait_seconds == pytest.approx(1, abs=0.1) == bystander.sum_blocked_seconds()


@pytest.mark.parametrize("trial_seconds", [15.0, 19.0, 23.0])
@use_virtual_time
async def test_hold_may_start_and_end_within_a_train(trial_seconds):
    bystander = await Bystander().start_tuner(3.0)
    bystander.draw_trial_seconds = lambda: trial_seconds
    bystander.assign_train(hold=(START + 90, START + 180))
    record = await bystander.fetch_record()
    assert record.is_aligned(TRAIN_ID)
    assert bystander.plant.get_value_at(START + 120) == NEUTRAL
    # Only the restore, whose time and values are fixed in advance, falls before a reading.
    assert [round(x.time - START) for x in bystander.list_exposed_writes()] == [180]
    [observation] = bystander.service.list_observations()
    held_seconds = observation.end - observation.start + record.wait_seconds
    assert held_seconds == pytest.approx(bystander.sum_blocked_seconds(), abs=0.5)


@use_virtual_time
async def test_hold_that_ends_early_before_a_reading_is_a_missed_alignment():
    bystander = await Bystander().start_tuner(3.0, read_parameters=lambda: bystander.plant.read_parameters())
    bystander.assign_train(hold=(START + 90, START + 250))
    await sleep_until(START + 133)
    bystander.plant.writes.append(Write(get_time(), 21.0, None))
    record = await bystander.fetch_record()
    assert bystander.service.list_observations()[0].abort_reason
    assert not record.is_aligned(TRAIN_ID)


@use_virtual_time
async def test_waits_count_toward_the_hold_cap():
    bystander = await Bystander().start_tuner(3.0, max_hold_seconds=100)
    bystander.draw_trial_seconds = lambda: 1.0
    bystander.assign_train(cell_count=60)
    record = await bystander.fetch_record(START + 61 * CELL_SECONDS)
    assert 85 < bystander.sum_blocked_seconds() <= 100
    assert not record.is_aligned(TRAIN_ID)


@pytest.mark.parametrize(("cap", "lead"), [(100, 3.0), (100, 9.0), (104, 3.0), (108, 9.0)])
@use_virtual_time
async def test_hold_and_its_adjacent_waits_stay_within_the_cap(cap, lead):
    bystander = await Bystander().start_tuner(3.0, max_hold_seconds=cap)
    bystander.draw_trial_seconds = lambda: 2.0
    bystander.assign_train(hold=(START + 15 + lead, START + 300))
    await sleep_until(END)
    assert (
        cap - CELL_SECONDS < max(start - requested_at for requested_at, start, _ in bystander.trials) <= cap
    )
