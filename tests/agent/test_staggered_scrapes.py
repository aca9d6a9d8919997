"""A18: a channel that averages several targets, which Prometheus scrapes at different times."""

import asyncio
import statistics

import pytest

from tests.agent.harness import get_time
from tests.coordinator.sweep_harness import SweepHarness, build_loop
from vantra import DatedReading
from vantra.agent.sampling import MAX_ROWS_PER_TRIAL, Sample, SampleLog
from vantra.fleet.model import Channel
from vantra.simulation.virtual import loop_host
from vantra.simulation.virtual.agent import VirtualAgent


@pytest.mark.parametrize("max_lag_seconds", [15, None])
@pytest.mark.parametrize(("target_count", "scrape_seconds"), [(2, 15), (6, 15), (30, 15), (6, 30), (6, 60)])
def test_channel_gets_its_verdicts(target_count, scrape_seconds, max_lag_seconds, monkeypatch):
    def create_agent(loop_id, read, **options):
        def scrape_target():
            samples.append((get_time(), read()["draw"]))
            del samples[:-target_count]
            event_loop.call_later(scrape_seconds / target_count, scrape_target)

        def read_mean():
            times, values = zip(*samples, strict=True)
            return {
                "draw": DatedReading(statistics.fmean(values), times[-1], get_time(), times[-1] - times[0])
            }

        samples, event_loop = [], asyncio.get_running_loop()
        event_loop.call_later(1, scrape_target)
        return VirtualAgent(loop_id, read=read_mean if loop_id == "b" else read, **options)

    monkeypatch.setattr(loop_host, "VirtualAgent", create_agent)
    monkeypatch.setattr(loop_host.LoopHost, "batches_reads", False)
    channels = (Channel("draw", max_lag_seconds=max_lag_seconds),)
    harness = SweepHarness([build_loop(loop_id, channels=channels) for loop_id in "abc"])

    @harness.run_script
    async def run_test():
        await harness.finish_sweep()
        await harness.assert_complete_map()


def test_reads_after_a_hold_do_not_raise_its_number_of_rows():
    channel_ids, read_count, delay = "abcdef", 50, 6
    samples = SampleLog(tuple(map(Channel, channel_ids)))
    for time in range(1, read_count + delay + 1):
        values = {x: DatedReading(1.0, time - delay - index / 6, time) for index, x in enumerate(channel_ids)}
        samples.append_sample(Sample(time, 0.0, values, origin=0.0))
    times, _, readings = samples.list_columns(read_count, includes_later_reads=True)
    assert len(times) <= MAX_ROWS_PER_TRIAL * read_count
    assert all(sum(value == 1 for value in column) == read_count for column in readings.values())
