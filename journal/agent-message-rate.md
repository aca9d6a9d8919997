# A loop that floods its worker

## Problem

One agent that repeated heartbeats slowed every request, because reading a buffered frame never yields to the event loop.

## Options

Slowing the reader keeps the loop connected, but queues its real guardrail violation behind old heartbeats, which
the worker would take as fresh. It was not built. Disconnecting makes the guardrail stale, which ends the pushes that it
guards. The token bucket belongs to the loop and not the connection, so reconnecting gives no new burst.

## Result

`GET /v1/status` on one worker with 39 loops, for 5 s while one process floods and reconnects. Three alternating runs:

| | median without the flood | median with it | maximum with it |
| --- | --- | --- | --- |
| f012e28 | 5, 5, 5 ms | 477, 478, 331 ms | 843, 555, 545 ms |
| With the limit, and a sweep in progress | 7, 6, 10 ms | 7, 7, 10 ms | 11, 11, 24 ms |
