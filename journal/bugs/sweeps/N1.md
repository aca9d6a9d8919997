# A later sweep under faults left a removed coupling undecided

**Found by** a review of `test_later_sweep_uses_only_fresh_evidence`, which failed after a change of write order. Its
scenario (8 loops, `--faults`, half of the couplings changed) left 17 pairs at the deadline on 16 of 60 seeds.

**Cause.** Clearing a former coupling needs a look in the hour before its time of day and one in the hour after. The
second is a precaution that lapses after a day without a look. But `select_due_demands` withheld all of a pair's requests
outside its windows, so the look that makes it lapse was never planned. The pair's other tests, which need no window,
waited too, and then competed for it.

**Fix.** Requests are withheld per test. If only the second window is missing, a look at any time is planned on the last
day before the deadline. The rules of clearing are unchanged.

| second sweeps, seeds 1-30; 31-60 | undecided pairs | mean hours | mean held loop-hours |
| --- | --- | --- | --- |
| 7e6012e | 6; 11 | 85; 85 | 53.6; 56.8 |
| **This fix** | 0; 0 | 71; 81 | 56.1; 57.0 |
| A look at any time after one day | 0; 0 | 44; 45 | 53.8; 55.0 |

The last row was not chosen, because it gives up the precaution after one missed day. For a coupling that is active four
hours a day ([W14](../detection/W14.md), 20 seeds), wrong clearances went from 5 to 3, and undecided pairs from 7 to 4.

**Cost.** Up to 5% more held time in these sweeps. `PairEvidence` and `ReceiverDemand` gain a field with a default.

**Tests.** `tests/coordinator/test_sweep_second_window.py` and `tests/planning/test_window_expiries.py`.

**Later.** With washouts, seed 9236 of this scenario (`simulate --seed 5`, then `mutate` and a second sweep) leaves one removed coupling as `deadline`. That is [N3](N3.md), made likelier by a washout:

1. At hour 2, the first pulse after a washout seemed to show a response, although the pair is uncoupled. One of one is a majority, so every later look at that sender, for all four probes, followed a washout of 1,050 s.
   Faults do not shorten such a washout, and only two more looks at that one probe refute it.
2. The former coupling's looks count only at certain times of day, so those two looks waited for the windows too.
3. From hour 33 on, the two loops got all faults. 13 of 133 rounds completed any experiment, and 57 of 789 experiments completed.

The pair is decided at hour 67 if the faults stop at hour 33, and at hour 91 with all faults if no washout can show a response.
Refuting that response at any time of day would use the 14 idle hours of each day. It was not built: a late release that is active only at certain hours would then lose its washouts, and could be cleared.
