"""Saves the receiver's hold in a round of an investigation. Such a hold never reaches the detector."""

from vantra.coordinator.analysis.outcomes import HoldReport, build_report_put
from vantra.coordinator.round_feed import ActiveRound
from vantra.detection.analysis import HoldContext
from vantra.investigation.recordings import build_recording
from vantra.protocol.records import Observation
from vantra.protocol.rounds import HoldPosition
from vantra.store.interface import Compare, Store
from vantra.store.investigations import InvestigationRepository


def is_investigated(active_round: ActiveRound, loop_id: str) -> bool:
    return active_round.index.holds[loop_id].position is HoldPosition.CURRENT


async def save_investigation_hold(
    store: Store,
    active_round: ActiveRound,
    observation: Observation,
    context: HoldContext,
    report: HoldReport,
) -> None:
    """The report comes last, so the leader has the recording once the round has finished."""
    guard, investigation_id = active_round.retained_guard, active_round.index.plan.priority_id
    if is_investigated(active_round, observation.loop):
        recording = build_recording(observation, context)
        await InvestigationRepository(store).save_recording(investigation_id, recording, guard)
    put = build_report_put(observation.round_id, observation.loop, report)
    await store.commit([guard, Compare(put.key, 0)], [put])
