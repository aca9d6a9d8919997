# A change costs only its own pairs

## The problem

Release 0.4.0 had one pending version for the whole fleet, and activated it by cancelling every round, reconciling all receivers and planning again.

- With one edit every 20 minutes, 265 of 350 experiments were cancelled. With 1% of 100 loops replaced each hour, 2 of 106 couplings had a verdict after 26 hours.
- One quarantined loop kept its version pending, and with it everybody's later changes.
- Each version was a whole fleet, from which every worker built a new `Topology`. One change took 7 s at 40,000 loops.

An early prototype only deferred each change to the round's end. With a random loop changed every 20 minutes it decided 2,623 of 2,908 pairs in 8 hours,
against none. That showed where the loss was, but a restriction cannot wait for a round. [The detector's evidence](changing-evidence.md) was the other half.

## Options

Only the chosen options were built, unless a figure is given.

| question | chosen | rejected |
| --- | --- | --- |
| What is pending? | A queue of patches. Each loop's part takes effect when that loop allows it. | One pending fleet, merged with each update. It cannot say which part waits for what. |
| Who activates? | Any node, in a transaction that compares the loop's lease and the fleet's head. | The leader. A restriction would then wait for an election. |
| What fences a grant? | The keys of its own loop and resources, and the fleet's head only after a new guardrail. | The head, always. At 10 changes a second most grants would retry. |
| A loop moves while it has a lease | The lease also locks the new resources, and the move waits until it has closed. | Moving at once. The actuator may still be pushed, so P1 would fail on the new resources. |
| A quarantined loop is removed | That removal alone stays pending. | A retired loop outside the fleet. Leases, sessions and the status would each need a second kind of loop. |
| Storage | A snapshot and one delta for each version. A topology is derived from its predecessor. | One key for each loop. Analyses and archived maps need past versions, which etcd's compaction removes. |
| When are receivers reconciled? | Beside the rounds, and only those near the change. | At their next analysis. A receiver that is never analyzed again would keep open pairs of a removed sender. |
| A new loop's pairs | After the sweep, in a batch at most once a day. | In the running sweep. Each join adds about 120 pairs with full calibrations, so the sweep has no end. |
| A redeployed loop | `replaces` names the old id, and its couplings are inherited as outdated verdicts. | Inheriting clearances. Nothing shows that the new tuner does what the old one did. |

## Wrong guesses

- **Leaving out new loops is enough for a sweep to end.** A loop that kept changing reopened its pairs forever, as a sender and as a receiver.
  Hence the two [limits on restarts](../docs/sweeps.md#fleet-changes), and the reason `fleet_changed`.
- **A changed loop's logs can be dropped with its experiments.** Its neighbours then counted it as an unobserved explorer, and never finished their calibration.
- **A pending change of the settings can carry the list of resources.** When it took effect after a later update, it brought removed resources back.
- **A worker learns of a new guardrail through its watch.** With a stalled watch it granted a push that the guardrail did not know. Grants now compare the head in that case.
- **The other nodes can leave a sweep's opening to the leader once the fleet changes.** At 40,000 loops and 1.2 changes a second that was always, and the opening
  took 8 minutes instead of one. All nodes now open it with one version, and later versions are reconciled afterwards, also by all nodes.
- **A node can serve many reconciliation requests at once.** Their threads starved its event loop: at 4,000 loops a change took 25 s at p99, and 0.33 s with one request at a time.
- **An analysis can wait for its receiver's reconciliation where it runs.** It kept other receivers' slots, and its timeout marked a healthy node as failed.
- **A digest of the whole loop recognizes a stale file.** It missed a file that also had an edit of its own in that loop. Each replaced value now has a digest.

## Sweeps under churn

`generate_scenario.py --loops 100 --seed SEED`, with and without `--churn 0.01`, in `vantra simulate --seed 3`, scored by `score_run.py`. Each cell is one run.

| seed | changes | held loop-hours: churn; frozen | ratio | sweep hours: churn; frozen | ratio |
| --- | --- | --- | --- | --- | --- |
| 501 | 93 | 837; 901 | 0.93 | 26.8; 29.8 | 0.90 |
| 502 | 102 | 899; 915 | 0.98 | 29.4; 30.5 | 0.96 |
| 503 | 143 | 809; 910 | 0.89 | 28.7; 32.1 | 0.89 |
| 504, with `--faults` | 147 | 966; 1,088 | 0.89 | 38.3; 50.1 | 0.76 |
| 505, from `vantra scenario generate`, also with `--burst-loops 20 --short-lived-per-hour 2` | | 631; 896 | 0.70 | 21.6; 31.2 | 0.69 |

The target was a ratio of at most 1.3. No run had a violation, and the runs with churn had a recall of 1 and no false detection.
The ratios are below 1 because a quarter of the loops leave: 2,518 to 3,794 pairs last through the sweep, of over 5,000. So a lasting pair costs
more than in the frozen fleet, and the new loops' pairs are still to be measured in a batch.

### On three real nodes, with faults

`vantra demo` ran 100 loops with churn and constant faults at speed 60, on cores that tests also used. That made up to a third of the experiments late.
**One of three runs ended by itself.** We cancelled the two on earlier commits when only [the tail](bugs/sweeps/N3.md) was left, in which all faults hit the last sender.

| commit, seed | hours | pairs decided | couplings found | false | changes applied | faults | other violations |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 0237ae71, 70101 | 107 | 2,553 of 2,554 | 86 of 86 | 0 | 441 of 441 | 1,512 | None |
| a0281605, 80101 | 100 | 2,633 of 2,634 | 86 of 86 | 0 | 431 of 431 | 1,521 | None |
| 0f30af08, 80102 | 42.5 | All 3,294 | 83 of 83 | 0 | 160 of 160 | 755 | None |

## One change at 40,000 loops

`benchmarks/fleet_changes.py`, with 10 changes a second on three nodes that share two cores.

| step | p99 |
| --- | --- |
| Deltas, incremental validation and derived topologies | 14.1 s, or 0.99 s on six cores |
| A topology records the loops in which it differs from its ancestors, so that nobody compares two fleets | 2.8 s |
| Topologies that only serve a validation are not sorted | 0.26 s |

## What remains

- One join rewrites about 60 receivers, and every partition waits for the whole pass. It should wait only for its own receivers, and a join that opens no pair could be applied at the next analysis.
- Workers load the whole fleet, and an analysis process gets a whole fleet for each version. Deltas name their loops, so a worker could filter them by partition.
- Credentials have no owner. The design is an `owner` in the signed principal, routes that refuse it unless they declare a filter, and checks against the fleet version of the map that is read.
  A team would need an operator for a new guardrail or membership on a resource of other owners. `replaces` must then name a loop of the same owner, and shared reads must be keyed by owner.
- The map's caches are keyed by the fleet's version, and the tombstones of removed receivers are never deleted.
