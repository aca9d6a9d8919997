# After an outage of the actuator, the agent's ramp fought the resumed controller without end

**Found by** an independent test of the sidecar, with a slew limit and a direct read-back: 281 writes from 60 to 120 trials after the outage, and a lease that was never released.

**Cause.** Only the read-back after a ramp's last step could yield to another writer. The controller undid the steps before the ramp got there.

**Fix.** After the hold, the ramp ends at a value to which a controller, or a tuner without records, has moved it back twice. A slow or stuck actuator never moves away from the target.
The rule is off while an earlier write of the agent or a watchdog may still take effect.

**Regression.** The first version yielded at the first reversal, and took a fence's neutral or a restarted actuator's default for the tuner's value (fence_revert_cancels_restore). An independent test of the fix found that.

**Tests.** Those on yielding in `tests/agent/test_resumed_writers.py`.
