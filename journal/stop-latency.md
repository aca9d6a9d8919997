# Restoring loops after an emergency stop

## Problem

The history check "emergency stops" [failed](final-fault-runs.md): 33 of 400 loops were still held two trials after a stop, which at speed 100 is 0.3 s.
Starting the marker threads more cheaply had not helped, and we had concluded that no wait in the agent's logic was involved. That was wrong: there were two causes.

This reproduces it on one machine, with 100 agents in each process:

```sh
vantra scenario generate runs/fleet --seed 820 --resource-multiplier 3 --readback-fraction 0.5 \
    --guardrail-fraction 0.05 --equipment-limit-fraction 0.1
python -m verification campaign runs/fleet --output runs/stops --speed 100 --partial \
    --fault stop --fault stop --fault stop --fault stop
```

## Causes

We logged the start and end of every callback in the tuner processes.

**Concurrent marker saves starved the event loop.** A stop causes about two saves per agent, and each had its own thread. Starting them blocked the event loop for 0.2 to 0.3 s per stop.
The threads also competed with it for the interpreter lock, which it releases at each socket write. No restoring write waited for a save, except on a ramp. But each round trip to the plant
took 0.1 to 0.3 s. A held loop needs one or two of them, and a pushing loop two to four.

**The restore waited for `min_dwell_seconds`.** A stop overrode the dwell time only for the return to neutral. The loop then stayed there for up to 60 plant seconds.

## Options

One run each, with that logging, on a shared machine of 32 AMD EPYC cores with load averages of 15 to 57.

| marker saves | median `apply` call, by stop and process | p99 until restored, without dwell time or ramp | late, of 1,600 receipts |
| --- | --- | --- | --- |
| A thread for each | 67 to 243 ms | 236 ms | 12 |
| A queue with four threads | 74 to 115 ms | 94 ms | 8 |
| A queue with one thread | 8 to 24 ms | 65 ms | 6, all with a dwell time |
| The chosen queue | 11 to 34 ms | 35 ms | 2, both with a dwell time |
| The same, and a stop overrides the restore's dwell time | | 39 ms | none |

Four threads that are already running still slow the event loop, which explains why a cheaper start gained nothing. With only one, a hung write would block every
agent, and a slow disk could not combine flushes. So the queue of 1486412 started a write when the previous one had finished or had taken 10 ms, with at most eight in progress.
Markers that have or remove a push went first, because edges and ramp steps wait for them, and a watchdog enforces their deadlines. The gain of that priority was not measured alone.

Each save is as durable as before, and the same writes [wait for it](agent-proof-of-neutral.md). An agent that releases its lock cancels its queued save, which could otherwise replace its successor's marker.

We did not defer the saves until after the restore, since a failing actuator would then keep the stop from being saved.
The dwell time between the restore and the tuner's next trial remains: the loop has its own parameters again by then.

## Result

The campaign stops the fleet at a round's first push. For a harder case we delayed each stop by 5 s, so that about 35 leases are open. Commit 09d2d10 ran alternately with and without the two changes.

| | without | with |
| --- | --- | --- |
| Load average at the end | 27, 52, 97 | 16, 53, 99 |
| Late, of 1,600 receipts | 55, 203, 241 | 0, 0, 0 |
| p99 until restored, without dwell time or ramp | 396, 781, 911 ms | 63, 137, 152 ms |
| Slowest loop, as a fraction of its limit | 2.14, 3.18, 3.50 | 0.32, 0.81, 0.86 |

The unchanged campaign passed every check in two further runs. It has not been repeated on separate machines.

**Cost.** In such a burst, a save takes 0.25 to 0.42 s at the median, instead of 0.08 to 0.23 s. An agent that crashes in that time learns of the stop from a node again.

## That queue made pushes late on a slow disk

The [run at d7f2197](final-fault-runs.md#separate-machines-at-commit-d7f2197-no-result) voided 36% of its experiments as `late_push` or `late_grant`.
Each pulse waits for a marker with its deadline, and the edges of all pushes are due at the same instants. Once a save took over 10 ms, the queue
started one every 10 ms, so the last saves of a burst missed their edges. A trial lasts 150 ms at that speed.

Since b16b294, the markers of pushes have their own threads, up to 64, and start at once. The others are still paced, and in a stop they are nine in ten.
A writer thread starts its successor, so the event loop never waits for `Thread.start`, and a lone agent has four threads instead of eight.
We did not try to drop the flush of the directory, or the save of each pulse: both would change what survives a crash.

A preloaded library replaced `fsync` in the tuner processes by a sleep, with all files on tmpfs. That models a disk that combines concurrent flushes.
The fleet above (seed 823) ran at speed 100 with `vantra load start --durable-markers --hosts-per-plant 4`, beside one node, on 5 otherwise idle AMD EPYC cores.
Each cell has three runs of three rounds, with about 1,130 experiments a run.

| `late_push` | `fsync` of 10 ms | of 25 ms |
| --- | --- | --- |
| A thread for each save, as before 1486412 | 0, 0, 0 | 21, 0, 0 |
| The queue of 1486412 | 2, 52, 8 | 36, 52, 45 |
| b16b294 | 2, 2, 1 | 0, 0, 3 |

So the regression was real, but it explains at most 5% of the experiments here, nearly all in the first round. It caused no `late_grant`, since no request waits for a marker.
Most of the 36% therefore had another cause, probably slow nodes or a slower disk. That run was not repeated.

**Stops.** The campaign with three delayed stops passed "emergency stops" in all 20 runs: 6 on the real disk, and 14 with an `fsync` of 25 ms in the tuners and nodes.
Three of each kind ran at e1d12f9, and the others with the change. Three of the 14 failed another check:

| check | runs | finding |
| --- | --- | --- |
| guardrails | 2 of 11 with the change | One was traced. The reporter's node had a stop 0.6 real seconds before the sender's node, and its alarm had not arrived by then either. The limit is 0.15 s. [The product was wrong](#handshakes-delayed-stops-and-alarms). |
| P1 pushes are leased | 1 of 3 at e1d12f9 | One violation. Its history was not kept. [The recorder had a defect](#the-plants-log-ended-early) that gives this result. |

## The plant's log ended early

The agents log unbuffered, and the plant flushes every 0.1 s. A campaign killed the plant right after the final export. With `--partial`, pushes are then in progress
(27 in a repetition at e1d12f9), and a release follows its fall after 4 ms at the median. So the history could have a release without its fall, and the push seemed to outlast its proof of neutral.

Two repetitions at e1d12f9 passed. We then sampled the logs at 300 instants of one run, and checked each as if the campaign had ended there.
32 failed "P1 pushes are leased", 13 of them with exactly one violation. With a flush of the plant's log, none failed. c013fe6 adds that flush, and the check is unchanged.
Without the lost history, this is the likely cause and not a proven one. Reading the agent's code showed no path from a proof of neutral to a later write under that token.

## Handshakes delayed stops and alarms

A stop makes every agent release its leases at once. Each worker then opened up to 83 mutual-TLS connections to etcd, which took up to 0.59 s each.
The stop's own commit took up to 0.30 s in that burst, and guardrail alarms use the same connections.

Our first guess was that it queued behind the releases' writes. But write slots stayed free, and merging the releases left up to 72 handshakes and a commit of 0.46 s.
With 6 concurrent requests instead of 64, there were at most 6, and the commit took at most 0.09 s. 2b5422c and f4fce9b limit the concurrent handshakes, and give writes their own connections.

| seconds until a stop reached another node's first agent; the worst of three stops | 8e78773 | e9d2863 |
| --- | --- | --- |
| Three runs each on 6 idle cores | 0.17, 0.38, 0.19 | 0.15, 0.20, 0.19 |
| One run each while simulations shared those cores | 0.36 | 0.39 |

So the worst case fell, and the usual one did not. "guardrails" passed in all eight runs, with at most 13.8 plant seconds before the change and 2.8 after it, against a limit of 15.
Each run has only 6 to 10 violations, and few of them coincide with a stop.

## Two late stops

These investigations made 12 campaigns with the slow `fsync`, and 14,400 receipts of a stop. Two failed "emergency stops":

- At e9d2863 on shared cores, three loops resumed 1 to 15 real milliseconds late.
- In the trial with 6 concurrent requests, a loop with a slew limit got the stop 3 plant seconds before its pulse's end. It was neutral after 12 s, but released its lease and resumed only after 86 s.
  The times fit `Actuator._assume_watchdog_ramp`: an agent that confirms neutral after the push's deadline waits `max_apply_seconds` for a watchdog's last step. The proof of neutral needs that wait.
  The agent's state was not logged, so this cause is inferred. Neither the agent nor the check was changed.
