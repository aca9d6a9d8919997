# The end of a sweep under constant faults

## Problem

A scenario's faults wait for an eligible target, so the last few loops of a sweep receive all of them: two crashes and
four pauses or partitions an hour. On a slow channel, a confirmation needs about half an hour of pushes.
[fault-schedules.md](fault-schedules.md) has the first attempts. Short repeated trains that
[carry their level](cfar.md), and ending futile rounds, then brought `--harsh --faults` from 399 to 607 sweep hours
down to 79 to 109 on seven of eight fleets. Those changes were measured only together. Seed 804 still took 171 hours.

## What that fleet waited for

Its slowest resource has 50 members, and takes 83 to 88 hours even if the faults stop at hour 45. It had 12 open
pairs at hour 113. From then on, many rounds ran to their planned end although their only sender had crashed. Futility was
checked only when a report arrived. With experiments back to back, one had always just ended and seemed to
need its closing reference, even if it had never started.

## Options

Six simulations of 400 loops (seeds 802, 803 twice, 804 twice and 807) ran to hour 45, and each option continued
from there with 2 or 3 planner seeds. The standard error of a mean is about 5 hours.

| option | runs | sweep hours, mean | on seed 804 | worst | held loop-hours |
| --- | --- | --- | --- | --- | --- |
| No faults after hour 45 | 6 | 74 | 83 to 88 | 88 | 6,077 |
| Unchanged | 12 | 125 | 148 to 192 | 192 | 6,331 |
| Narrow the pulses only to 0.7 of their width, not 0.25 | 12 | 128 | 141 to 226 | 226 | 6,334 |
| Divide experiments from 8% of voids on, not 25% | 12 | 111 | 115 to 143 | 143 | 6,266 |
| Fewer repeats per sender on a busy lock | 12 | 110 | 124 to 147 | 147 | 6,315 |
| **Check futility on a timer, and also when a lost experiment leaves a gap longer than a rest** | 18 | 106 | 109 to 137 | 137 | 6,287 |
| That, with the three rows above it | 12 | 107 | 112 to 139 | 150 | 6,245 |
| That, with fewer repeats, rounds of 120 trials and division from 15% on | 18 | 104 | 94 to 157 | 157 | 6,246 |

The planner changes added nothing measurable to the futility check, so none was kept. We had expected the narrowed
pulses to be the cause, because a crash narrows them although it does not depend on their width.

One further run left an uncoupled pair undecided. Each repeated train of a hold had started and failed its own
attempt, which used up the pair's 8 attempts. A hold now has at most one failed attempt per pair.

## Result

Whole sweeps took 134 hours on seed 804, and 92, 96 and 157 on the new seeds 811 to 813. After later detector changes,
804 took 133 hours and 813 took 159, so the margin to a week is small. Seed 813 spent its last 59 hours on 15 pairs.

Its pulses were narrowed to less than half of the lag, so we tried that floor again on 90 two-loop fleets with such
faults: 44 ± 3 hours at 0.25, and 42 ± 3 at 0.5. Two and three of those fleets left a pair undecided.

## With a deadline of a week

At cb7086f the open pairs of `--harsh --faults` halve about every 10 hours from hour 48 on, and two of three sweeps reach the
deadline. Their three undecided pairs are real couplings near `min_effect`, on channels with time constants of 89 to 145 s.
A train of four cells of 200 s rarely survives six faults an hour, and a crash also costs a rest of 15 minutes. The two pairs
that we inspected had only 13 and 15 counted experiments and most of their attempts left, so no effort limit ended them.

| option; one run per seed | sweep hours (undecided pairs), seeds 1; 2; 3 | held loop-hours, mean |
| --- | --- | --- |
| Unchanged | 168 (2); 168 (1); 150 | 6,360 |
| Divide and repeat experiments from 10% of voids on; narrow them from 25% as before | 168 (1); 136; 97 | 6,348 |
| Add four times the void fraction to the lateness, so that trains stop waiting sooner | 168 (1); 168 (2); 98 | 6,552 |
| Both | 168 (4); 168 (2); 117 | 6,553 |

[sweep-tail.diff](sweep-tail.diff) has both changes. The lateness costs 3% and finishes no further sweep. Earlier division costs
nothing and is the one to try again, but three runs do not separate it from chance, so it is not adopted. The unchanged seed 3
had one open pair from hour 104 on. At d7f2197 the new seeds 701 to 703 take 168 (4), 168 (1) and 87 hours.

No option changes the cause: a fault voids a whole train. Testing the cells that completed before the fault would, if P6 can
be shown to hold for a truncated draw. That was not built.
