"""A covariate loop's trial log reaches the analyses that name it, and a missing one delays them little."""

import asyncio
import math

import pytest
from msgspec.structs import replace

from tests.coordinator.scripted_cluster import run_on_cluster
from tests.coordinator.test_observations import build_observation, start_receiver
from vantra.coordinator.analysis import detector_service
from vantra.coordinator.analysis.trial_logs import MAX_LOG_VALUE_COUNT, TRIAL_LOG_PREFIX
from vantra.protocol.messages import Assignment, ObservationProcessed, ReportTrials, SubmitObservation
from vantra.protocol.records import TrialLog
from vantra.store.interface import Delete
from vantra.store.rounds import get_header_key, get_plan_key


@pytest.fixture
def analyzed_logs(monkeypatch):
    logs, analyze = {}, detector_service.analyze_stored_hold

    def record_logs(state, observation, context, detector):
        logs.update(context.trial_logs)
        return analyze(state, observation, context, detector)

    monkeypatch.setattr(detector_service, "analyze_stored_hold", record_logs)
    return logs


def build_log(plan):
    times = [plan.start - 5000, plan.start - 700, plan.start + 15]
    return TrialLog("a", plan.end, times, {"setpoint": [1.0, -0.25, math.nan]})


def count_log_copies(cluster):
    return sum(
        x.key.startswith(TRIAL_LOG_PREFIX)
        for items in cluster.item_stores.values()
        for x in items.list_records()
    )


async def submit_observation(cluster, receiver):
    await cluster.save_round(covariate_loops=("a", "c"))
    await cluster.sleep_until(cluster.plan.end)
    receiver.send_message(SubmitObservation(build_observation(cluster.plan)))


@run_on_cluster
async def test_log_reaches_an_analysis_on_another_node_and_is_deleted_with_its_round(cluster, analyzed_logs):
    receiver, _ = await start_receiver(cluster)
    covariate = await cluster.connect_agent(0, "a", reports_trials=True)
    await submit_observation(cluster, receiver)
    plan, (assignment,) = cluster.plan, covariate.list_messages(Assignment)
    assert (assignment.hold, assignment.report_window) == (None, (plan.start - 600, plan.end))
    await asyncio.sleep(20)
    covariate.send_message(ReportTrials(plan.id, build_log(plan)))
    await asyncio.sleep(5)
    (log,) = analyzed_logs.values()
    assert (log.loop, log.end) == ("a", plan.end)
    assert log.times == pytest.approx([plan.start - 600, plan.start + 15], abs=0.001, rel=0)
    assert log.positions["setpoint"] == pytest.approx([-0.25, math.nan], nan_ok=True)
    assert not (await cluster.store.get_range(TRIAL_LOG_PREFIX)).entries
    await asyncio.sleep(100)
    assert count_log_copies(cluster) == 2
    await cluster.store.commit([], [Delete(get_header_key(plan.id)), Delete(get_plan_key(plan.id))])
    await asyncio.sleep(100)
    assert count_log_copies(cluster) == 0


@pytest.mark.parametrize(("reports_trials", "timeout_seconds"), [(False, 1), (True, 70)])
@run_on_cluster
async def test_analysis_proceeds_without_a_missing_log(cluster, reports_trials, timeout_seconds):
    receiver, _ = await start_receiver(cluster)
    await cluster.connect_agent(0, "a", reports_trials=reports_trials)
    await submit_observation(cluster, receiver)
    await asyncio.sleep(timeout_seconds)
    assert ObservationProcessed(1) in receiver.received


@pytest.mark.parametrize(
    "fields",
    [
        {"loop": "c"},
        {"end": math.inf},
        {"times": [3.0, 2.0, 1.0]},
        {"times": [math.nan] * 3},
        {"positions": {"other": [0.0] * 3}},
        {"positions": {"setpoint": [0.0]}},
        {"positions": {"setpoint": [1e300] * 3}},
        {"times": [0.0] * MAX_LOG_VALUE_COUNT, "positions": {"setpoint": [0.0] * MAX_LOG_VALUE_COUNT}},
    ],
)
@run_on_cluster
async def test_invalid_log_is_neither_used_nor_awaited(cluster, analyzed_logs, fields):
    receiver, _ = await start_receiver(cluster)
    covariate = await cluster.connect_agent(0, "a", reports_trials=True)
    await submit_observation(cluster, receiver)
    covariate.send_message(ReportTrials(1, replace(build_log(cluster.plan), **fields)))
    await asyncio.sleep(5)
    assert ObservationProcessed(1) in receiver.received
    assert not analyzed_logs
