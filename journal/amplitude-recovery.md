# Amplitudes after a violation with another cause

## Problem

Any guardrail report halved the pushing sender's amplitude until an operator reset it. A loop without a guardrail cut a
neighbour to 3%, and a real violation with an outside cause had the same lasting effect.

## Options

| option | result |
| --- | --- |
| Check each report against the fleet's limits | Chosen. It ends false reports, but not outside causes. |
| Reset amplitudes for each sweep | Rejected: a push that does violate a limit would do so every week. |
| Repeat the push before halving | Rejected: it doubles the real violations. |
| Lift a reduction only on evidence | Chosen. |

The evidence is that the limit was still violated three lag time constants and four trials after the last push, or that
the sender proved uncoupled from the reporting loop. An undeclared lag fakes the first, and a threshold effect the second.
So repeated restorations wait 0, 3, 15 and 63 weeks, which allows three further attempts in a year. A brief outside
violation at a coupled loop still looks like the push's, and keeps its reduction. No option was benchmarked.
