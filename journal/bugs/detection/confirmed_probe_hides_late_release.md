# An immediate effect hid a late-released harm of the same sender

**Found by** an independent test of verdicts on real processes. The high side harms by 50 noise units, is released after 30 trials, and the sender's trials keep it on.
The low side helps by 8 at once. The final verdict listed only -8, and `vantra pair` called the sender helpful, in 10 of 10 pairs.

**Cause.** A confirmed pair requested no washout. It is the rest of [late_release_lists_false_probe](late_release_lists_false_probe.md).

**Fix.** `request_coupled_washouts` gives a confirmed pair the washouts of a clearance before it is final, for its visible tests too, and keeps all looks.
A visible test whose pulses twice undo a fall during their washouts is measured again, after washouts only. A spread is not read from a hold's start while another probe's late spread may be on.

| harm that is omitted, two loops | before | after |
| --- | --- | --- |
| 50 beside -8 of the other probe | 14 of 16 | 0 of 32; all 64 sizes within 1.1 |
| 12 or 30, with a release of 20 or 45 trials, or on a second parameter | not run | 0 of 48 |
| A spread of 15 beside -8 of the other probe | 4 of 16; 6 had a false spread | 1 of 24, and 1 undecided; 1 had a false spread |
| 50 beside +8 of the same probe | 13 of 24 | 0 of 24 |
| 50 beside -8 of the same probe | 17 of 32 with only the washouts | 1 of 24 |

The last two rows [are not sized within their errors](two_part_release_missized.md).

**Cost.** Two loops with an immediate coupling hold for 1.8 loop-hours instead of 1.5. Three fleets of `generate_scenario.py --loops 60` held for 2% to 10% longer. A verdict stays provisional for a round more: under a cap of 240 trials, a sweep of one pair takes 150 trials longer.

**What failed.** Discarding the looks of every masked probe, as for a known release, sized the other probe at +23.7 instead of -8 in 1 of 12 pairs.

**Tests.** The first four of `tests/detection/test_masked_releases.py`.
