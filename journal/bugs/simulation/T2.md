# Some tests depended on real time

**Found by** a review of the tests. None had been seen to fail.

| test | race | change |
| --- | --- | --- |
| `test_disturbed_measurement_never_enters_the_study` | The first attempt had to start within a push of 3 s. | The first attempt itself announces the push. |
| `test_watchdog_ends_the_push_of_a_stopped_tuner…` | The signal had to arrive within a push of 4 s. | It verifies that the push is in force once the tuner has stopped, and otherwise starts another. |
| `test_reading_is_missing_exactly_if_a_series_is_stale` | A sample went stale 50 s after the test began, and a scrape that exceeded 500 ms ended a series. | Queries are evaluated at a fixed instant just after a successful scrape, and the samples are dated from it. |
| `test_client_repeats_a_refused_read…` | Its timeout of 3 s also bounded each response. | The timeout is tested in virtual time, with the spacing of the attempts. The real server's test waits for a refusal. |
| `test_history_of_a_cluster_crash…` | Its retest indexed the body of a read that a busy node may refuse. | It repeats that read until it has rows. |

No limit, speed or workload changed.

**Left.** That campaign, `test_demo.py` and `test_load.py` check hold caps on real processes in accelerated time, so a stall of a tuner's process
can break a cap for real. All three passed once on 3 cores that also ran three simulations and other tests, in 282, 119 and 75 s. No cause of failure was found in the last two, and they are unchanged.
