# Many cleared pairs can reopen late in a sweep

Status: open

**Found by** varied seed 208, in which [about 1,200 pairs reopened at hour 105](../../sweep-completion.md#four-defects).

**Trace.** A new run of that seed, with the recorded noise, did not repeat it. No lag policy changed. Single receivers reopened 4 or more pairs in over 50 of the 352 rounds,
and 58 of 4,800 pairs were open at the deadline, 53 of them on three receivers.

A change of the lag policy does reopen the pairs of many receivers at once. With five loops and one coupling delayed by 90 to 180 s, its confirmation reopened 12 to 18 of the 20 pairs in each of 9 runs.
That is the likely cause, but it is not proven for the earlier run.

**Considered.** The reopened clearances did not exclude such delays, so keeping them would miss couplings. Screening for long delays from the start would charge every fleet for it. Neither was built.

**Not reproduced.** A misfit of an own transient: three loops with a delayed echo of 8 or 30 noise units after each own push got every verdict in 6 of 6 runs, within 5 hours.
Schedule 804061 has passed since 5201772, and was not traced.

**Test.** `test_late_discovery_of_a_long_delay_reopens_no_pair_of_another_receiver`, expected to fail.
