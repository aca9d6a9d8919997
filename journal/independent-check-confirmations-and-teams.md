# Independent check of owner credentials, the new confirmations, and counters and levels

The check used plants and relays of its own. The findings are from d0703a4a and fea08a65, and the fixes were checked at 41801dd2: those of the approvals, the command and the counters by new runs, and the others by reading.

## Credentials by owner

Two teams shared real one-node clusters. Each name that only the second team may see contained a marker. The first team then read every `GET` route under each single filter and each pair of filters
(473 requests) during a sweep, a diagnosis and investigations, and after them. It also ran 27 commands, opened 13 pages beside two foreign quarantines, called every other route, previewed 26 fleet changes and registered 13 invalid loops or credentials.
A response failed if it had the marker or a pair of two foreign loops. None did, and no request changed a foreign loop.

| finding | state |
| --- | --- |
| `vantra loop` with that loop's credential exited with 1, because it also reads `/v1/findings`. | Fixed |
| `kind: level` on a shared resource needed no approval. On one of 8 loops, the sweep took 7.5 and 4.1 hours instead of 2.7 and 1.8. | Fixed |
| `replaces` copied a guardrail without approval while the old loop stayed. The copy had no agent, so the other team's pairs ended as `loop_offline`. | Fixed. A team can still block a resource by stopping the agent of an approved guardrail. |
| `/v1/findings?resource=` showed whether a neighbour is on a foreign resource. | Fixed |
| The CLI's matrix had no legend for `P`. | Fixed |
| Further loops, channels and parameters lengthen a shared resource's sweep without approval. | Documented |

## Aligned trains and interleaved passes

Each step and each event of both arguments in [detection.md](../docs/detection.md) was compared with the code. Faults and fleet changes were checked by reading only.

In the simulations, six tuners read the senders' true parameters, and each moved the receivers by up to 1.1 noise units. They copied the push, predicted the next cell from the earlier ones,
wrote late only in pushed cells, or ran trials of 2 s. The direct effect was off during confirmations. The planner was forced to repeat the design under test, and each test was also evaluated at the level 0.2.
A valid test keeps the detections plus the carried levels within the sum of the levels, in expectation.

| check | tests | result | bound |
| --- | --- | --- | --- |
| Aligned trains beside each kind of relay, seeds 9000 to 9005 | 181 | 15 detections and 9.6 carried | 36.2 |
| Slots beside copying relays, seeds 9010 to 9023 | 220 | 11 detections and 31.7 carried | 44.0 |
| One slot moved through all of its candidates, on 13 kinds of signal with added spikes, codes, zeros, gaps, stuck readings and shifts | 434 | Equal inputs, and no excess | Exact |
| The same, with the worst of five shifts for each slot after the bystanders have resumed | 18 | A mean level of 0.053 | 0.055 |
| The size of a direct effect of 5, beside copying and inverting relays | 120 | A mean of 4.99, each within 2 standard errors | |
| The analysis of a neighbourhood against that of the whole fleet, for both designs | 76 | Equal | |

On a real cluster with six copying relays, a pair that only they connect was cleared. The sweep counted 218.45 s of waits, as did the agents.

| finding | state |
| --- | --- |
| A pass was repeated at no cost if a loop left it. A loop that leaves some time after a push does so within the pass for all but the last slots, so only those were tested. A sender that crashed during its own push spent nothing either. | Fixed: an exit after the own pulse spends the attempt. |
| `vantra_loop_held_seconds_total` omitted the waits for alignment. | Fixed |

## Counters and levels

Each plant ran declared and undeclared: 15 on real clusters, and 24 in ideal sweeps with 2 to 4 seeds. Wraps, restarts, 32-bit floats, failed readings, rare events, lagged rates, tanks, backlogs and a battery had the right sign and size.

| plant | result | state |
| --- | --- | --- |
| A counter that is published every 10 s, and whose rate a push raises by 10% | Cleared in 8 of 8 runs. At a0281605 it was coupled in 2 of 2. | Fixed |
| The same, every 20 to 60 s | Once −10,010 for +750, often wrong by a third or more, and twice cleared | Fixed. Periods of 10 to 60 s are right in 32 of 32 ideal runs on new seeds, and in 6 of 6 real ones. |
| An undeclared counter that is reset or wraps every 4 to 6 trials | Cleared as a gauge in 4 of 6 runs | Fixed |
| A declared level that returns to 0 every 800 s | Once cleared, and once with a false effect, in 4 runs | Fixed |
| An undeclared counter that wraps within 3 trials | Cleared as a gauge in every run, although its rate rises by a third | **Open.** It is right when declared. |
| A level that jumps from 600 to 200, with an effect of 30 in 10 trials | Declared: 29 in one run, and 83 ± 13 in another. Undeclared: 560 to 640, and not as a rate. | **Open** |

## Tests that changed from a0281605 to 29889d70

No tolerance was widened, and no test became an expected failure. These cover less, or something else:

| test | change |
| --- | --- |
| `test_raw_readings`, the wrapping counter | It is now measured only as a counter, in `test_counters`. No test requires a right verdict for a wrapping channel that is read as a gauge, which is the open case above. |
| `test_shortcuts`, the child's part of the fleet | Replaced by `test_hold_inputs`, which starts no child process, and has no aligned train or fleet change. The pool's expected results now come from the same encoded inputs. |
| `test_evidence_copies` | It counts where the detector runs, and no longer where an observation is analyzed. |
| `test_slow_store`, the guarded push | The leader's least latency rose from 1.0 to 1.4 s, which left the faster answers untested. That range is now a second case, in which the sender gets no lease either, but its session may end. |
| `test_dirty_signals`, the known bug | It moved from seed 0 to seed 1, on which the bug still shows. Seed 0 of that case no longer runs. |
| `test_routes` | `/v1/investigation` is exempt from the comparison with the OpenAPI document. |
| `test_changed_clearances`, the kept range | The harm is four times as steep, so the limit is easier to find. The range must now also be unchanged. |
| `test_frequent_codes`, the known bug | It has four seeds, but the first sets the `xfail` marker, which then also hides a wrong verdict of the other three. |
| `test_resumed_writers`, formerly `xfail` | It expects a release only if `max_apply_seconds` is set. |
| `test_batching`, the starved process | The change of priority is gone from the product, and so from the test. |
| `test_pending_fleet` | Applying the previous file to withdraw a pending change now needs `--yes`. |
