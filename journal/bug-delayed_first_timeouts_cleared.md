# Timeouts that appear long after a push are cleared on a channel that has shown none

Status: open

**Found by** simulations for [delayed_timeouts_misreported](bug-delayed_timeouts_misreported.md). A push makes 60% of the readings time out, 16 trials later, and none times out at neutral.
Of 30 pairs, 6 were cleared and 24 were coupled. The bounds state a `lag_seconds` of 0, so the delay is beyond what the verdict claims, but a harm of 2,940 noise units is saved as uncoupled.

**Cause.** A clearance excludes a change of the rate at delays of up to 20 trials only for values that the channel is known to have. Otherwise the usual 4 trials apply.
In the one seed that was traced, the holds with a washout ended at most 11 readings after a pulse began, before its timeouts were due. If a hold does contain a few, they can pass for spikes.

**Tried.** No fix was built. Recording for 20 trials after each pulse would show the timeouts, but lengthen the holds of every channel, also of those that never time out.
With a `max_lag_seconds` of 20 trials on the channel, none of 10 seeds was cleared within 12 rounds, the 6 above included: 8 were coupled and 2 still open.

**Test.** `test_delayed_timeouts_are_not_cleared_on_a_channel_without_timeouts_at_neutral` in `tests/detection/test_open_releases.py`.
