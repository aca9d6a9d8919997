# With hold parameters, the map called a harmful coupling helpful

**Found by** an independent test of the agent on real processes. A sender that held at `high` got an effect of -50 for a push that changes nothing from neutral.

**Cause.** The agent replaced its neutral with the hold parameters, but the planner, the detector and the map use the fleet's.

**Fix.** A loop that pushes in a hold holds at the fleet's neutral. Reporting the hold value instead would not bring back the push to the extreme at which it holds. If the fleet's neutral is outside its `limits`, it skips its pushes and receives at its own values.

**Cost.** A sender's holds are at neutral, not at its best values. Agents of 7e6012e keep the defect, and the service cannot detect it.

**Tests.** `tests/agent/test_restores.py::test_sender_pushes_from_the_neutral_of_the_fleet`.
