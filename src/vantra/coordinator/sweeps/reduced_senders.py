"""The time that a round leaves around a sender whose push has violated a guardrail."""

from collections.abc import Mapping

from vantra.coordinator.safety.amplitudes import ReducedAmplitude
from vantra.coordinator.safety.guardrails import has_guardrail
from vantra.coordinator.safety.violations import RECOVERY_TRIALS, REPORT_TRIALS, compute_effect_delay
from vantra.fleet.topology import Topology
from vantra.planning.rounds.request import GuardrailMargins


def compute_guardrail_margins(
    records: Mapping[str, ReducedAmplitude], topology: Topology
) -> dict[str, GuardrailMargins]:
    margins, loops, settings = {}, topology.loops, topology.settings
    for sender_id, record in records.items():
        if not record.applies_to(loops.get(sender_id)):
            continue
        violations, lead_seconds, gap_seconds = record.list_violations(), 0.0, 0.0
        for reporter_id in {x.reporter for x in violations if x.reporter and x.reporter in loops} - {
            sender_id
        }:
            delay = compute_effect_delay(loops[reporter_id], settings, RECOVERY_TRIALS)
            lead_seconds = max(lead_seconds, delay)
        if any(x.other_suspects for x in violations):
            reached = filter(
                has_guardrail, (loops[x] for x in (sender_id, *topology.list_receivers(sender_id)))
            )
            delays = (compute_effect_delay(x, settings, REPORT_TRIALS) for x in reached)
            gap_seconds = max(delays, default=0.0) + loops[sender_id].compute_ramp_seconds()
        margins[sender_id] = GuardrailMargins(lead_seconds, gap_seconds)
    return margins
