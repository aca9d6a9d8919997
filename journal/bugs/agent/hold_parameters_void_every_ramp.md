# Hold parameters with a slew limit voided every push to the farther extreme

**Found by** an independent test of the agent on real processes. The pair ended as `repeated_voids`.

**Cause.** The plan allows for a ramp from the fleet's neutral, but the push [started from the hold parameters](hold_parameters_misstate_coupling.md).

**Fix.** A sender holds at the fleet's neutral.

**Cost.** As there.

**Tests.** `tests/agent/test_restores.py::test_hold_parameters_do_not_lengthen_the_ramp_of_a_push`.
