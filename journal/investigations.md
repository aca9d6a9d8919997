# Investigating one loop

## The problem

A sweep answers "who harms this loop" after hours, and only at neutral, one sender at a time. An incident needs a ranking in minutes. Its sender may have converged, its receiver may be
beyond its guardrail, and two senders may harm only together. A rest of 15 minutes follows each hold, so a bisection of 60 neighbors by 6 successive rounds would take over 90 minutes.

## The decision

- **One round holds the receiver where it is, and returns each neighbor to neutral for its own short interval.** A regression on those intervals and on the neighbors' trials ranks them. The ranking is only an estimate, so it may use anything.
- **A second round confirms with new randomness**: a pulse train at the values of the suspect's own harmful trials, or a return to neutral at a random time if nobody may be pushed. Each kind has its own false-alarm budget.
- **A finding is stored beside the map.** It holds at the receiver's operating point and with its partner's push, which a verdict does not.
- **Priority is a claim on resources in the store.** Every planner excludes claimed resources, whichever node runs it. A diagnosis during a sweep uses the same claims.
- The search (`investigation/`) has no I/O. The coordinator stores its state after each round, so another leader continues it.

## What failed

Counts are runs on development seeds, with one sender of 10 noise units among 60.

| design | result |
| --- | --- |
| Nested long holds, as in a bisection | 1 of 6 exploring senders ranked first: a held sender shows none of its harmful trials |
| Staggered short holds | 48 of 60 |
| The same, keeping tentative suspects for the next round | 54 of 60 |
| The same, with the receiver's own lag as the prior | 55 of 60 |
| Trains of 20 cells | A third failed at a time constant of 2 trials, and each failure costs a rest. Now 34. |
| Pushing two senders to the median of their harmful trials | On a real cluster the sum stayed below the threshold, and the finding named one. With the furthest trial and a train for each partner: both named in 20 of 20 runs with 2 neighbors, 19 of 20 with 20. |
| Sizing the first round by the slowest channel | In generated fleets it took 60 minutes and exceeded hold caps. It follows the fastest now. |
| Regression on all readings | 72 s of CPU for one ranking. It uses at most 600 now. |

## `no_cause` needs a bound

`no_cause` followed any long search without a suspect. A failed test even helped it, by lowering that sender's prior a thousandfold. On a real cluster, exploring seed 1015 ended so. Its sender adds only 5 noise units
in its own trials, with a time constant of 30 s. In 59 virtual repetitions, 4 needed 4 or more rounds, but none ended wrongly, so that run's cause is inferred. A slow harm of 9 noise units beside a random walk did reproduce a wrong `no_cause`.

Now the regression computes the odds that any neighbor does a harm of at least a given size, over all features and lags and without that penalty. The smallest size with odds of 1 to 20 is stated, and `no_cause` needs it to be at most 6 noise units.
Bursts first gave bounds of up to 76 noise units, because they coincide with some neighbor's trials. Fitting more outliers for the bound brought that run to 5.7. The cost is further searches: 5 of 20 runs without a cause needed one to three more, of about 12 held loop-hours each.

Two of three late converged runs had ranked a neighbor first whose hold began 3 trials before the sender's, with a delay. A second suspect with a probability of 0.1 now gets a train in the same round, if the cap leaves room. That gained one of the two.

## Preempting a part of a round

A claim cancelled each whole round that it overlapped. On a real cluster of 400 loops, one investigation cancelled two rounds with 273 experiments, because the suspect's resources are claimed later than the receiver's.

Cancelling experiments alone frees nothing: the loops still hold, and P5 rests on the round's reservation. So the round's header also lists **preempted loops**.

- The reservation stays, and excludes every other round of the sweep. Only work with priority may overlap it, once the leases of those loops have expired. Readings that end later are discarded.
- That moment follows from the header and the time alone. Waiting for the loops' reports would not do: an analysis waits for the other holds that it requires, until the round's end.
- The ledger lacks the preempted holds until the round is finished, so the investigation plans with an upper bound of them.
- A new round is better if over half of the remaining experiments are lost, or if no loop holds yet.

The first version sent the preempted agents `CancelRound`. They then stop watching their guardrails, so every experiment that reaches one of them had to be cancelled too. That passed its tests on a chain of resources.
But in a generated fleet of 400 loops, the 54 neighbors of one loop are on most of the resources, and both rounds were still cancelled. Now an agent ends only its hold, and keeps watching. The same investigation on the real cluster then cancelled 25 experiments.
[The guide](../docs/incidents.md#measured-results) has what goes on.

`python -m benchmarks.fault_schedules --partitions --investigations --scripted-detector` broke no invariant in 12 schedules from seed 200, with 23 preempted rounds.

## Open

- On a real cluster, converged seed 3010 had not ended after 2 hours. All 39 virtual repetitions confirmed it, one after 163 minutes.
- With the bound, a real cluster ranked 17 of 20 exploring and 17 of 20 converged senders first within 15 minutes. A second series with five incidents at once instead of ten (`--first-seed 8001`) was stopped early.
  Of its finished runs, 8 of 9 and 15 of 15 were both first and confirmed in time, but a slow run is more likely to be unfinished. The first round was not shortened, since that costs readings, and only 17 exploring senders were confirmed in time.
- On development seeds, nearly all late results had a time constant of 30 s, where adjacent intervals overlap in the response.
- A finding by holds alone needs two confirming rounds, so about 84 minutes.
- If a fault voids every train, nothing is confirmed by pushes.
- With `max_held_fraction`, a claim still cancels the whole round, whose quota cannot shrink.
- A hold goes on even if a preemption has cancelled all experiments that it served.
- Nothing was timed at 2,000 neighbors, or in a fleet of 40,000 loops.
