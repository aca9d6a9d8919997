# A limit on a fleet's tests

## Problem

A test is one probe of a sender on one channel of a receiver. Validation limited a receiver to 30,000, but counted a loop's default probes as 2, although 64
parameters have 30. So it accepted 300 loops with 32 channels on one resource: 86 million tests, whose first round took 291 s and 9.6 GB to plan.

## Options

| option | result |
| --- | --- |
| Count every default probe toward the 30,000 of a receiver | It refuses 33 such loops, which have 1 million tests, and still accepts any number of resources of 30 million each. |
| A limit for each resource | It also leaves the sum unbounded. |
| A total of 50 million | We took it from 110 bytes a test, the figure above. With 228 loops, a node passed 8.1 GB before its first round. |
| **A total of 30 million** | With 177 loops, the node peaked at 7.3 GB and planned its first round in 171 s, on shared cores. One resource at both earlier limits still fits. |

A fleet above 30,000 loops may have 1,000 tests for each loop. The generated fleet of 400 loops has 273, and such fleets need larger nodes anyway.

## What remains

The limit only refuses what the planner cannot do. Near it, the node's only serving worker stalled while the sweep opened: its slowest read took 5.6 s, and 177
agents reconnected 152 times. The cores were shared with other jobs, and we did not repeat it on idle ones.
