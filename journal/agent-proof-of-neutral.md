# Proof of neutral at the agent

**Problem.** A release frees resources for the next sender, so the agent may send it only when no push is in force and none can take effect later. Most actuators check no token.

**A call that raises.** HTTP clients report a timeout with unrelated exception types, and a timed-out write may still arrive. A list of known types would fail open. So every exception means an unknown outcome, except `WriteRejectedError`. The cost: without `max_apply_seconds` or a fence, one failed push write needs an operator.

**A write that arrives late.** The first version wrote neutral at once, and again when `max_apply_seconds` had elapsed. That proof was correct, but tests at the plant showed the harm: a push that arrived 40 s late stayed in force until the second write, or with no bound until the end of the hold. The agent now overwrites a possible push once a trial. After the hold it does so for one lease period only, because those writes compete with the tuner's.

**A crash.** A marker that says only "pushing" cannot tell a replacement whether a write was in flight, so with no bound every crash would need an operator. Saving a pending flag around each write fixes that, but a save takes 3.3 to 4.8 ms (`python -m benchmarks.agent_cost`), which at 200 times real time delays an edge by up to one plant second. The agent does both: with a bound or a fence the flag stays set for the whole experiment, and otherwise it is saved around each write.

**Who may prove.** The marker lists the incarnations that held its `flock`. A new agent releases only their leases, since a process that never had this lock may be alive on another machine. The watchdog tests the lock but never keeps it, so a hung watchdog cannot block a restart.

**Dwell time against guardrails.** They conflict when a violation comes early in a pulse. Guardrails, emergency stops, vetoes and the cap override the dwell time; other aborts wait for it. None overrides the slew limit.
