# SIGTERM to a child that had just been forked ended its parent

**Found by** an independent test of the agent: a tuner that started and terminated a `multiprocessing` child died within two trials.

**Cause.** Until its fork hooks ran, the child wrote its signals to the parent's wakeup pipe, and [the listener](signal_in_another_thread_is_lost.md) took them for the parent's. The child itself survived, since Python discards the signals that its handlers receive that early.

**Fix.** The listener [decides nothing](handled_signal_ends_tuner.md). The signals that the agent handles are blocked during a fork, so the child receives them after its hooks.

**Cost.** Three system calls in the parent for each fork.

**Test.** `test_signal_to_a_child_that_is_still_forking_ends_only_the_child` in `tests/agent/test_signals.py`.
