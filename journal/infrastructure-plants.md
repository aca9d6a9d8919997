# Ordinary infrastructure on a real cluster

## Question

Does a new user get right answers on ordinary plants, with default settings, from the documentation alone? The [composed plants](composed-plants.md) are random chains of blocks,
and run in virtual time. Here, 28 models of named equipment were written without reading the detector, and joined through the public agent.

```sh
python -m benchmarks.infrastructure --seed 1 --diagnose              # Virtual time, one plant at a time.
python -m benchmarks.infrastructure --cluster --speed 50 --diagnose  # An empty cluster from `vantra init --speed 50`.
```

The plants include caches, a connection pool, a garbage collector, thermal throttling, a fan curve, a UPS, token buckets, a log disk, queues, an autoscaler, a circuit breaker, an energy meter and a staged chiller.
Each has a sender, a receiver and an uncoupled loop on its own resource, so there are 28 coupled pairs and 140 controls. The channels declare only a goal and a unit, and the tuners explore at random.
Most effects are 10 noise units or more; those of `gc_pause`, `gc_heap`, `database_checkpoint` and `log_disk` are 1 to 8.

The truth is the mean difference of 12 paired runs. A size is right if it is within 25% or three errors of the range between the mean over the push, over its second half, and in the steady state.
That is lenient for transient responses. A limit is safe if its sustained harm is at most 1.25 tolerances.

## Results

The real cluster had three nodes, three etcd members and 84 agents on two shared cores. One run each.

| | real, cd92071e | real, 1dd92f24 | virtual, cd92071e, seeds 1 to 3 | virtual, 1dd92f24, seeds 1 to 3 |
| --- | --- | --- | --- | --- |
| Coupled | 27 of 28 | 27 of 28 | 74 of 84 | 84 of 84 |
| Wrongly cleared | 1 | 1 | 8 | 0 |
| Coupled pairs without a verdict | 0 | 0 | 2 | 0 |
| Right sizes | 39 of 42 | 42 of 42 | 114 of 119 | 128 of 131 |
| Wrong signs; hidden harms | 0; 0 | 0; 0 | 1; 0 | 0; 0 |
| False detections | 0 | 0 | 0 | 0 |
| Controls without a verdict | 1 of 140 | 19 of 140 | 11 of 420 | 5 of 420 |
| The sweep was cancelled after | 18 h, with 1 pair open | 12 h, with 18 controls open | | |

One virtual run at cd92071e was stopped after a CPU-minute, and its six pairs count as without a verdict. In the real runs, 38% and 18% of the experiments were void, nearly all while other jobs shared the cores.

**The second result is not held out.** The first one's failures were used to develop the fixes, and the virtual seeds are the same. Each channel also has only two senders,
and the [long pushes](../docs/detection.md#long-pushes) that find the delayed plants apply to at most six.

### Wrong clearances

At cd92071e, all had one cause. `token_bucket`, `burst_credits`, `ssd_write_cache` and `chiller_staging` do nothing for the first 50 to 120 s of a push, and then respond by 10 to 107 noise units.
Their channels follow their own loops at once, so no screening pulse was that long. At 1dd92f24, all four were found in every run.

The one clearance at 1dd92f24 is `database_checkpoint`. Its push makes a periodic load five times as frequent, which raises the mean by 3.2 ms, or just under 2 noise units. The bound states 1.8 ms, and 3.2 ms through excursions.
Every other run found it.

### Wrong sizes

| plant | commit | listed | true |
| --- | --- | --- | --- |
| `energy_meter`, in 2 of its 3 finished runs | cd92071e | 2 to 7 times too small | |
| `circuit_breaker` | cd92071e | −98.5 ± 0.1, the open state | About −60, the mean of its cycle |
| `supply_temperature` | cd92071e | +1.8, and once +6.0 for the other probe | +1.0, and −1.5 to 0 |
| `autoscaler_latency` | cd92071e | −9.5, its first 300 s | −5.3 to −0.8 |
| `gc_pause` | Both | +67 ± 11; +32 ± 16 | +103 |
| `database_checkpoint` | 1dd92f24 | +7.9 ± 1.3, the height of the load | +3.2 |
| `ups_peak_shaving` | 1dd92f24 | −26 as a steady change | A ramp of −3 in 150 s |

### Limits

| run | complete and safe | complete and unsafe | incomplete |
| --- | --- | --- | --- |
| Real, cd92071e, cancelled after 20 h | 21 | 0 | 6 |
| Real, 1dd92f24, cancelled after 8 h | 17 | 0 | 10, of which 9 were still running |
| Virtual, 1dd92f24, seed 1, the first 13 plants | 11 | 1 | 1, stopped after a CPU-minute |

The unsafe limit is that of `consumer_lag`, and is the same at cd92071e with that seed. It allows a utilization of 98%, where the harm is 1.4 tolerances.
A cancelled diagnosis is marked incomplete, and its range can be far too wide: three of those nine allowed 3 to 56 tolerances.
Three of the incomplete ranges at cd92071e ended at `neutral` on the harmful side, although that side is harmless up to a threshold.

### Incidents

During the real sweep at cd92071e, `vantra investigate` named the sender of `connection_pool` after 44 plant minutes, with 66.5 ± 3.3 ms against a true 70 ms.
On `burst_credits`, whose exploring sender rarely uses up the credits, it tested two weak suspects and ended with `no_cause`.

## The tutorial

`make demo` and every step of [Getting started](../docs/getting-started.md) worked from a fresh clone at cd92071e. At 1dd92f24, the sweep took 4 minutes and the diagnosis 15 again. These points were puzzling:

| observation | change |
| --- | --- |
| The first start was silent for two minutes, and the log to which the page refers did not say why. | A worker logs that it compiles. |
| The diagnosis took 15 minutes, where the page said six. | The page. With `max_lag_seconds: 0` it took 14, and with a hold cap of 110 s it was a third done after 8. |
| The short sweep's table of held time was all zeros. | It has more digits below one hour. |
| The demo took 8 minutes on two busy cores, of which two were compilation. | The page. |

## Wrong guesses

- At speed 80, beside two other clusters on the same cores, over 90% of the experiments were void. That run was discarded, and speed 50 with the data in memory worked.
- The first truth for a limit on a level extrapolated the response's slope over a day even if it was only noise. It called the real limit of `consumer_lag` unsafe and the virtual one safe, and both were the reverse.
