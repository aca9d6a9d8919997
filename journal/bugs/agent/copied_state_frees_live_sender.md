# A copy of the state directory released a live sender's lease

**Found by** an independent test of the core on real processes. A sender froze inside `apply`, and its tuner was started
from an earlier copy of its volume. The quarantine ended, and the old process later wrote its extreme during another push.

**Cause.** The agent took every process in its marker for dead because it held the `flock`, but a copy has its own lock.

**Fix.** The marker records its lock: the file's inode and device, and digests of the boot id and the machine id.

| the lock at start-up | the earlier processes' leases |
| --- | --- |
| The same file in the same boot | Released |
| Another inode, or another machine id after another boot | Released only behind a fence, as with an empty directory. The watchdog does the same. |
| Anything else, such as a reboot, or a marker of 7e6012e | Released only up to the last token in the marker. A later token shows that the marker is an old copy. |

Distrusting every new boot would need an operator after each power loss. The lock file's `ctime` would tell more copies
apart, but a `chown` of the volume changes it.

A block-level snapshot still equalled a reboot, so [a later fix](disk_snapshot_frees_live_sender.md) distrusts every new boot after all.

**Cost.** Two fields with defaults in the marker. An operator must release a lease if its directory was moved by copying, or if
the machine rebooted between the grant and the marker's save.

**Tests.** `tests/agent/test_copied_state.py`.
