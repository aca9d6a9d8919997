# A quantum from an earlier sweep was never unlearned

**Found by** an independent test of verdicts on a real cluster. After an exporter changed from whole milliseconds to unrounded
seconds, the channel's pairs ended as `coarse_sensor` in every sweep.

**Cause.** `update_resolution` returned early for a hold without repeated values, which is the evidence against a quantum.

**Fix.** A hold whose gaps are mostly off the lattice drops the quantum and the dither. It costs nothing.

**Test.** `test_quantum_of_an_earlier_sweep_is_dropped` in `tests/detection/test_plant_changes.py`.
