# Checking tuner faults and restores

## Problem

The promises held under every node fault, but a rolling deploy or a second controller made verdicts cite overwritten
pushes. No check injected either. The history checker rejected any restore, and the driver for separate machines was
not in the project.

## Choices

| Choice | Rejected | Why |
| --- | --- | --- |
| Draw tuner faults from their own random stream. | More kinds in the existing stream. | Every seed keeps its earlier faults. |
| Check each branch of a history with restores. | One history per epoch. | That could not show that what preceded a backup survives it. |
| Every machine runs the same fault function at an agreed time, and acts only on what is local. | A controller that sends commands. | The faults are written once, and no machine accepts commands. Four machines started the two partitions within 30 ms of each other. |
| Drop packets where they arrive. | A blackhole route at the sender. | The sender would get an error instead of silence. |

## Results

Before the fixes, 23 of 200 schedules failed, 21 of them by citing an overwritten push or hold. With voids for
duplicates alone, 35 of 300 failed; 9 of those only because the runner did not wait for retests. With read-back too,
0 of 400 did.

Dropping packets at the receiver showed that a node that still sends keeps its agents for up to 4.9 s: one more
keepalive arrives. Sessions took 5.04 s to move, against a limit of 5. A diagnosis under faults showed that a forward
step of service time let a loop make 51 pushes in a day, against a limit of 48.

## Failures that were the checker's

- A second writer's neutral looked like a hold.
- A duplicate's refusal of an experiment looked like proof of neutral.
- A second writer's value within 2% of the range from neutral looked like an interrupted hold.
- A duplicate that reaches no node, of a loop without read-back, cannot be noticed by any process. Evidence from such
  holds is exempt from the phase checks. This remains a limit of the product.
