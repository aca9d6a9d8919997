# Without `limits`, the agent applies whatever extremes an operator configures

Status: open

**Found by** a review of the security model. X3 holds only if the loop's owner sets `limits`, and the default is unset.

**Cause.** Without `limits`, the fleet is the agent's only source of a safe range.

**Options**, none of which was built:

| option | why not |
| --- | --- |
| Require `limits`, as the sidecar does | It breaks every embedded agent that follows the documentation without them. |
| Keep the first range that the agent has seen | A legitimate wider range would be refused until someone deletes the marker, and a new state directory accepts any range. |
| Stay within the values that the tuner has used | A converged tuner would allow no push, so its pairs would get no verdict. |

The agent cannot tell a legitimate change of the fleet from a wrong one without a range from its owner. The documentation
of `limits` gave `low` and `high` as its default, which suggested a local check; it states that there is none.

**Test.** `tests/agent/test_restores.py::test_operator_cannot_widen_the_range_of_an_agent_without_limits`, expected to fail.
