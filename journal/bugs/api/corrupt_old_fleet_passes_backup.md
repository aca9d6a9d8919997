# A corrupt old fleet version broke reads of intact maps

**Found by** an independent test of damaged records on real processes. `/v1/history` and `/v1/sweeps/estimate` gave 500, while
`vantra backup` succeeded, although the manual said that it fails for a corrupt fleet.

**Cause.** Readers of several archives stopped at the first corrupt one. Coverage and changes of the live map also read its equal archive.

**Fix.** Such a version counts as part of its archived sweeps. A pair's history omits them, their cost counts as absent, and the live map
stands in for its archive. Failing the backup was rejected: the version stays for up to 52 weeks, in which no backup could be made.

**Tests.** `tests/api/test_corrupt_archives.py` and the last two of `tests/coordinator/test_sweep_corrupt_records.py`.
