# A large fleet's couplings kept bounds in a channel's old unit

**Found by** a reading of the analysis code, and reproduced with a child process. After a change of a channel's unit, a new coupling
carried the earlier clearance's bounds as if they were in the new unit. An analysis in the worker itself dropped them.

**Cause.** The child built its topology from the fleet alone, without the history of units and pushes.

**Fix.** Both histories are sent with the fleet.

**Test.** `test_analysis_process_drops_earlier_bounds_in_an_old_unit` in `tests/coordinator/test_batching.py`.
