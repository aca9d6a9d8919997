# Timeouts that outlast their cause can be cleared on a channel that has some at neutral

Status: open

**Found by** an independent test of verdicts (1 of 8 pairs on real processes). 5% of the readings time out at neutral, and 65% until 45 trials after the sender was above 0.3, which its trials reach.
In simulation, 2 of 30 pairs were cleared within 14 rounds, with bounds of 0.9 and 1.4 for an effect of 2,940, and a `release_seconds` of 61 trials. The others were still open. Earlier commits were not run.
It is the rest of [lasting_timeouts_misreported](bug-lasting_timeouts_misreported.md).

**Cause**, traced in one seed. `has_more_values` compares the washout's second half with at most 7 readings of the pulse. That reference has the usual timeouts, and the end of the release,
so only 1 of the probe's 3 looks counted as a response, and `_has_response` needs half. The comparison with the rest of the hold found the change in all 3 washouts,
but `changed_count` does not mask a probe that has a look.

**Tried, not applied.**

| 30 seeds, 14 rounds | cleared |
| --- | --- |
| Unchanged | 2 |
| The reference is the washout's last 10 readings, as `release_seconds` assumes | 8 |
| A probe stays masked after two changed washouts and no steady one | 2 |
| A probe stays masked after two changed washouts, unless the steady ones are more | 1 |

The last gain is within chance, and that rule may keep uncoupled pairs on a drifting channel open, which was not measured. A test that pools the counts of all of a probe's washouts was not built.

**Test.** `test_late_release_of_timeouts_is_not_ruled_out_on_a_channel_with_timeouts_at_neutral` in `tests/detection/test_open_releases.py`.
