# The plan of the applied file was refused after its resources were reordered

- **Found by:** an independent test of fleet changes on a real cluster.
- **Symptom:** `fleet apply` printed "No difference", and `sweep start --plan` gave 409.
- **Cause:** The difference treats a loop's and a channel's `resources` as sets, but the plan's digest hashed their order.
- **Fix:** The digest sorts them. A running sweep of 7e6012e keeps its limits.
- **Cost:** A plan file of 7e6012e may have to be made again.
- **Test:** `tests/fleet/test_changed_map.py`, `test_order_of_resources_is_not_part_of_a_plan`.
