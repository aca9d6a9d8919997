# An account of held time

## Problem

A sweep of 400 loops cost 4,600 held loop-hours, four times its fair bound, and nobody could say which guard or which role took them.
A prototype dumped every round's participants and attributed their cells afterwards. It showed that bystanders of trains, washouts and
sizing trains took half, but it worked only in a patched simulation.

## Design

After the schedule is fixed, the planner lists the participants of the served requests again, with their roles and `rule_id`s, and marks
each cell of each hold with its first cause. The plan stores the sums. The ledger entry of the finished round copies them, and the ledger
scales them to the round's measured time. A round enters the ledger once, in the transaction that deletes its plan, so a failover neither
loses nor repeats it.

| option | why not |
| --- | --- |
| A table in each `Hold` | It would follow a single loop that leaves early. But every worker loads the plan, a round can have 40,000 holds, and agents receive `Hold`. The sums have under 100 numbers. |
| A cause in each merged participant | The merge keeps one row for a job and a loop, so a washout's lead would count for the first look that shares its job. It would also widen the planner's largest sort. |
| Equal shares of a cell for all its causes | The question is what removing a cause would save. A bystander that holds for its own test anyway costs nothing. |

In the first round of 5,000 loops, the attribution takes 0.04 s of the planner's 3.1 s, and adds 85 bytes to the plan.

The price of the order is that a short train inside the reference windows of wide pulses shows no time at all. The price of the sums is that
a round with a crash shrinks all of its parts in proportion.

## First result

`generate_scenario.py --seed 5221`, 400 loops, before any change of cost: 4,585 loop-hours in 40 hours. The plant measured 4,587.

| rule | loop-hours | receiver | bystander | settling | sender | other |
| --- | --- | --- | --- | --- | --- | --- |
| `first_look` | 1,292 | 1,260 | | 19 | 13 | |
| `release` | 892 | 148 | | 716 | 21 | 8 |
| `confirmation` | 889 | 66 | 783 | 2 | 38 | |
| Other retests | 763 | 540 | | 84 | 135 | 4 |
| `sizing` | 633 | 28 | 580 | | 23 | 1 |
| `none`: idle 73, handover 44 | 117 | | | | | 117 |

The planner's own waste is small: 1.6% is idle time. The prototype's figures for another fleet were within a fifth for each kind.
