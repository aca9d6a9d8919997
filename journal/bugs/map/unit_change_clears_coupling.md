# Readings in an old unit cleared real couplings

- **Found by:** an independent test of fleet changes on a real cluster.
- **Symptom:** After a change from W to kW during a sweep, couplings of 6 noise units were `uncoupled` with bounds of about 200
  kW. In the other direction, a pair without a coupling could not be cleared.
- **Cause:** A channel's model was matched by id, so it kept its readings, noise unit and quantum. Each opening also copied the
  old verdict's sizes, below which a clearance has to get.
- **Fix:** `detection/reconfiguration.py` deletes the model of each channel whose description has changed, also between sweeps. A
  fleet version records its changes of units (`Topology.find_old_units`), and an opening copies no size in an old one.
- **Cost:** A changed channel learns its noise and lag again, as in a first sweep. `FleetRecord` gains `unit_changes`.
- **Rejected:** A unit in each stored effect: it would not cover the verdicts of earlier releases.
- **Test:** `tests/fleet/test_changed_evidence.py`, `test_readings_in_the_old_unit_clear_no_coupling` and
  `test_effect_in_the_old_unit_does_not_size_the_next_sweep`.
