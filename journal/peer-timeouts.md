# Raft streams that stay dead after a partition

## Problem

The history checker found no write for 14 s while only one of three nodes was partitioned. Another node had been
partitioned and healed 12 s earlier. With etcd 3.5.30, the readers of its Raft streams had not timed out, so the
streams waited for TCP's next retransmission, whose interval doubles. Tests that pause processes or close
connections had not shown this: it needs dropped packets.

## Options

Three nodes in network namespaces, with writers on each. Each node in turn lost all packets for 14 s, with 4 s
between partitions, six times in all.

| Option | Writes on the majority | A healed node writes again after |
| --- | --- | --- |
| etcd as it is | None from the third partition to the end, 72 s later | Not at all, from the third partition on |
| The supervisor sets `TCP_USER_TIMEOUT` and keepalives on etcd's peer sockets (chosen) | Longest gap 2.5 s | At most 0.2 s |

Not built: a proxy with timeouts, which would put Python in the path of every Raft message; and restarting a
lagging member, which would interrupt a large snapshot transfer.

The chosen option uses `pidfd_getfd`. Where that call is missing or forbidden, the node logs a warning and runs
without the timeouts.
