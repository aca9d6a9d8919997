# A machine with another node's directory removed that node's healthy member

**Found by** a reading of the rejoin, and reproduced on real processes. A replacement with the wrong `node-N` directory replaced the
running member of that name with a learner.

**Fix.** Before a rejoin, a supervisor requests the report at its own configured address, and waits if another supervisor answers.

**Cost.** One more request, in parallel with the others. A machine that cannot reach that address rejoins as before.

**Test.** `test_second_machine_with_the_directory_of_a_running_node_changes_no_member` in `tests/cluster/test_removed_hosts.py`.
