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

## What remained then

No function of the main process but the planner's search takes more than 4%. The detector's profile is as
flat: its compiled kernels are a sixth, and the rest is mostly the overhead of NumPy calls on arrays of about
60 elements. On 2 cores, that CPU time is what limits a run. Removing it means compiling the whole
detector, which would lengthen the first run and make its rules harder to change.

## The regression after `e847266`

Simulation was required not to become slower than at `e847266`. It did, and the changes below recover only a small part.
**The requirement is missed** by 18% at 100 loops, 26% at 400 and 61% on a hard fleet (medians).

### Comparison

The first two fleets are default ones of generator seed 71, which was not profiled. Their runs alternated. The hard fleet is varied seed 210
reduced to 60 loops, which was profiled; three of its runs went at a time. The columns list simulation seeds 1, 2 and 3. Kernels were
cached and bytecode was not. The load average was 17 to 28 on 32 cores, but 50 to 71 for the last pair at 400 loops and for the hard fleet.
There is no comparison on an idle machine.

| fleet | measure | `e847266` | `d7f2197` |
| --- | --- | --- | --- |
| 100 loops | Wall time, s | 23.7, 20.9, 20.2 | 24.6, 23.8, 25.4 |
| | CPU of the main process, s | 16.1, 13.9, 13.6 | 18.6, 16.8, 18.7 |
| | Observations per CPU second of the analysis processes | 60, 61, 63 | 46, 45, 48 |
| 400 loops | Wall time, s | 73.3, 65.0, 86.1 | 82.9, 92.3, 103.1 |
| | CPU of the main process, s | 49.2, 42.5, 51.3 | 64.2, 65.7, 69.0 |
| | Observations per CPU second of the analysis processes | 66, 79, 66 | 50, 48, 48 |
| Hard, in one process | Wall time, s | 136, 135, 136 | 218, 238, 219 |
| | Decided pairs, of 3,540 | 1,369, 1,350, 1,232 | 3,326, 3,404, 3,333 |
| | Recall | 0.02, 0.02, 0.01 | 0.80, 0.88, 0.80 |

### Each change

Analyses were recorded from two simulations and replayed: 250 of a 100-loop fleet and 87 of the hard one. The table gives the mean
milliseconds per analysis in three alternating runs, each with the faster of two passes. A row includes those above it.

| version | 100 loops | hard fleet |
| --- | --- | --- |
| `b926d1d` | 18.7, 14.6, 15.3 | 42.1, 50.5, 47.8 |
| The look equations are indexed and summed without temporary arrays (`8fd572d`) | 18.9, 16.7, 16.1 | 54.0, 49.5, 45.2 |
| Lookups that cannot change a measurement are skipped (`8862a8e`) | 16.2, 17.1, 14.9 | 45.7, 45.9, 53.3 |
| An input's responses at all lags are integrated in one pass (`655bf84`) | 15.2, 16.1, 16.3 | 41.4, 55.3, 44.1 |
| Temporary arrays stay on the heap (`1d27e5a`) | 13.8, 14.5, 14.7 | 48.4, 44.6, 45.6 |

Only the last gain exceeds the noise, and only at 100 loops: 10%. In one simultaneous run, which cancels the machine's drift, `655bf84`
gained 8% and 5% on the two fleets. Under the profiler it gained under 1%, so its gain is not established. With both changes, a
100-loop run had identical actuations and verdicts, and estimates equal to a relative 2e-10.

Not importing `scipy.signal` (`5a8afde`) saves 1.1 to 1.5 s in every process that loads the detector.

`999bc1a` splits a batch among up to four processes per coordinator instead of two. It gained nothing at 100 loops: 31.2, 30.1 and
35.8 s against 32.0, 32.0 and 32.6 s, alternating at a load average of 56 to 70. It was not compared at 400 loops.
At 100 loops, 661 of 831 batches had one observation, and those caused 4.3 of the 7.4 s that the main process spent on
the analysis processes.

### Rejected

The first three are in [simulation-speed.diff](simulation-speed.diff). Times are for the hard fleet's replay, from one simultaneous profile.

| attempt | result |
| --- | --- |
| The survey sums residuals by trial, and then correlates them in a matrix product | 0.43 against 0.33 s |
| The scores of the look equations are vectorized over lags | 0.109 against 0.102 s |
| The projection of stacked segments loads each factor once | The whole kernel is under 1% of an analysis |
| A first vectorization of the responses (`c4ce0f4`) | It did not compile, and was reverted |

### Roofline and remaining costs

The wrong guess was that the detector's kernels caused the regression. The main process is serial, so its CPU time bounds the
wall time, and at 400 loops it alone grew by 15 to 23 s, which is about the whole difference. No faster detector gives less than
those 64 to 69 s. The floor of about 22 s above was not estimated again.

| inclusive share of the main process's samples, 400 loops, one profile | |
| --- | --- |
| Agents | 14% |
| Requests between coordinators, with their handlers | 14% |
| Pipes to the analysis processes, with encoding | 10% |
| Reads and writes of the evidence in SQLite | 8% |
| Planner | 5% |

The same run at `e847266` had 5,616 samples against 8,563. The agents grew from 912 to 1,163, the pipes from 610 to 894, and the
planner from 423 to 456.

Each analysis reads all of its receiver's stored holds, verifies their digests and sends them through a pipe, and the result is written to two
replicas. That path is the next to shorten, for example with a cache of items by digest in the analysis process. It has not been tried.

In the detector, no function takes more than 5% at 100 loops, or 9% on the hard fleet. An analysis at 100 loops makes 11,000 function calls and
fits 11 segments, because stored holds are fitted again. Reusing those fits would change the estimates.
