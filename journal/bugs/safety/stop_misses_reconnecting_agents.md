# The last live node disconnected its agents, so its stop reached them 12 s late

**Found by** an independent test of guardrails under network faults, with two silent nodes.

**Cause.** A node that lost its quorum closed its connections, and the agents then waited for the silent nodes.

**Fix.** It ends the session with `NotReady(ends_session)`, and keeps the connection for stops until the agent has another or the
node is ready again. That needs `Hello.keeps_stop_session`, so earlier agents are still disconnected.

That alone left 4.4 s for an agent of one silent node that tried the other first. So if a silent worker had at most 750
connections, its agents try a further node after 1 to 2 s instead of 3 to 6 s.

**Tried.** By argument: an early hedge back to the same node would abandon slow handshakes with the healthy ones.

**Test.** `tests/coordinator/test_stop_durability.py`.
