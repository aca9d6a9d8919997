# The agent's runtime

**Problem.** The same agent runs in a tuner, in virtual time and by the thousand in one demo process. A simulated sweep of 400 loops has about 400,000 held trials, so a held trial had a budget of 30 µs. The rules also have to survive a pause at any instruction.

**Design.** The state machines are level-triggered. Each `advance` compares state with the current time, and every deadline that it tests but has not reached registers a wake-up. There is one timer per agent and none while idle. After a pause, one `advance` sees every expired deadline, in priority order, so a stale timer cannot start a push.

CPU per held trial (`python -m benchmarks.agent_cost`, AMD EPYC, shared machine):

| option | µs |
| --- | --- |
| Every machine advances on every event | 33.5, 33.6, 33.5 |
| A channel read skips the control machines until their earliest deadline (chosen; runs alternated with the row above) | 13.1, 15.4, 16.6 |
| The chosen design with a task for each read | 31.1 to 35.8 |

A task costs as much as the rest of the trial, so a callback that returns a plain value finishes inline.

## Clock offset

A reply bounds the offset by its round trip. At 60 times real time, a 250 ms round trip already means an error of half a trial. The comparison used 100,000 synthetic exchanges 600 plant seconds apart, log-normal one-way delays (median 2 ms, sigma 1.5) at speed 60, and a rate error of 100 ppm:

| error bound, plant seconds | median | p99 | maximum | above half a trial |
| --- | --- | --- | --- | --- |
| The latest reply alone | 0.18 | 3.2 | 35.8 | 130 |
| Intersected with the earlier interval, widened at 500 ppm (chosen) | 0.17 | 0.56 | 1.1 | 0 |

The true offset never left the chosen interval. A reply outside the interval shows that the assumed rate was wrong. The agent then adds the discrepancy to the readings since the previous reply, raises the rate bound and measures more often. A hold is measured just before its start and its end, so an idle agent needs no periodic exchange.

## Failover

The first version reconnected at once and abandoned a handshake after 2 s. With 12,500 of 40,000 agents on the killed node, that collapsed: each agent abandoned 4.3 handshakes, which the saturated nodes still processed, and agents were served again after 16 s (median) to 29 s. A slow handshake now continues for 15 s and is hedged with another node after 3 to 6 s. With that, 8,200 agents were served again within 6.0 s. Agents with no lease, imminent experiment or guardrail check delay their first attempt by up to 0.4 s. A delay of up to 3 s was tried first; it left senders of a 400-loop fleet without a session for 6.2 s.
