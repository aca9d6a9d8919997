"""Which jobs of a diagnosis start together."""

import pytest
from msgspec.structs import replace

from tests.diagnosis.response_model import create_sender
from vantra.fleet.model import Fleet, Resource, Settings
from vantra.fleet.topology import Topology
from vantra.planning.diagnoses.groups import group_jobs
from vantra.planning.diagnoses.jobs import Job


@pytest.mark.parametrize(
    ("settings", "held_limit", "expected"),
    [
        (Settings(), 9, [["a", "c"], ["b"]]),
        (Settings(), 2, [["a"], ["c"], ["b"]]),
        (Settings(max_concurrent_pushes=1), 9, [["a"], ["c"], ["b"]]),
    ],
)
def test_jobs_share_a_hold_only_within_the_locks_and_limits(settings, held_limit, expected):
    resources = {"a": "x", "b": "x", "c": "y"}
    loops = tuple(replace(create_sender(), id=name, resources=(x,)) for name, x in resources.items())
    topology = Topology(Fleet((Resource("x"), Resource("y")), loops, settings))
    jobs = [Job(x, [], [x, "receiver"], length, [], []) for x, length in {"a": 30, "b": 10, "c": 20}.items()]
    groups = group_jobs(topology, jobs, held_limit)
    assert [[job.sender for job in group.jobs] for group in groups] == expected
    assert groups[0].hold_lengths["receiver"] == 30
