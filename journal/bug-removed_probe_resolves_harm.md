# A harm counts as resolved after its probe is removed from the fleet file

Status: open

- **Found by:** an independent test of fleet changes on a real cluster.
- **Symptom:** After a diagnosis, `probes` was reduced to the harmless side, with the same `low`, `high` and plant. The next sweep
  listed the coupling as `resolved` and ended its alert. The agent's range went from [-1, 0.38] back to [-1, 1], where the harm is
  7 tolerances, while `vantra limits` still listed the limit. A narrower `high` probably acts alike; that was not run.
- **Cause:** `is_resolved`, `is_effect_ruled_out` and the diagnosis's `_is_resolved` compare the amplitudes of two verdicts, but
  not whether the clearance made the harmful push.
- **Proposed fix, untried:** A verdict names a probe only by its index. It needs the pushed values, or the fleet record a history
  of probes, so that a clearance resolves only the effects whose pushes it covers.
- **Test:** the expected failure `test_clearance_without_the_harmful_probe_keeps_the_range` in
  `tests/fleet/test_changed_clearances.py`.
