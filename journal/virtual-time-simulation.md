# Simulation in virtual time

## Problem

A sweep of 400 loops covers a day of plant time: 2.3 million trials, of which about 450,000 are held.
The simulation must run the production agent and coordinator, reproduce a run from its seed, and
finish in a minute.

## Decisions

**An asyncio event loop in virtual time.** Driving only the pure state machines would have left the
coordinator's I/O code untested. Each callback belongs to a simulated process through its context, so
pausing a process defers all of its tasks and timers. Tasks hash by creation order, because
`TaskGroup` cancels them in set order. Two runs of a 100-loop fleet with faults, under different
`PYTHONHASHSEED` values, wrote identical files.

**Idle trials cause no events.** The plant derives an exploring loop's parameters from a hash of the
trial's start time, and integrates only the last few time constants when a channel is read. The tuner
keeps one long trial open, and ends it at the first trial boundary after the agent blocks trials. A read
of four channels takes 7 µs in a tight loop. Explicit trials were not built for comparison.

The first version read back the wrong values when a restore and a trial started at the same instant.
The fault schedules reported that as short rests, which first looked like a bug in the agent.

**Detection runs in a pool of child processes** from 50 loops on. A batch takes a fixed
virtual time, and the loop blocks at its end, so real timing cannot change the run.

All times below are for the generated 400-loop fleet of seed 1 on a 32-core AMD EPYC machine with other
jobs running (load average 17 to 43). Only figures within one row were measured at the same time.

| comparison | first | second |
| --- | --- | --- |
| Inline against children with 1 s batches | 82 s | 92 s |
| The same, repeated | 89 s | 87 s |
| The same, repeated | 93 s | 85 s |
| Inline against 4 s batches, children started early | 98 s | 91 s |
| 4 s against 14 s batches | 94 s, of which 15 s waiting | 80 s, of which 6 s waiting |

Short batches gained nothing. The guess was that observations arrive in bursts, but holds end at
different times, and a batch has 1.5 to 1.8 observations on average. A child only overlaps with other
work if its batch spans a trial, in which all held agents read. Batches therefore take 18 s, or 3 s
when they are full. The price is three more processes, and verdicts that arrive about 20 s later in
plant time than they would on a server.

[simulation-speed.md](simulation-speed.md) has the later work on the run time.
