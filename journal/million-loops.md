# What would break at a million loops

Extrapolated by a factor of 25 from [40,000 loops](scale.md), in real time. Nothing here was measured at that size.

| part | at 40,000 | at a million | remedy |
| --- | --- | --- | --- |
| etcd's size | 1.4 GB during a sweep, and 0.5 GB for a year of maps | 48 GB, against a practical limit of 8 | Receiver states and archives in a sharded store; only leases and rounds in etcd |
| Worker memory | 0.7 GB a worker and 0.25 GB for its analysis process. Each holds the whole fleet, round and coupling index | Over 15 GB for each worker | Route agents by partition, so that a worker holds only its own |
| Planner | 11 s and 0.8 to 2.2 GB a round | 5 minutes and 20 to 55 GB | One planner per partition, with shared resources given to each in turn |
| Fleet changes | One 21 MB document, 14 s to apply | 530 MB; the limits are 64 MiB and 100,000 loops | Changes by loop |
| Keepalives | 21,000 a second, 0.7 cores | 525,000 a second, 18 cores | Frequent keepalives only during holds |
| Presence and heartbeats | Each of 20 workers watches all the others | 500 workers, so 625 times the events | Only a partition's planner watches them |
| Failover | 10,000 handshakes in 6 s on 3 nodes | The same per node, but only with 125 nodes | Coordinator nodes apart from the etcd members, as with an existing etcd today |
| Export | 1.1 GB in 20 s | 27 GB in 8 minutes, beyond the 90 s of retained revisions | Export by partition, from archives |

Lease transactions would still fit one etcd cluster: about 600 a second during a round. Detection takes 5,600
core-seconds a round, and is already sharded by receiver.

The store's size breaks first, at about 170,000 loops. The planner's node passes 8 GB much sooner, at about 50,000.

[Partitions](partitions.md#what-remains-for-500000-loops) have since replaced the single planner, and [full-size.md](full-size.md) has later measurements.
