"""The order in which an investigation lists its candidates."""

from tests.investigation.harness import RECEIVER, build_loops
from vantra.experiment.lag import Lag
from vantra.fleet.model import Fleet, Resource
from vantra.fleet.topology import Topology
from vantra.investigation.cases import build_case
from vantra.investigation.ranking import Ranking, Suspect
from vantra.investigation.report import list_candidates
from vantra.investigation.search import SearchState
from vantra.protocol.investigations import InvestigationRequest


def test_likely_suspects_are_ordered_by_harm_and_all_others_by_probability():
    case = build_case(
        Topology(Fleet((Resource("feed"),), tuple(build_loops(4)))), InvestigationRequest(RECEIVER)
    )
    probabilities = {"batch-0": 0.8, "batch-1": 0.99, "batch-2": 0.12, "batch-3": 0.19}
    suspects = [
        Suspect(f"batch-{index}", "latency", effect, {"u": 1.0}, Lag(0.0), 1.0, 1, is_tentative=index == 2)
        for index, effect in enumerate((20.0, 10.0, 5.0))
    ]
    candidates = list_candidates(case, SearchState(search_count=1), Ranking(probabilities, suspects, []))
    assert [x.sender for x in candidates] == ["batch-0", "batch-1", "batch-3", "batch-2"]
