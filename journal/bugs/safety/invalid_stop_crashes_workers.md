# A refused stop put a node's workers into a crash loop

**Found by** an independent test of leases and stops on real processes, with 1.6 MB of resource ids.

**Cause.** The stop was saved on disk before its size was checked, and the store's `ValueError` ended the worker at each start.

**Fix.** The size is checked first. A scope on disk, or a union, that is too large for the store binds the whole fleet.

**Test.** `tests/coordinator/test_stop_durability.py`.
