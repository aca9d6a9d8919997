# A partitioned duplicate that connected again caused no retest

**Found by** an independent test of leases on real processes. A sender without `read_parameters` was partitioned and replaced, and its
old process overwrote each push of a sweep. A coupling of 50 noise units stayed uncoupled after that process had connected again.

**Cause.** Only a process's first `Hello` reported unseen trials. A first fix counted the offline time of a later one if another
process was connected at that moment, which missed a replacement that had left.

**Fix.** The offline time counts unless the loop's incarnation record shows this process as its only one since the disconnection.

**Cost.** One batched read for each reconnection after more than a trial.

**Tests.** `test_pairs_are_measured_again_if_a_process_is_back_after_its_replacement_has_left` and its opposite,
`test_reconnection_of_the_only_process_starts_no_retest`, in `tests/coordinator/test_agent_reports.py`.
