# On overloaded cores, failover, guardrails and stops exceed their time limits

Status: open

**Found by** the history checker (seed 870), on cores that a large sweep shared. On 8 reserved cores it passed.

**Cause.** Not traced in that run. Alarms and stops pass through the store and two workers, and nothing bounds their delay if
those get no CPU.

**State.** A reduction revokes a lease through a second watch, so one stalled watch no longer delays a violation. If both are
late, the push lasts until they arrive or until its deadline. A bound under overload needs the sender to end its push unless it
gets a fresh all-clear each trial, which is a new protocol.

**Test.** The expected failure in `tests/coordinator/test_violation_attribution.py` delays both watches.
