"""Saves the recordings of a hold in a diagnosis round. Such a hold never reaches the detector."""

from collections import Counter

from msgspec.structs import replace

from vantra.coordinator.analysis.outcomes import HoldReport, build_report_put
from vantra.detection.analysis import HoldContext
from vantra.diagnosis.recordings import record_hold
from vantra.protocol.records import LeaseState, Observation
from vantra.store.diagnoses import DiagnosisRepository
from vantra.store.interface import Compare, Store


async def save_recordings(
    store: Store, observation: Observation, context: HoldContext, report: HoldReport, round_guard: Compare
) -> None:
    """The report comes last, so the leader has every recording once the round has finished."""
    recordings, voids = record_hold(observation, context)
    for recording in recordings:
        await DiagnosisRepository(store).save_recording(
            context.round_index.plan.diagnosis_id, recording, round_guard
        )
    completed_ids = {x.experiment_id for x in context.leases if x.state is LeaseState.COMPLETED}
    void_counts = Counter(reason for name, reason in voids.items() if name in completed_ids)
    report = replace(report, void_counts=void_counts)
    put = build_report_put(observation.round_id, observation.loop, report)
    await store.commit([round_guard, Compare(put.key, 0)], [put])
