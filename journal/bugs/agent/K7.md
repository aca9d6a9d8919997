# Without `limits`, the agent applies whatever extremes an operator configures

Status: open

**Found by** a review of the security model. X3 holds only if the loop's owner sets `limits`, and the default is unset.

**Cause.** Without `limits`, the fleet is the agent's only source of a safe range.

**Tried.** Two defaults, as prototypes in a sweep of three loops after an operator has widened their ranges:

| default | widened 1.1 times | twice | ten times |
| --- | --- | --- | --- |
| Keep the first range that the process has seen | 0 of 6 pairs get a verdict | 0 of 6 | 0 of 6 |
| Allow three times that range | 6 of 6 | 6 of 6 | 0 of 6 |

Widening a range is documented use, so each default leaves some documented program without verdicts until its owner restarts it. And each accepts a harmful range that is
within its factor, or that a restarted process sees first. No default can do better: a right and a wrong widening reach the agent as the same message. Neither was kept.

**Built and undone.** An agent whose tuner declares a search range, by `narrow_range` or Optuna, refused values beyond both that range and the fleet's first one.
A search range says nothing about safety, and the manual's own is narrower than its fleet's. After an ordinary widening, such a loop's pairs got no verdict,
which failed `tests/fleet/test_every_field.py`. A widening already needs the operator's confirmation, so that was the worse fault.

**Other options:**

| option | why not |
| --- | --- |
| Require `limits`, as the sidecar does | It breaks every embedded agent that follows the documentation without them. |
| Stay within the values that the tuner has used | A converged tuner would allow no push, so its pairs would get no verdict. |

The agent cannot tell a legitimate change of the fleet from a wrong one without a range from its owner. The documentation
of `limits` gave `low` and `high` as its default, which suggested a local check; it states that there is none.

**Test.** `tests/agent/test_restores.py::test_operator_cannot_widen_the_range_of_an_agent_without_limits`, expected to fail.
