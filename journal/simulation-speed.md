# Run time of the simulation

## Problem

At `f23a507`, `vantra simulate` took 69 to 82 s for 400 loops and 12 CPU-minutes for 4,000, against
targets of 1 and 10 minutes. It must keep running the production agent, coordinator and detector.

The machine has 32 AMD EPYC cores and CPython 3.11 without profile-guided optimization. Its speed varies
by 20% between runs, so the two versions in a comparison ran at the same time, or alternately in one
process. The load average was 15 to 35 unless a figure says otherwise.

## Roofline

A 400-loop sweep has 430,000 held trials, 7,400 holds, 130,000 messages, 100,000 store requests and 1.6
million callbacks. The arithmetic of the plant and the detector needs about 5 CPU-seconds, and the planner's
search 6. The limit is the interpreter: the callbacks run in one process, in order. At an estimated 10 µs
each with a warm cache, plus planning, during which all loops rest, the floor is about 22 s. Going below
it needs fewer events, which changes the protocol, or several processes with a 1 ms lookahead between them.

| seconds of the main process, in a profiled run of 75 s | before |
| --- | --- |
| Agents | 15.5 |
| Plant | 14.0 |
| Event loop, network and pipes | 13.0 |
| Coordinators | 8.4 |
| Planner | 8.3 |
| Store records | 7.9 |
| Waiting for the detector, which uses 34 CPU-seconds in child processes | 5.5 |

## Changes

"Identical" means the same bytes in the run record, or the same outputs for recorded inputs. A figure
without a range is from one comparison.

| change | measured | before | after | results |
| --- | --- | --- | --- | --- |
| The plant's sensors are one compiled kernel | A read of four channels | 11.6 µs | 4.2 µs | New noise for each seed |
| | The plant's share of a run, in two successive runs | 12.3 s | 3.8 s | |
| An agent's reads run in batches | Main process, 400 loops | 44 to 50 s | 42 to 43 s | Identical |
| | The first two hours of 4,000 loops | 82 s | 57 s | |
| The analysis process decodes and encodes the stored state | Main process | 52.8 s | 45.5 s | Identical |
| | Wall time | 61.4 s | 56.1 s | |
| Two analysis processes per coordinator, from 8 cores on | Waiting | 9.6 s | 5.0 s | Identical |
| The planner undoes moves from a log, and skips locked starts | Search | 3.4 s | 2.1 s | Identical |
| A hold's samples are in one array | Main process | 49.4 s | 48.1 s | Identical |
| An observation is first repeated after 45 s instead of 20 | Main process | 53.0 s | 51.4 s | Identical |
| Garbage is collected after 1,000,000 allocations instead of 50,000 | Collections at 4,000 loops, with the two changes above | 17 s | 6 s | |
| The demand is summarized without decoding the evidence again | An analysis | 3.44 ms | 3.28 ms | Identical |

The last gain did not show in a second comparison (3.25 against 3.28 ms).

**Batched reads.** Between two steps of the protocol, an agent without guardrails or a veto only records
readings. Its timers then run late, each with its own virtual time, just before its next other callback.
The plant keeps 600 s of history and a random stream per channel, so the order changes no reading. A test
compares both orders, and a 120-loop harsh fleet with 634 faults gave identical records too. The guess was
that cache misses were three quarters of a trial's cost; they are far less at 400 loops. The fault
schedules do not batch, because their faults change clocks and sensors from outside the agent's process.

**The planner** gained only from all three changes together. Relative to the old search, forced inlining
alone took 1.40 times as long, with the skipping 1.32 and with the undo log 1.29. Skipping and the log without
inlining took 2.6 times as long, since each call then copies the descriptors of 30 arrays. Together they take 0.60.

## What failed

| attempt | result |
| --- | --- |
| Huge pages for the heap | 70.0 against 70.3 CPU-seconds |
| A second heap for short timers | 56 to 58 against 49 to 56 s for two hours of 4,000 loops |
| Lower priority for the analysis processes, on 2 cores of an idle machine | 71 to 76 against 71 to 75 s |
| Aligned records for the detector's tests | 3.32 against 3.28 ms |
| BLAS products, reordered sums and cached weights in the detector | 4.60 against 4.91 ms, with other rounding; not kept |
| Index ranges in the planner that the compiler knows to be non-negative | 4.9 against 2.4 s |
| Compiling the planner in a second process on the first run | 1.2 to 1.9 s less once, and 1.1 to 1.6 s more on every later run |

The last attempt showed that `compile_planner` had never compiled the annealing kernel, because its
problem scheduled no job. A new server therefore compiled for 4 to 8 s in its first round. That is fixed.

## Result

Wall time for 400 loops. Each row alternated the two commits on an otherwise idle virtual machine.

| host | new commit | fleets | `f23a507` | new |
| --- | --- | --- | --- | --- |
| Reserved CPU | `4a09f8b` | Seed 1 | 68.2, 68.9, 69.7 s | 42.9, 46.7, 47.4 s |
| Reserved CPU, 2 cores | `4c2dff4` | Seed 1 | 67.6, 73.6, 76.7 s | 54.4, 62.4, 62.5 s |
| Shared CPU | `bd9bff6` | Three new | 89.9, 90.0, 93.3 s | 58.7, 60.1, 64.0 s |
| Shared CPU, first run | `bd9bff6` | One new | 125.1 s | 78.0 s |

With enough cores, a run takes two thirds of the old time on either host. That meets the minute on the
faster host, and misses it by up to 7% on the slower one. There, 4,000 loops took 560 and 572 s.

## What remains

No function of the main process but the planner's search takes more than 4%. The detector's profile is as
flat: its compiled kernels are a sixth, and the rest is mostly the overhead of NumPy calls on arrays of about
60 elements. On 2 cores, that CPU time is what limits a run. Removing it means compiling the whole
detector, which would lengthen the first run and make its rules harder to change.
