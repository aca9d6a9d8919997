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

Simulation was required not to become slower than at `e847266`. It did, and the changes of this section recovered only a small part.
They left 18% at 100 loops, 26% at 400 and 61% on a hard fleet (medians). [The next section](#overlapping-the-detector) has the present state.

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
replicas. That path seemed the next to shorten, for example with a cache of items by digest in the analysis process.

In the detector, no function takes more than 5% at 100 loops, or 9% on the hard fleet. An analysis at 100 loops makes 11,000 function calls and
fits 11 segments, because stored holds are fitted again. Reusing those fits would change the estimates.

## Overlapping the detector

### Roofline

Wall time is the main process's CPU time plus its waits for the analysis processes. At 400 loops, a wall-clock profile had 11,800 samples:
3,400 waited for results, and 560 were blocked on a child's pipe.
No change to the detector or the pipes gives less than the main process's CPU time, and that profile is flat: agents 30%, the event
loop 11%, item stores 10%, the planner 7%, imports 6%. Its code runs with cold caches. Replayed alone, the item stores' calls take 0.9 s for 100 loops,
under half of their share of a run. On the hard fleet the detector ran inline and was 64% of the run, of which its kernels are a third.

**Handling only new holds would gain at most 3%**, so it was not built. Reading and hashing stored holds was 1.6% of the hard fleet's samples, and hashing them again for
the save 0.6%. At 400 loops, all reads of items, trial logs included, were 2.6%. The detector needs every stored hold anyway.

### Changes

All but the last leave `verdicts.jsonl` and `actuations.jsonl` byte-identical. That was checked on 100 plain loops, 40 harsh loops with faults, and 100 loops with
faults, guardrails, and reactive and converged tuners, whose `store.snapshot` was identical too. The load average was 30 to 45, so single figures are CPU times.

| change | measured | before | after |
| --- | --- | --- | --- |
| One pool of up to 8 children starts an analysis when its hold is queued, not when its batch begins. It replaces the split of `999bc1a`. | Waits at 400 loops: `e847266` against this and the next change, idle machine | 28 s | 15 s |
| `vantra simulate` collects no garbage during its imports or after the sweep | Time in collections, 100 loops with faults | 1.1 s | 0.0 s |
| Explored trials are recorded in bulk | Share of the hard fleet's main process, without the detector | 14% | 3% |
| Three kernels index rows without slices | Microseconds a call: responses, look equations, survey | 105, 186, 80 | 73, 150, 49 |
| Cheaper callbacks, watcher lookups, node rankings and single-key queries | Main process at 100 loops with the two changes above, simultaneous runs | 27.2 s | 26.3 s |
| Children from 50 loops on instead of 100 | The hard fleet's main process | 305 s | 126 s |

The last gain is from parallelism alone: the children add 193 CPU seconds. An analysis in a fleet of 50 to 99 loops now takes 18 virtual seconds instead of none.
The hard fleet decides 2.5 times as many pairs as at `e847266`, and no identical result could have met that release's time.

| rejected | result |
| --- | --- |
| Whitening in blocks of 64 columns, or without slices | 47 and 41 against 41 µs |
| A cache of the decay factors in `filter_trials` | 35 against 42 µs, which is 1% of an analysis |
| Four rows per iteration in the look equations | 147 against 150 µs |
| SQLite pages of 16 KiB, and temporary tables in memory | Within the noise of the replay |
| Probe factors cached by fleet version, and trial logs indexed by key | 24.2 and 36.1 against 27.4 and 35.4 ms an analysis, within the noise |

### Result

On an idle virtual machine with 32 AMD EPYC cores, the two commits alternated, and the three fleets ran side by side. The first two have generator seed 81,
which was not profiled. Kernels and bytecode were cached. `9720fa6` also has later changes to the detector and the planner.

| fleet | seconds | `e847266`, seeds 2 and 3 | `9720fa6`, seeds 1 and 2 |
| --- | --- | --- | --- |
| 100 loops | Wall time | 30.5, 31.5 | 31.6, 32.5 |
| | CPU of the main process; of all | 19, 20; 56, 58 | 23, 23; 76, 74 |
| 400 loops | Wall time | 102, 114 | 98, 104 |
| | CPU of the main process; of all | 63, 72; 216, 245 | 77, 83; 283, 301 |
| Hard | Wall time | 161, 172 | 146, 142 |
| | CPU of the main process; of all | 161, 171; 161, 172 | 88, 88; 276, 265 |

Each commit has two usable runs instead of three. The host withheld CPU time during seed 1 of `e847266` (47, 151 and 223 s), and an error in
the command lost the times of seed 3 of `9720fa6`. For seed 2, which both have, the wall time changed by +7%, +3% and -12%.

So the requirement is met on the hard fleet, within the spread of the seeds at 400 loops, and **missed by 3% to 7% at 100 loops**. The gain is
mostly from parallelism: a run takes 1.3 to 1.6 times the CPU time, so it remains slower on few cores, and when many runs share a machine.

## The map and read benchmarks

Both had stopped finishing. They were compared with `e847266` at 3,000 and 4,000 loops, on a loaded machine.

| symptom | cause | fix |
| --- | --- | --- |
| `map_storage.py` never completed its sweep, at `e847266` neither | Its synthetic verdicts had uncleared tests, so the final lag policy reopened the pairs. | The benchmark clears them. |
| `api_reads.py` took 35 s instead of 2 to archive its map | It saved no demands. A cancellation rewrites each receiver without one, since a full store deletes demands. | The benchmark saves them: 4 s. |
| An export took 18 CPU seconds instead of 8 | A regression: its four children imported the detector through `store.receivers`. | `store.map_states`: 7.4 and 8.8 s against 9.9 and 9.1 for the two formats. |
| Opening a sweep takes 3.2 CPU ms a receiver instead of 2.3 | A regression without one large cause. Computing the state, demand and records takes 28% longer, and the bundle goes to two replicas. | None. All workers of a cluster share that work. |

At 40,000 loops, `map_storage.py` then finished within 45 minutes at a load average of about 50. Its openings took 90 and 142 CPU seconds, and the first completion,
which applies a lag policy to every receiver, 362. Its 52 archived maps took 891 MB, against 461 MB at `95919d8`, for [reasons found later](stored-map.md#bounds-of-formerly-coupled-pairs).

One run of `api_reads.py` at 40,000 loops and `9720fa6` completed its reads and two exports, and **then failed**. The GraphML stream ended early, after 41 MB, and
a reader of the same node got "no earlier read has finished within 4 s". The host withheld 144 CPU seconds during that run, which may have stalled the node.
[api-export.md](api-export.md#a-store-outage-during-an-export) has the fix.
