# A coupling whose active hours end soon after its first look was cleared

**Found by** a test of six couplings that end 36 minutes into the sweep. All show in their first look, at 12 standard errors.

**Cause.** An unconfirmed response is ruled out by a look within an hour of its time of day, on either side. The second look at one pair came 48 minutes after
the first, when the coupling had ended. The rule is old, but the order of rounds decides how often it applies: with seeds 1 to 4, 3c45936b cleared 5 of 24 pairs, and
a later planner 10. The rule on raw readings changes none of them.

**Fix.** If two probes of a sender show rare responses of opposite signs within an hour, both sides are required, as for a confirmed coupling. Seeds 0 to 4 then confirm
all 30 pairs, where 15 had been cleared. A response to only one probe still needs one side, as the contract states: the other side needs the next day, so requiring it
after every rare disturbance would lengthen most sweeps of dirty fleets.

**Test.** `test_coupling_that_shows_near_the_edge_of_its_hours_is_confirmed_and_stays` in `tests/detection/test_recurrence.py`.
