# A false-alarm budget that the receivers of a sweep share

## Problem

Every loop on a resource holds for a confirmation, so trains were a third of a sweep's held time once the washouts were cheap. A train's length follows from its
level. A receiver with 59 senders owns a budget of 0.053, which allows a level of about 0.035 and needs 10 to 12 cells even for a large effect. A sweep of 400 loops
owns 23 false detections and used 0 or 1 of them. The budget was there, but in the wrong place.

## Options

| option | result |
| --- | --- |
| A fixed first level of 0.2, without a pool | Trains cost 163 instead of 290 loop-hours at 100 loops. It breaks P6: an earlier prototype had 11 false couplings in 180 runs beside relays. |
| Fewer schedules above the threshold (1.2 or 2 instead of 4) | No gain at either level: 802 against 771, and 815 against 811 loop-hours in all. Shorter trains fail more often. |
| One stored counter that every analysis debits | Not built. Every save would compare one key. |
| Each planner sums the balances of its own receivers, and nothing is stored | Not exact. A debt disappears when its loop leaves the fleet, and a lender can move to another component while its budget is lent. |
| **Grants in the round's plan, charged to the ledger** | Trains cost 181 instead of 273 loop-hours at 100 loops (four fleets). |

## Design

| quantity | where it is saved | code |
| --- | --- | --- |
| A pair's own budget, the receiver's pool and its debt | With the receiver's verdicts, in etcd | `detection/confirmation/budget.py` |
| `granted`: the grants of all holds that the receiver has analyzed | The same transaction, which also sets `last_round_id` and the demand | `detection/analysis.py` |
| A grant, by receiver and sender | `Hold.false_alarm_grants`, in the plan | `planning/rounds/false_alarms.py` |
| A round's charge | The plan, and then the ledger entry that atomically replaces it | `planning/sweeps/false_alarm_pool.py` |

The planner only proposes grants, from the balances of its own component. `SweepRounds.save_round` passes each plan through `FalseAlarmPool.charge_plan`, which reduces them to what
the whole sweep has left. That is one sum in the leader's memory, and no key. An owner of a partition can later be given a quota by charging it in the same way.

## Why P6 holds

Let a receiver's balance B be its pool less its debt, and let G be its `granted`.

1. **One attempt.** An attempt that debits d has the level a = d / (1 + d), over all of its trains (`cfar.evaluate_edges`). The debit is 40% of the pair's own budget plus the grant.
   Only a detection refunds the grant. On an uncoupled pair the expected loss is therefore at least (1 - a) d = a, which bounds the probability of a false detection.
2. **The level does not depend on the draw.** A grant depends on saved demands and on the set of scheduled requests, which is fixed before the trains are drawn.
   `charge_plan` multiplies all grants of a plan by one factor, and reads no pulse.
3. **A grant is spent at most once.** The analyzer removes it from its copy when an attempt starts or a train is aborted. A hold is analyzed once, because the save compares the
   receiver's revision and sets `last_round_id`. A started attempt continues at the level that it carries, and requests no grant.
4. **A receiver's credit C = B + G never falls through a confirmation.** An analysis adds a grant to G and takes at most that grant from B. Clearances and refunds raise C.
5. **The pool.** Let Q be the sum of the charges: all grants of saved plans, less the recovered ones. `charge_plan` keeps Q at or below the sum of C. So the sum of B is at least Q less the sum of G,
   which is the total of the grants that are neither analyzed nor recovered. Even if all of those are lost, the sum of B stays at or above 0.
   The losses of all attempts thus never exceed the pairs' own budgets and what cleared pairs have left, and by 1 neither does the expected number of false detections.
6. **Recovery.** A grant is recovered only after its round has finished and the leader has seen every earlier save, and only if the receiver's `last_round_id` is below that round.
   No analysis of the round can commit after that, because each compares the plan's key. A leader recovers a round once, and a later leader never sees a finished round again.
7. **Faults only lower the available budget.**

| event | effect |
| --- | --- |
| The leader's view of a demand is stale. | It has an earlier, smaller C. |
| A failover | The new leader sums the ledger and the unfinished plans, after `claim_rounds` has made every delayed save fail. Grants that were recovered but not yet saved stay spent. |
| A save times out. | Its charge stays in memory. |
| The readings are lost. | B and G are durable. A started attempt is forfeited with its debit. |
| A loop leaves, or its record is corrupt. | Its C becomes 0, and its grants stay in Q. |
| A ledger entry is corrupt. | Its charge counts as infinite. The rest of the sweep confirms with the pairs' own budgets, which takes longer trains. |
| A guardrail, a veto or a failed edge ends a train. | The grant is spent, because the trains that escape are not a random sample. |
| Any other void | Nothing is tested, and the grant returns through G. |

One assumption remains: a cleared pair passes on 90% of its budget, because some cleared pairs have a coupling below `min_effect` and own none.

A pair that a change or a retest opens again within a sweep keeps what is left of its budget, which is nothing after a clearance. It confirms with grants from its receiver's pool.
It used to take a new budget from that pool, as far as the pool reached. That created budget once the pool was spent: a receiver that owned 0.010 could lose 0.027 after two reopenings.
Taking only what the pool has would not be exact either, because other receivers may have borrowed it.

## At most 1% of the reported couplings

P6 alone would allow 23 false couplings beside 730 true ones. Uncoupled suspects at a debit of d yield d false detections for each failure. So a loan is at most
0.01 x detections / (failures + 1), counted over the sweep's first attempts and all attempts with a loan, and at most 0.25. Attempts in progress count as failures. Only a pair's first [two](shorter-holds.md) attempts get a loan.
A fleet without detections, such as one whose suspects are all relayed, borrows nothing, and has the levels that it had before. This rule is an estimate, not a guarantee.

## Results

Ideal sweeps of `generate_scenario.py --loops 100`, seeds 5101 to 5104, one run each. The mean loan was 0.16.

| | held loop-hours | of those, confirmations | false couplings |
| --- | --- | --- | --- |
| No loans | 904 | 273 | 1 of 746 |
| Loans | 804 | 181 | 1 of 744 |
| Loans, an earlier run | 809 | 182 | 3 of 747 |

In a whole simulation of 100 loops with 289 faults, 52 rounds ended with all of the receivers' balances available: no grant was lost.
A smaller margin for the trains (0.8 instead of 1.5 standard deviations) and loans nearly twice as large each changed the total by under 1%.

Beside reactive relays, 84 runs of seven plants with 1 to 20 relays had no false coupling.
`tests/planning/test_false_alarm_pool.py` and `tests/coordinator/test_false_alarm_grants.py` check the accounting. The argument had [an independent check](independent-check-partitions-and-pool.md) later.
