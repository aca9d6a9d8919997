# Alerts that survive a failover

[Stable alerts](stable-alerts.md) supersede the repetition of resolutions.

## Problem

Four harmful couplings raised no alert. Owners need to hear of new, grown and resolved ones, also when the leader
fails between a verdict and its notification.

## Options

| option | why not, or what it costs |
| --- | --- |
| A Prometheus series per coupling, with alert rules | About 40,000 series from each node at 40,000 loops (estimated). PromQL would repeat the map's rules for growth and resolution. |
| An outbox entry in each verdict's transaction | It enlarges every save, and nodes of the previous release would not write it. |
| Stateless: send the current map | It cannot tell a growth, and a resolution during a failover waits for the alert's expiry. |
| **The leader compares the map with saved alerts** | One key per harmful pair. A coupling that appears and is resolved within one outage is never announced. |

Only the last was built. Alertmanager notifies of label sets, not of annotations, so a growth is its own alert,
labelled with the verdict's version. Changing a label of the coupling's alert instead would announce a false resolution.

Prometheus lets alerts expire after minutes. Here that would resolve and reopen every ticket during a short loss of
quorum, so alerts last 24 hours, and resolutions are explicit and repeated for as long.
