# A disk snapshot of a state directory released the original's lease

**Found by** a review of the fix for [copied state directories](copied_state_frees_live_sender.md). A block-level snapshot keeps the lock
file's inode. Started during the push on a machine with the same or no machine id, or mounted beside the original, it released the lease of a
live sender, so two senders could push (P1).

**Cause.** Such a start equals a reboot in all that the agent sees, and a reboot released the marker's lease.

**Fix.** Only the same inode on the same device in the same boot shows that the marker's processes are dead. In any other case the agent and the
watchdog end the push, but release its lease only behind a fence.

**Rejected.** Hardware ids (the DMI UUID, MAC addresses) would spare most reboots, but containers cannot read them, and a replica for disaster
recovery keeps them. P1 would have kept an assumption.

**Cost.** Without a fence, an operator must release the quarantine after a power loss or kernel crash during a push, or if the volume gets another
device number. An orderly shutdown releases the lease first. A system without a boot id needs the operator after any crash during a push.
A marker of 7e6012e has no lock identity, and is trusted up to its last token.

**Test.** `test_disk_snapshot_does_not_release_the_lease_of_the_original` in `tests/agent/test_copied_state.py`.
