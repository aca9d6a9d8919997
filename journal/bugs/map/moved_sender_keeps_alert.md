# An alert stayed after its sender had left the channel's resource

**Found by** an independent test of changing fleets, on real processes. The loops shared another resource, and the coupling stayed `unconfirmed`.

**Cause.** No clearance has a bound for a channel that the sender cannot reach. Only the rules of a diagnosis allowed for that.

**Fix.** Alerts, changes and diagnoses share `is_channel_reached`.

**Test.** `test_alert_ends_when_the_sender_leaves_the_resource_of_the_harmed_channel` in `tests/fleet/test_changed_clearances.py`.
