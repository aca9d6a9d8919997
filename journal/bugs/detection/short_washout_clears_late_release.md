# A late release was cleared if the loops' limits shortened its washout

**Found by** an independent test of [washouts](../../washouts.md). A step of 50 noise units, released 30 trials late, was cleared in 3 of 4 pairs under a cap of 40 trials.

**Cause.** A washout lasted at most 60% of the cap, and one that did not fit an agent's cap was halved, whatever did fit. A release that ended a few readings before the pulse
left a gap that the fit took for spikes. The verdict did not state the release that it ruled out.

**Fix.** The washout before a clearance takes all of the cap but one pulse. A missed one is cut to what the last hold allowed. After a short washout, a gap that a pulse ends counts as a response.
Each bound states `release_seconds`, in the API, the exports, the CLI and the web map, and it resolves no earlier coupling with a later release.

Under a fleet's or an agent's cap of 40 trials, 18 of 18 such pairs end as suspects, `too_slow_for_cap`: no hold has room for a washout and a train.
A release that outlasts the whole hold [cannot be seen](release_beyond_washout_cleared.md).

**Cost.** Two uncoupled loops under that cap hold for 1.4 loop-hours. `ChannelBound` has a trailing field, which an earlier node ignores.

**What failed.** Without the rule for gaps, 2 of 6 pairs were still cleared. Counting steps or gaps after full washouts too counted unfitted responses of strong neighbours, and 18 such loops held 15% to 29% longer.
Under an agent's cap, a pair ran 150 experiments and 60 loop-hours until the missed washouts bounded its hold; it now takes 6.

**Tests.** `tests/detection/test_washout_lengths.py`.
