# A stalled Alertmanager kept an ended alert for 24 hours

**Found by** an independent test with real Alertmanagers. One was paused while an alert was posted and then ended. On
resumption it handled the posts that had timed out together with the resolution, and the last one won (G9, G10).

**Cause.** A resolution that got status 200 was never checked again.

**Fix.** While it has delivered resolutions, the leader reads Alertmanager's active alerts, and repeats a resolution whose
alert is among them. The interval starts at 2 s after a takeover or a failed post, and doubles up to 5 minutes. Repeating
every resolution would notify the owners each time. Resolving alerts that the store does not know was rejected, because a
restored copy of the cluster has the same `cluster_id`.

The script failed again in a later run. The query raced with the buffered post, so the alert seemed undelivered, and [was announced](../map/W10.md) for ten
minutes. An announcement therefore needs a second query, 2 s after the first was answered, and a query that times out fails the delivery.

**Test.** `test_alert_that_a_late_post_fires_again_is_resolved_again` and `test_alert_whose_buffered_post_is_handled_after_the_query_is_not_announced` in `tests/api/test_alertmanager.py`.
