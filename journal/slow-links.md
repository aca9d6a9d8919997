# Large messages on a slow link

## Problem

Four loops with 64 parameters have a `Welcome` of 12 KB. At 32 kbit/s it takes 3 s, and none of their agents ever got a session. There were three causes:

- The agent counted only complete frames as signs of life, and left after 2.4 to 2.8 s without one. Pongs wait behind the large frame.
- It also tried another node if the `Welcome` took 5 s, or 2.5 s when it needed the service.
- It repeats `Hello` every second, and the node answered each with another copy, three times as fast as the link could carry them.

## Options

| option | result |
| --- | --- |
| Longer timeouts | They would slow every failover, and a slower link exceeds any of them. |
| A smaller `Welcome`: omit the default probes, or compress | That moves the threshold, and does not help a large `Assignment`. Compression also costs memory for each connection. |
| Count received bytes | aiohttp has only a private callback for that, and `TCP_INFO` exists only on Linux. |
| WebSocket fragments, with pongs between them | It would work with released agents, but aiohttp cannot send fragments. |
| **A `Fragment` message of 2 KB** | Portable, and `Hello.accepts_fragments` keeps released agents working as before. |

Each fragment is a frame, so it resets the silence timeout, and the session restarts its wait for the `Welcome`. The node sends one `Welcome` object once
on a connection, since TCP loses none. The four agents now connect once each and receive one `Welcome` each. A link needs about 7 kbit/s.

An `Assignment` is still repeated after 2, 6 and 14 s while it is in transit, because an agent may ignore one without an acknowledgment.
