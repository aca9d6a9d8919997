"""Keep the time of day of a listed effect whose push the next verdict does not repeat.

A narrower range or a reduced amplitude cannot rule the effect out, but its verdict replaces the one with the
times. They apply again once a probe repeats the push.
"""

from collections import defaultdict

from vantra.detection.evidence import FormerResponse, PairEvidence
from vantra.detection.ledger import Ledger
from vantra.detection.updates.response_times import list_response_times
from vantra.fleet.coverage import list_covering_probes
from vantra.protocol.verdicts import Verdict


def _list_covering_probes(ledger: Ledger, pair: PairEvidence, response: FormerResponse) -> list[int]:
    topology = ledger.topology
    old, new = topology.find_sender(pair.sender, response.decided_at), topology.loops[pair.sender]
    return list_covering_probes(old, response.probe, response.amplitude, new, pair.amplitude)


def list_former_times(ledger: Ledger, channel_id: str) -> dict[tuple[int, int], list[float]]:
    """Return, by sender and probe, the times of the former responses that the test must rule out."""
    times = defaultdict[tuple[int, int], list[float]](list)
    for sender, pair in enumerate(ledger.pairs):
        for response in pair.former_responses:
            if response.channel == channel_id:
                for probe in _list_covering_probes(ledger, pair, response):
                    times[sender, probe] += response.times
    return times


def keep_untested_responses(ledger: Ledger, pair: PairEvidence, replaced: Verdict) -> None:
    """Add the certain effects of the `replaced` verdict whose pushes the pair's probes do not repeat."""
    for test in dict.fromkeys((x.channel, x.probe_index) for x in replaced.list_effects()):
        response = FormerResponse(
            *test, list_response_times(replaced, *test), replaced.amplitude, replaced.decided_at
        )
        if response.times and not _list_covering_probes(ledger, pair, response):
            pair.former_responses = [*pair.former_responses, response]


def drop_tested_responses(ledger: Ledger, pair: PairEvidence) -> None:
    """Forget the responses that the pair's final verdict has tested, and those of removed channels."""
    pair.former_responses = [
        x
        for x in pair.former_responses
        if any(x.channel == y.id for y in ledger.loop.channels) and not _list_covering_probes(ledger, pair, x)
    ]
