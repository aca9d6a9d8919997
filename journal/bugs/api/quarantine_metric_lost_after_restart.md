# `vantra_quarantines` was 0 after a restart without a quorum

**Found by** an independent test of the connectors, while one was in force.

**Cause.** The metric counted a mirror that had not loaded.

**Fix.** A count of 0 is exported only if the scrape has read the store. That also covers a node whose mirror is outdated.

**Test.** `tests/api/test_store_outages.py`.
