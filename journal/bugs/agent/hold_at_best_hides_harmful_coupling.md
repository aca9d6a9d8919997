# Holding at the best trial hid a harmful coupling, or cleared it

**Found by** an independent test of the connectors on real processes. With `HoldAtBestCallback` at `high`, no alert fired, and a coupling of 30 noise units at both extremes was uncoupled.

**Cause.** The callback calls `set_hold_parameters`, which [moved the sender's neutral](hold_parameters_misstate_coupling.md).

**Fix.** A sender holds at the fleet's neutral.

**Cost.** As there.

**Tests.** `tests/agent/test_restores.py::test_sender_pushes_from_the_neutral_of_the_fleet`.
