# A neighbour's trials were undisturbed during the push of a sender that had missed a cancellation

**Found by** an independent test on real processes, with a partitioned sender and `vantra sweep cancel`.

**Cause.** A cancellation cut a round's windows after one trial, although a sender without a connection pushes until its lease is about to expire.

**Fix.** They are cut after `lease_seconds`.

**Cost.** With the defaults, up to five more trials are disturbed after a cancellation or a stop, if pushes were planned in them. Telling receivers when each lease has closed would avoid that, but needs a new message.

**Test.** `test_trial_is_disturbed_until_the_sender_is_back_at_neutral` in `tests/agent/test_neighbor_windows.py`.
