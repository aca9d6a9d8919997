# Two processes of one loop

## Problem

In a rolling deploy, a new process with its own state directory overwrote the old one's push. The old one reported the
push as completed, and 3 of 12 couplings were saved as uncoupled. A node noticed only that the new process did not own
the lease. It told the new process, and still accepted the old one's release.

## Options

| option | why not |
| --- | --- |
| Refuse the second connection | Its tuner runs trials without a connection, so refusing it only hides the writer. |
| The new agent reports that it started | Released agents send nothing of the kind. |
| Presence lists each loop's processes | It misses one that came and went while the first was offline or its node was down. |
| A stored record of the last process | It cannot tell when the older of two processes has exited. |

These were rejected by argument, not by measurement. The last two together cover both gaps. Presence revokes a lease at
once. The record says since when one process has been alone, and is read before a hold, a sender's progress or a trial
log counts. A release needs no read, because a completed lease is evidence only with its sender's hold.

## Cost and limits

Each connection and each of those reports adds one merged read, and each process start one write. A hold that the old
process submits after the new one has connected is void even if it ended earlier, because a node cannot know when the new
process began to write. A process that has not connected by the end of the hold goes unseen.
