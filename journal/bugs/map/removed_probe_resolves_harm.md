# A harm counted as resolved after its probe was removed from the fleet file

- **Found by:** an independent test of fleet changes on a real cluster.
- **Symptom:** After a diagnosis, `probes` was reduced to the harmless side, with the same `low`, `high` and plant. The next sweep
  listed the coupling as `resolved` and ended its alert. The agent's range went from [-1, 0.38] back to [-1, 1], where the harm is
  7 tolerances. A narrower `high`, a replaced probe and a removed channel acted alike, and so did a new diagnosis after any of them.
- **Cause:** The rules compared the amplitudes of two verdicts, but not their pushes, which a verdict names only by index.
- **Fix:** The fleet record keeps each sender's earlier parameters and probes. A verdict rules out or shrinks only an effect whose push it
  covers, in the changes, the alerts and the ranges. A new diagnosis keeps the harms that it cannot measure in `retained_verdicts`, and stays
  within their range on those sides. The time of day of a response moves with its probe when the probes are reordered.
  It then needs one look within an hour of that time, as the contract says, but not the precautionary one on the other side of it.
- **Rejected:** Pushed values in each verdict. That repeats them for every pair, and stored verdicts would still lack them.
- **Cost:** One entry in the fleet record per change of a sender, which is never deleted. An alert or a range whose push has left the fleet
  ends only after a retest with that push. Changes that 7e6012e has activated have no entry, and are compared by amplitude.
- **Tests:** `tests/fleet/test_changed_clearances.py`, which also has the changes that must still resolve a coupling.
