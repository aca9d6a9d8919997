import math

import pytest
from msgspec.structs import replace

from vantra.fleet.model import Fleet, Loop, Parameter, Resource
from vantra.fleet.topology import Topology
from vantra.leasing import rules
from vantra.leasing.tokens import create_epoch, raise_token_offset
from vantra.protocol.messages import ReleaseLease
from vantra.protocol.records import AppliedPulse, LeaseState, VoidReason
from vantra.protocol.rounds import Experiment, Pulse

TOPOLOGY = Topology(Fleet((Resource("r"),), (Loop("a", ("r",), parameters={"x": Parameter(0, 1, 2)}),)))
EXPERIMENT = Experiment("1-0", "a", (Pulse(10, 70, 0),))
LEASE = replace(rules.grant_lease(EXPERIMENT, TOPOLOGY, "first", 0), token=7)
RELEASE = ReleaseLease("1-0", 7, (AppliedPulse(10, 11, 70, 71),))


@pytest.mark.parametrize(
    ("now", "error", "is_in_time"), [(89, 0.5, True), (89, 1, False), (90, 0, False), (1, math.inf, False)]
)
def test_unmarked_expiry_prevents_renewal_and_completion(now, error, is_in_time):
    renewed = rules.renew_lease(LEASE, EXPERIMENT, TOPOLOGY, now, error)
    released = rules.release_lease(LEASE, RELEASE, "first", None, now, error)
    assert renewed.state is (LeaseState.ACTIVE if is_in_time else LeaseState.QUARANTINED)
    assert released.state is (LeaseState.COMPLETED if is_in_time else LeaseState.VOIDED)


def test_renewals_cannot_postpone_the_quarantine_of_a_push_that_never_ends():
    lease = LEASE
    for now in range(0, 200, 30):
        lease = rules.renew_lease(lease, EXPERIMENT, TOPOLOGY, now, 0)
    assert (lease.state, lease.expires_at) == (LeaseState.QUARANTINED, EXPERIMENT.end + 90)


def test_quarantined_lease_is_not_completed_by_a_node_whose_clock_is_behind():
    lease = rules.release_lease(rules.expire_lease(LEASE), RELEASE, "first", None, 80, 0)
    assert (lease.state, lease.void_reason) == (LeaseState.VOIDED, VoidReason.LEASE_EXPIRED)


def test_release_with_another_token_is_no_proof():
    assert rules.release_lease(LEASE, replace(RELEASE, token=6), "first", None, 80, 0) == LEASE


@pytest.mark.parametrize("state", [LeaseState.COMPLETED, LeaseState.VOIDED, LeaseState.CANCELLED])
def test_closed_lease_never_changes(state):
    lease = replace(LEASE, state=state)
    assert rules.expire_lease(lease) == lease
    assert rules.renew_lease(lease, EXPERIMENT, TOPOLOGY, 20, 0) == lease
    assert rules.release_lease(lease, RELEASE, "first", None, 80, 0) == lease
    assert rules.void_lease(lease, VoidReason.CANCELLED, 80) == lease


@pytest.mark.parametrize(
    ("edges", "now", "expected"),
    [
        ([(9, 12, 70, 77)], 77, True),
        ([(10, 18, 70, 71)], 72, False),
        ([(10, 11, 60, 71)], 72, False),
        ([(11, 10, 70, 71)], 72, False),
        ([(10, math.nan, 70, 71)], 72, False),
        ([(10, 11, 70, 71)], 30, False),
        ([], 72, False),
    ],
)
def test_pulses_must_match_the_plan(edges, now, expected):
    pulses = tuple(AppliedPulse(*row) for row in edges)
    assert rules.matches_plan(pulses, EXPERIMENT, TOPOLOGY, now) is expected


def test_reported_token_cannot_exhaust_the_token_range():
    with pytest.raises(ValueError, match="highest_token"):
        raise_token_offset(create_epoch(1.8e9, 1), 2**53, 1)
