# Plants and tuners as real processes

## Problem

The demo and the load runs need a plant behind sockets. At 40,000 loops and speed 40 it takes 107,000 reads or
writes a second, on several machines, and its log is the record that the scorer trusts. A slow plant must cause
voids, not misses.

## Design

- **Shards by first resource.** A shard forwards a sender's changes only to shards with a coupled channel. An
  agent's write is acknowledged after those shards have it. Without that, a stalled shard would hide a push from
  its receivers while the sender reported it on time.
- **One request per event-loop iteration**, at most 128 calls. A machine with 6,667 loops at speed 40 used 0.5
  cores for its 2 plants and 2.0 to 2.4 for its 8 tuner hosts.
- **One timeline.** The machines' wall clocks agree within tens of milliseconds, which is 1 to 2 plant seconds. Each
  shard instead bounds its offset from shard 0 by round trips, and moves it only as far as a bound requires.
- **Markers in memory**, unless a scenario kills tuners. On disk they cost a file descriptor per loop and several
  fsyncs per pulse, which would measure the load machine's disk.
- **Partitions by TCP proxies** that stop forwarding. They need no root privileges, unlike packet filters.

## What failed

| observation | cause | change | afterwards |
| --- | --- | --- | --- |
| 12,500 agents on one node and 5,000 on another | 3,200 connections a second; handshakes timed out on the slower nodes | 40 agents a second per host | 7,900 to 8,100 on each |
| 13% of holds lasted 1,801 to 1,822 s, and 4% of experiments were voided (speed 60, 1,250 loops per host) | All holds of a round end together. Each host sent its observations before it restored the remaining loops, and the plan left 15 plant seconds (250 ms) | Observations follow the restore by 0 to 2 s; accelerated plans keep up to 45 s more slack; no full garbage collections; speed 40 and 833 loops per host. Applied together, so not measured alone | Longest hold 1,756 s; 0.1% voids in the first two rounds |

## An overloaded machine

The 400-loop scenario at speed 250, on a 32-core machine with a load average of up to 70: 1,863 of 6,217 experiments
were voided and the sweep cost 4,626 held loop-hours instead of about 2,400. It had 1 false detection in 23,150
uncoupled pairs, and no contaminated, stale or incomplete verdict. It was cancelled with 23 pairs open.
Seven holds ended up to 16 plant seconds (64 ms) past their cap: no margin in plant time
survives an arbitrary stall of an accelerated process. This run preceded the added slack.
