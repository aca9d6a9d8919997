# After an upgrade during a sweep, a verdict claimed probes that were never pushed

**Found by** an independent test of the fix for [eight parameters](eight_parameters_cancel.md), which caused it. A pair
that 7e6012e had opened with 8 probes was cleared with a `probe_count` of 24 (D11, O11).

**Cause.** A pair's tests are built when it opens, but the verdict took its count from the running release.

**Fix.** The verdict counts the pair's own tests. The next sweep does not continue from evidence that lacks a probe, so it
measures all of them.

**Tests.** `tests/detection/test_added_probes.py`.
