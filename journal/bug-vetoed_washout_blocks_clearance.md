# An owner's periodic veto delays the clearance of uncoupled pairs

Status: open

**Found by** an independent test of [washouts](washouts.md). With a veto for 2 trials of every 70, none of 8 pairs was decided after 1,500 trials; 7e6012e took 350.

**Cause.** A hold that ended before its pulse did not count as a missed washout, so the same washout was requested for ever.

**Fix.** It counts: twice after a veto or a cancellation, which is all that a receiver sees of its sender's veto, and a quarter after another fault. From the second miss, each halves the washout, and after four none is required.
Such a pair is checked for [shorter releases only](bug-short_washout_clears_late_release.md).

With that veto, 7 and 4 of 8 pairs were cleared within 1,500 trials in two runs. The washouts provoke vetoes, and their backoff delays the short holds that remain.
That delay is still a regression against 7e6012e.

**What failed.** Counting a veto once and a cancellation as a fault left 5 of 8 pairs open, because the backoff grows fourfold with each veto.

**Test.** `test_owner_who_vetoes_every_long_hold_gets_a_shorter_washout` in `tests/detection/test_washouts.py` shows that the pair ends.
`test_clearance_provokes_no_veto_of_an_owner_who_allows_short_holds` in `tests/detection/test_open_releases.py` shows the remainder.
