# Driving a sweep

## Problem

A sweep takes a day, so leaders fail, operators pause it and fleets change while it runs. It must resume from
the store alone, lose no pair to a transient fault, and still end.

## One recovery path

The leader's step reads the stored state and acts until that state changes or a write fails. Failover,
operator commands and store errors all start the next step, so routine use exercises the recovery code. Each
step first rewrites the round counter, which makes a timed-out save of a round fail if it has not yet landed.
Rests, budgets and failure counts are a fold over one ledger entry per round. That entry replaces the round in
one transaction.

## Opening 40,000 receivers

Building a receiver's state and first demand took 0.85 ms. These are
single runs of `benchmarks/map_storage.py` on a shared machine at a load average of about 70:

| Option | Time | Leader's CPU time |
| --- | --- | --- |
| The leader opens all receivers | 138 s | 102 s |
| Four processes claim shards of 256 (chosen) | 70 s | 36 s |

With a cheaper demand and half the load, the chosen option took 30 s. Opening lazily at a receiver's first
observation was not built: the planner needs every demand first, and that is most of the cost.

## When to give up

Time without a plannable round is stored, and counted only while a leader is watching. A deadline in service
time would expire during an outage, and an in-memory timer would never expire under repeated failovers.

What failed:

- Backing off after two consecutive voids. Injected faults wait for a pushing sender, so a longer backoff made
  the next attempt more likely to fail: 22 of 56 pairs of an 8-loop fleet ended undecided. Crashes and expired
  leases now get 80 immediate retries; that fleet then completed in 34 rounds. Vetoes still back off early.
- A limit on rounds alone. Agents that knew a partial emergency stop refused each round at once, and used up 64
  rounds in minutes. Such rounds are now followed by a wait, and cancelled rounds do not count.
- Reading all reports every 5 s to see whether more were arriving. That took about a tenth of the leader's
  interpreter time in a burst of 40,000. One watch now serves all rounds.
- Notifying every session and every waiting round of each round event. With 800 independent components, that
  was 5.8 million calls and 101 of 181 profiled seconds.

## A guardrail violation with an outside cause

Such a violation halves an innocent sender's amplitude until an operator resets it. We kept that, without a measurement.
Restoring the amplitude at each sweep would repeat a real violation every week. Restoring it after an uncoupled verdict
is unsafe too: a threshold coupling shows nothing at half the amplitude. Only the operator can know the cause, and the
map marks each affected pair as `uncoupled_at_reduced_amplitude`.

## The last confirmation under frequent faults

When only two loops still hold, every injected fault hits them: six an hour. A 21-minute train then
rarely completes. These are totals over 20 generated 8-loop fleets with faults and 5% coupled pairs:

| Option | Rounds | Held loop-hours | Undecided pairs |
| --- | --- | --- | --- |
| Every round counts toward the limit | 1,102 | 824 | 2 |
| A quarter of the hold cap for a sender that is often interrupted | 1,840 | 873 | 8 |
| A fully voided round counts as a quarter (chosen) | 1,496 | 1,134 | 1 |

Shorter holds were expected to help, but faults also accumulate during the rest, and a split train needs
several successes. The chosen option changes only the two fleets that had given up. One of them still gives up
after 426 rounds.
