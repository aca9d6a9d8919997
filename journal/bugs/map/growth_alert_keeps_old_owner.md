# A growth alert stayed with a loop's earlier owner

- **Found by:** an independent test of the alerts on a real cluster.
- **Symptom:** After a change of `owner`, the coupling alert was routed to the new owner, and `VantraHarmfulCouplingGrew` to the old one.
- **Cause:** A firing growth alert was carried over with its stored identity, which has the owners.
- **Fix:** Its identity is built from the current fleet. The old owner gets a resolution, and the new one an alert.
- **Test:** `test_growth_alert_moves_to_a_new_owner` in `tests/coordinator/test_alert_rules.py`.
