# A receiver with a short hold cap took every round while other pairs waited

**Found by** an independent test of sweeps on real processes. Up to 23 consecutive rounds held only that receiver and one sender.

**Cause.** A job is worth its held time, so one that fills a round's lock outbids the shorter ones in every round. Nothing grew with waiting.

**Fix.** On a contended lock, a job comes first once one of its receivers has waited two turns longer than a receiver of a competing job. A turn is a round and a rest, divided by the fraction that may hold.
Carried pairs still come before it. We did not demote only jobs that need several holds, because a stalled pair's requests can look small.

**Cost.** On three fleets of 16 loops (`IdealSweep`, one run each, before the rule was limited to contended locks), held time was unchanged with the defaults, and 2% higher with `max_held_fraction` 0.4 and with a cap of 600 s.

**Test.** `test_job_that_fills_every_round_does_not_starve_shorter_ones`. The script on real processes shows the bug only in some runs: it passed once before the fix.
