# Measurements on real processes before the first release

These are the baselines for later runs of the same commands.

## The promises

`python -m verification check`, run as described at commit 50ba36a: three nodes
of 6 AMD EPYC cores with 3 workers and a planner process each, and a load machine of 8, all virtual machines on a
tunnelled network; TLS, etcd 3.5.30, 400 loops at speed 100. Timings vary between such machines.

| | |
| --- | --- |
| Faults of one node, 24 | On each node: power loss, pause, full, peer-only and one-way partition, power loss with a rolled-back disk, full disk. Once: a 30 s partition, another node's 5 s after it, and a destroyed and replaced machine. |
| Faults of one process, 3 | A pause of each planner process. |
| Faults of all nodes, 5 | Power loss; power loss with one rolled-back disk; all coordinators frozen past the hold cap, then killed; full disks; an emergency stop without a quorum, then a power loss. |
| Wall clocks | Stepped by +1 day and -2 hours on two nodes, and by -10 minutes on the agents' machine. |
| History | 215,721 map reads, 318 paged scans, 5,738 acknowledged writes, 2,709 leases (92 quarantined) |
| Safety | **No violation** of P1 to P7, the token rules or the emergency stop. The sweep decided all 24,036 pairs in 2,536 held loop-hours, with no miss and no false detection. The scorer reports no violation. |
| Failover | After each fault of one node, reads, writes, grants and every agent's session were **back within 3.5 s**. |

| Longest outage after one node's | Reads, on the slower of the other nodes | Lease grants | Until its last agent has a new session |
| --- | --- | --- | --- |
| Power loss, also with a rolled-back disk or 12 s after another node's restart | 1.3 s | 1.4 s | 2.4 s |
| Pause | 1.5 s | 2.8 s | 3.2 s |
| Partition | 1.9 s | 3.3 s | 3.4 s |
| Full disk | 1.6 s | under 0.1 s | none lost |
| Destruction | 1.4 s | 1.7 s | 3.1 s |

An outage of grants counts only while leases are requested. Writes were always back within 2 s.

The 5 s limit needs spare CPU and two healthy nodes:

- With all processes on one overloaded machine, sessions can take longer.
- A node that has just returned counts as failed until `/readyz` answers 200. Here its etcd member voted after 4 to 5 s, and
  its first worker listened after 7 to 10 s. If another node fails before the member votes, all writes stop until one of
  them recovers.

## Store operations at 4c1f35e

Three nodes with etcd 3.5.30 and 40,000 values of 6 KiB, on one shared 32-core AMD EPYC machine at a load average
of 40 to 70. Command: `python -m benchmarks.store_operations`.

| Operation | Result |
| --- | --- |
| Store reads, writes and watches resume after etcd's leader is killed | 1.4 to 1.8 s |
| The same after it is paused | 2.7 to 2.8 s |
| Clean restart, until the node votes | 2.5 s |
| Start after a crash, until the node votes | 2.1 to 8.6 s |
| First write after a crash of every node | 2.7 s |
| Backup | 7.2 s |
| Restore and start | 15 s |
| 6 KiB commits from one process, 64 at a time | 2,200/s, p99 59 ms |

`python -m benchmarks.member_faults --schedules 45` kills nodes at random moments under write load, and erases or
rolls back their disks. With `--nodes 3 --seed 1` (etcd 3.4.23) and `--nodes 5 --seed 2` (3.5.30), all 90 schedules
recovered without an operator, through 118 replaced disks, and kept all 133,234 acknowledged writes.

At 2fc8704 with etcd 3.4.23, one run of `store_operations` gave, in the table's order: 1.3 s, 2.7 to 2.8 s, 2.9 s,
7.3 to 7.8 s, 3.4 s, 7.2 s and 28.5 s.

## The demo

At commit `1af5c13` on an AMD EPYC virtual machine, with etcd 3.4.23. None of these runs had a violation.

| command | cores | real time | held loop-hours | sweep hours |
| --- | --- | --- | --- | --- |
| `vantra demo` | 32, shared | 1 min 40 s | 18.8 | 5.2 |
| `vantra demo` on `vantra scenario generate --loops 400 --seed 1` | 32, shared | 8 min 4 s | 1,930 | 26.5 |
| `vantra simulate` on the same fleet | 32, shared | 1 min 19 s | 1,944 | 25.6 |
| `vantra demo --speed 100` on 100 loops with `--faults` | 32, overloaded | 28 min | 806 | 46.5 |

The last run had 374 faults. Faults cost more in the demo than in `vantra simulate`, because restarts take real seconds.
They prolong the end of a sweep: each waits for an eligible target, so all of them hit the last loops.
