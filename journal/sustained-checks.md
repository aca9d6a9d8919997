# Sustained checks: limits that hold at the steady state

## Problem

A diagnosis measured each level with pulses of 1.5 time constants. For a response of 4 noise units at once plus 12 with a time constant of
300 s, it fitted the fast part, and all 24 limits allowed a median of 3.6 times the tolerance. The joint check pushed only the corners of
the harmful probes, so an interaction on opposite sides went unseen. The budget was 1,000 held loop-hours at 400 loops, of which short pulses took 420 to 545.

## Design

- **One hold of the full cap per harmful corner**, about 290 on such a fleet and 490 held loop-hours. A second one for all is not affordable.
- **A push at the limit alone is a weak test.** With a random walk and an unknown drift, its slow part has an error of about 1.2 noise units, against a
  tolerance of 2. So a shorter push to the extreme comes first in the same hold. It takes the sustained push from about 82% to 64% of the cap.
- **The fit averages over hypotheses**: no slow part, a proportional one or an unrelated one, each at several lags. Only a plausible one costs further holds;
  that was 2.3% of 640 first-order targets.
- **Each step uses only its own recordings.** Otherwise a passed check moves the limit, which then needs another check.
- **Undecided receivers are added when a result is read.** A stored mark would outlive the verdict, and would miss a loop that joins later.
- **`harmful_share` includes the unmeasured trials**, so that released clients and the drift alert err on the safe side.

## Unsafe limits by design

Limits above 1.25 tolerances, in `tests/diagnosis/response_model.py` with a walk of 0.1 per trial. A column names the fast and the slow size,
in noise units, at a time constant of 300 s. Each row adds to the one above.

| design | 4 + 12 | 6 + 6 | 4 + 3 | −4 + 12 |
| --- | --- | --- | --- | --- |
| Short pulse of 1/12 of the cap; one confirming hold | 1/24 | 7/24 | 18/24 | 7/24 |
| Up to three confirming holds; a side's slow curve from 1 standard error | 1/24 | 5/24 | 10/24 | 7/24 |
| Short recordings in the fit, with one side's pulses consecutive | 0/24 | 3/24 | 15/24 | 1/24 |
| Looser refinement (below); confirm only a risk at the corner | 3/40 | 9/40 | | 2/40 |
| Short pulse of 1/7 of the cap; half the prior transient | 3/40 | 1/40 | 23/40 | 1/40 |
| A floor on the deviation from proportionality | 1/40 | 1/40 | 23/40 | 0/40 |

With these alone, 4 + 3 allowed up to twice the tolerance; see [the bound](#bounding-a-slow-part). Doubling the deviation from proportionality instead made 6 + 6 worse (13/40).

The short pulse made a delayed part harder to fit, because its echo falls into the sustained push. With a fixed grid of delays, 17 of 40 limits
were unsafe at a delay of 300 s, and 29 of 40 with a time constant of 200 s added. A local search around the best lag gives 0 and 2. At a delay of
450 s, or a time constant of 600 s, 5 of 40 remained, with up to 2.9 and 1.5 tolerances.

## Bounding a slow part

A check passed unless it showed an excess, and an unconfirmed slow part counted as none. Now the same readings give samples of the steady-state gain, the
multiple of the short pulses' curve, and a limit ends where the curve times the gain exceeds 1.25 tolerances with a probability of 5%. It costs no hold,
except for one more check if it lowers a limit after a confirmed slow part.

The designs were compared on the same recordings: 80 seeds of the response model, and the 400 loops of seed 2133, where the gain's median standard deviation is 0.5.
A fleet must keep 0.8. Its loss came mostly from weak and helpful sides, whose gain the readings cannot measure, so those are exempt.

| prior probability of a slow part | exceedance | sides, by their harm in tolerances | unsafe, 4 + 3 | unsafe, 4 + 12 at 600 s | fleet's kept range |
| --- | --- | --- | --- | --- | --- |
| No bound | | | 29/80 | 9/80 | 0.852 |
| 1 | 10% | all | 2/80 | 4/80 | 0.671 |
| 1 | 10% | above 1.5 | 2/80 | 4/80 | 0.804 |
| 0.5 | 10% | all | 16/80 | 4/80 | 0.826 |
| 0.5 | 5% | all | 7/80 | 3/80 | 0.769 |
| 0.2 | 2.5% | above 1.25 | 9/80 | 0/80 | 0.830 |
| 0.5 | 5% | above 1.25 | 7/80 | 3/80 | 0.834 |
| **0.5** | **5%** | **above 1.5** | 7/80 | 3/80 | 0.842 |

These replays read about 0.006 high. The sixth row kept only 0.811 of seed 2123, and it shares its 2.5% with the curve's own tail, so it also narrowed irregular
first-order responses. Narrower priors of the gain gave no better trade. Two variants failed:

- Bounding every side after a confirmed slow part, with negative gains too, kept 0.32 instead of 0.74 of the range for −4 + 16.
- Bounding before the check moved a corner to where a slow interaction no longer failed it, and left 1.35 tolerances.

The delay of 450 s was another fault: a local optimum of the lag search. At a delay of 557 s, the transient of the hold's start ends just when the true response
begins, and explains it. The search now follows four lags once a delayed part is certain. That takes about 2.5 times the CPU time for such a target.

The final code, with 40 seeds that were used for the design and 40 new ones:

| response | unsafe before | unsafe after | worst before | worst after | kept before | kept after |
| --- | --- | --- | --- | --- | --- | --- |
| 4, first order | 0 + 0 | 0 + 0 | 1.14 | 1.14 | 0.88 | 0.78 |
| 12, first order | 0 + 0 | 0 + 0 | 1.20 | 1.20 | 0.88 | 0.88 |
| 4 + 3 | 17 + 12 | 4 + 0 | 2.00 | 1.65 | 0.81 | 0.72 |
| 6 + 6 | 1 + 0 | 0 + 0 | 1.32 | 1.14 | 0.79 | 0.74 |
| 4 + 12 at 600 s | 5 + 0 | 2 + 0 | 1.52 | 1.44 | 0.83 | 0.78 |
| 4 + 8, delayed by 450 s | 5 + 2 | 0 + 0 | 2.94 | 0.96 | 0.80 | 0.78 |
| 4 + 8 at 200 s, delayed by 300 s | 2 + 1 | 0 + 0 | 2.52 | 1.08 | 0.86 | 0.83 |
| −4 + 12 | 1 + 6 | 1 + 6 | 1.64 | 1.64 | 0.68 | 0.68 |

The 23 of 40 for 4 + 3 above did not reproduce; the same script gave 17 just before this change. Six fleets keep 0.834 instead of 0.854, with held time within 0.2%.
With a push of 570 s, 4 + 12 has no unsafe limit in 40, and 4 + 3 has 14. A push below a quarter of the cap leaves the result incomplete.

## Hold cost

`generate_scenario.py`, one run each; repeated runs differ by about 3%. Each row adds to the one above.

| design | seed 2101 | seed 2102 | kept |
| --- | --- | --- | --- |
| First version | 1,122 | | 0.887 |
| Confirm only a risk at the corner; place jobs that share loops one after another | 1,060 | | 0.896 |
| Sustained pushes wait for each other | 1,034 | | 0.884 |
| Refinement ends at 14 lost levels instead of 9 | 963 | 1,057 | 0.865, 0.842 |
| Hold neighbors from 3 tolerances instead of 2; no repeated short check of a sustained corner | 938 (neighbors only) | 1,009 | 0.861, 0.852 |
| The longer short pulse and the lag search | 998 | 1,035 | 0.875, 0.850 |
| Merge jobs into groups first, by the held time that they share | | 974 | 0.859 |

Ending refinement at 18 lost levels was rejected. On seeds 2121 to 2123 it changed the cost from 914, 1,045 and 999 to 853, 1,064 and 967, and kept 0.837
instead of 0.854. Also holding neighbors only from 4 tolerances gave 1,038 and 968 on the last two.

Leaving out receivers that do not set the limit would save more, but they are the ones that no other measurement protects.
Fleets with a cap of 3,600 s pay more: varied seeds 711 and 714 took 840 and 2,128 held loop-hours, where short pulses alone had taken 440 and 713. The second reached
its deadline with 127 of 144 senders complete.

## Faults

100 loops with `--harsh --faults --unavailable`, seed 31: a cap of 5,400 s, and three faults an hour on pushing senders. All runs reached the deadline.

These runs precede the reason `shortened`, which marks some of their complete senders.

| design | complete senders of 50 | removed | kept | held loop-hours |
| --- | --- | --- | --- | --- |
| No sustained push | 42 | 0.876 | 0.855 | 465 |
| Sustained pushes wait for all short ones | 0 | 0.856 | 0.841 | 572 |
| They start once they are half of the jobs | 4 | 0.794 | 0.712 | 1,094 |
| Shorter after void attempts, counted by the leader | 1 | 0.814 | 0.744 | 1,038 |
| Shorter by the stored void fraction too; short pulses are placed first | 30 | 0.866 | 0.890 | 740 |

The leader's count failed because leaders changed faster than it grew. It stays for a single loop whose agent has a lower cap.

## Optuna

CMA-ES drops a parameter whose stored distribution changes. Storing the full range and giving the sampler the narrowed one was not enough: its state is relative
to the bounds, so the step size diverged and every trial lay in a corner. Each range now has its own state.

The GP sampler needs PyTorch, so no test has it. With Optuna 5.1.0 and PyTorch 2.13.0, over four successive ranges of 20 trials each, it stayed within
each range, drew no parameter independently after its 10 startup trials, and came within 0.02 of the optimum.
