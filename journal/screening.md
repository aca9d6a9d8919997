# Screening for interference that no pair explains

## The problem

Three plants were saved as `uncoupled` with no hint: two senders that add 50 noise units only together, a capacity that is reached only at the receiver's operating point (6 of 6 pairs),
and a loop on an undeclared rack that raised the noise 18 times and hid couplings of 10. A manual investigation found each, but nobody knew to start one.

## Options for the screen

| source | result |
| --- | --- |
| The sweep's held readings and trial logs | They cannot have the first two harms. The receiver is at neutral, and in these plants both senders hold with it. |
| The start of a hold | A channel without a lag shows nothing of the earlier trials. Not built. |
| Readings of the receiver's ordinary trials | They cost no hold, but the loop's own exploration is up to 300 noise units, and the agents would need a new report. Not built, so not measured. |
| The noise against earlier sweeps and similar channels | Free, and it shows the third harm. **Used.** |
| One hold of each receiver alone, for 52 trials | About 3% of a sweep of 6.5 held hours per loop, which is over the aim of 2%. |
| The same hold in turns, within 1.5% | 44 to 48 of 100 receivers per sweep. **Used.** |

## The decision

- **The screens follow the sweep.** The known couplings and noise are final then, no round is cancelled, and the sweep's duration and draws stay as they were. The price is a few hours in which the pairs read `uncoupled`:
  4 hours for the joint harm on a real cluster.
- **A screen is an investigation whose search holds no neighbor.** It shares the ranking, the tests, the planner and the stored state. Its ids start at 1000001, which also puts an operator's work first.
- **A suspect must show in two screens before it gets a test.** On nine generated fleets, 2 of 225 screened receivers got a second screen, and none a test.
- **A finding withdraws the clearance**, as a later response does within a sweep. Status, counts, limits and exports then need no second source.

- **Tests have their own budget, and only the oldest running investigation may begin one.** They were charged at a tenth, so that one finding did not end the screening, but a fleet with many causes could then hold for ten times the budget.
  Stopping a test at the budget would never finish a joint harm among 60 neighbors, whose one round holds for 30 loop-hours. So the bound is twice the budget plus one test. An untested suspect loses its clearance meanwhile.

## What failed

- Testing a suspect among more than 12 neighbors by holds alone, to save the train's holds. For a harm in 28% of the trials, 1 of 2 runs ended unconfirmed after 6 rounds: a short hold looks like any quiet stretch.
  Trains now test all declared senders. They cost nothing on fleets without such a harm, and a recurring finding needs no new one.
- A change of a screened loop waited for the end of its hold, so a limit looked complete for that long. A change now cancels the round.
- A second watch of the sweep's control record shifted the timing of every simulated sweep. The driver now wakes the screening.

## Open

- A constant joint harm, as of two converged senders, needs holds of the neighbors. The screen's level could be compared with the sweep's, but the receiver's own response is in that difference.
- An undeclared loop goes unnoticed in a first sweep if the channel has no similar ones. Recording the outside loops' trials in every screen would find it, for up to 400 more trial logs each.
- The pairs with a finding are cleared again by each sweep, until the screen after it.
- Nothing was measured above 100 loops. Eight screens at once cover 2,000 receivers in about 2.5 days.
