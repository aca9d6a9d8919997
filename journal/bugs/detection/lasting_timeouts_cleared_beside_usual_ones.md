# Timeouts that outlasted their cause were cleared on a channel that has some at neutral

**Found by** an independent test of verdicts (1 of 8 pairs on real processes). 5% of the readings time out at neutral, and 65% until 45 trials after the sender was above 0.3, which its trials reach.
It is the rest of [lasting_timeouts_misreported](lasting_timeouts_misreported.md).

**Cause.** Each washout was judged alone, by its second half against at most 7 readings of the pulse. That reference has the usual timeouts and the end of the release,
so most looks showed no response, and some washouts passed for steady.

**Fix.** `score_releases` pools the counts of all holds, for each release up to the washout's length. It compares a constant rate, one that is high after the sender's trials,
and one that is high after the probe's pulses too. While the last is possible, no washout is steady and the probe stays masked. From three washouts on, that score also makes the probe a suspect, and starts its shape search.

| rate at neutral and pushed, release | before: cleared, coupled | after: cleared, coupled |
| --- | --- | --- |
| 5% and 65%, 45 trials; 10 seeds | 2, 8 | 0, 10 |
| 10% and 50%, 55 trials; 5 seeds | 5, 0 | 0, 0 |

**Cost.** Uncoupled fleets with constant rates of 5% and 20%, or with bursts of 50%, held exactly as long as before (5 seeds each). If the receiver's own trials keep timeouts frequent,
three loops held for 54 hours instead of 45 in 60 rounds, and as many pairs were open.

**Left.** In the second row, the pair stays open, mostly as a suspect. A hold of the default cap has no room for a train after such a washout.
With a release of 15 trials, 1 of 20 verdicts also listed the other probe, at 440 ± 370, against none before. In a trace of that seed, the score for delays credited that probe with the released timeouts.

**What failed.** The washout's last 10 readings as the reference cleared 8 of 30 seeds, against 2. Masking a probe after two changed washouts cleared 1 or 2.
The pooled score at the looks alone cleared 1 of 5, through a steady washout.

**Test.** `test_late_release_of_timeouts_is_not_cleared_on_a_channel_with_timeouts_at_neutral` in `tests/detection/test_value_rates.py`.
