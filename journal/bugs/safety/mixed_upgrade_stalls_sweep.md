# A leader of 7e6012e planned no round for a sender with 8 parameters during an upgrade

**Found by** an independent test of a rolling upgrade. A sweep started while the leader ran 7e6012e and the other two nodes were upgraded. No round was
planned: the driver raised `IndexError` repeatedly, and the sweep showed no blocking reason.

**Cause.** The probes appended in 4eb3823 give such a sender 24, and upgraded nodes opened tests for all of them. The planner of 7e6012e has 16 keys per sender,
and its nodes know only the first 8 probes.

**Fix.** A heartbeat says whether its node knows the further probes, and the key `format/extended` says that every configured node has. While that key is
absent or an earlier node runs, pairs are opened without those tests. A verdict counts its own tests, so it claims only the pushes that were made.

**Rejected.** Hiding the requests in a field that 7e6012e ignores: a node of that release derives them from the tests again.

**Cost.** A sweep during an upgrade can miss [cancelling parameters](../detection/eight_parameters_cancel.md), as 7e6012e does. A pair keeps its further tests if a node
is rolled back after they were opened, or if an analysis reopens it after a corrupt record or from format 1.

**Test.** `test_sweep_has_only_the_probes_of_an_earlier_release_until_its_last_node_is_upgraded` in `tests/coordinator/test_mixed_releases.py`, with the earlier
node running and down.
