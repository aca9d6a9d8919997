# Fenced leases

## Problem

At most one sender may push on a resource, also when a sender pauses past its lease. A lock service usually
protects against a late *write*. Here the danger is a write that has already happened: the extreme setpoint
of a paused sender stays in force, and most actuators check no token.

## What we take from earlier systems

| source | finding | consequence |
| --- | --- | --- |
| etcd [issue 11457](https://github.com/etcd-io/etcd/issues/11457) and [pull request 11490](https://github.com/etcd-io/etcd/pull/11490) | A lock with a time to live gives no mutual exclusion under pauses, delays or clock drift. | Leases are plain keys that never disappear by themselves. |
| etcd [issue 11456](https://github.com/etcd-io/etcd/issues/11456) | A lock call returned after its lease had expired. The maintainers advise checking the key's revision and the remaining time. | A grant is checked again before the reply, and carries its deadline. The revision is the token. |
| Chubby, as [summarized in a talk](https://speakerdeck.com/hakka_labs/the-chubby-lock-service-for-loosely-coupled-distributed-systems) | Servers that can check a sequencer reject a stale holder. For the others, the lock stays unavailable for a while after its holder fails. | Fenced actuators check tokens. For the others, no delay is long enough, because a setpoint does not drain like a queue. So the quarantine lasts until proof of neutral. |

## Options

These were compared by counting store requests, not by timing. A test asserts the count of the chosen design.

| design | requests for grant, renewal, release | why not |
| --- | --- | --- |
| A global token counter | 2, 1, 1, plus retries | Every grant in the fleet conflicts on one key. |
| A last token per resource, read and then swapped | 2, 1, 1 | Tokens of different resources are not comparable, which the order of a pair's verdicts needs. |
| **Lock keys that must be absent; token = revision + epoch offset** | **1, 1, 1** | Chosen. One transaction is the lower bound. |

A transaction cannot write its own revision, so the first version of a record stores the offset, and readers
add the revision.

## Restores

Adding 1 to a stored epoch fails when a backup is restored twice: both restores compute the same epoch. A
random epoch is unique, but may be lower than a token that a fenced actuator has seen. Something outside the
backup must order the epochs, and there are two such things: the wall clock and the senders. We use both. The
epoch starts at 100,000 times the Unix time, and each sender's proof of neutral reports its highest token
before its resources are freed. A factor of 1,000,000 would give 16 digits, which spreadsheets round.

## Guardrails

The first sketch read the resource's lock, marked the lease and notified the sender's node: two reads, a write
and a watch. It had no answer for a monitor that is offline. Publishing alarms with presence takes a write and
a watch, treats an offline monitor like any other alarm, and lets a node refuse a grant with no request.

A dead connection stays open until its ping times out. At first its silence counted as a stale reading although
the agent was reporting through a new connection. Silence now counts only if every connection of the loop has it.

An agent reported only its first bad channel. With guardrails on two resources, a failed read thus ended the pushes on
only one. No fault schedule found this, because generated loops have one guardrail.

A hung read was reported after a trial of the loop that reads, which is too late for a faster sender. A timeout of the
sender's trial would end every push near a sensor that is merely slow. So the report is due after the sender's trial
or twice the slowest successful read, whichever is longer, and the reading is still awaited.

## Reduced amplitudes

Each sweep started at full amplitude, so it violated the same guardrails every week. Recovering a step per sweep would
only do that less often, so a reduction now lasts until an operator resets it or changes the push values. The worker
that receives a violation stores the reduction; before, a failover lost those that followed a release.

That made a wrong attribution expensive. In a 3-loop fleet where one loop also violates the guardrail by exploring, the
others were blamed whenever it was not held, and 10 of 40 seeds left one of their pairs undecided. A loop with a reduced
amplitude now holds during every push on its resources, and none of the 40 does. A violation with a cause outside the
fleet is still attributed to the sender of that moment.
