# Several checks had been weakened to fit the code

**Found by** a review of the history of the tests.

| check | what it accepted | change | result |
| --- | --- | --- | --- |
| `check_statuses` | An immediate 429 for a read that joined a waiting one | Each refusal needs its own wait. | The product [was fixed](../api/shared_read_is_refused_early.md). |
| `test_late_writes_count_against_the_limit` | Deleted in d102632 | Restored unchanged. | Passes. |
| The read limit's recovery | 10 s since 0b25831 | 5 s again. | Passes. |
| The intermittent coupling | Only pairs with a whole pulse, since 74a4fb6 | e98d624 had restored the earlier test beside it. | Passes. |
| `test_error_codes.py`, `test_sizing.py`, `test_channel_fit.py` | A clearance that the sweep withdrew | They use `StrictSweep`. | Pass. |
| `test_next_sweep_takes_the_unfinished_pairs_first` | Any order of verdicts, since 7ca674e | It also checks that order, and the earlier test is back. | The first passes; [the earlier one fails](../sweeps/costly_carried_pairs_finish_last.md). |
| `_list_interrupted_falls` | Any step away from neutral after another writer, if it continued the agent's ramp | Only if the other write came within 2% of a trial of an own step, or during a fault. | The schedules pass. What it still excuses is [an open bug](../agent/ramp_misses_write_before_readback.md). |

For the last row, 40 schedules with a second writer or a duplicate process had 31 interrupted ramps. In 27, every step moved the plant toward neutral.
In the other 4, the other write had the same instant as a step.

**Cost.** None in the product.
