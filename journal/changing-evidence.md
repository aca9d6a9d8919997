# Evidence that survives a changing fleet

## The problem

With 1% of 100 loops replaced each hour, 2 of 106 couplings had a verdict after 26 hours, where the frozen fleet took 13. A
receiver has about 60 senders, so one of them leaves every 100 minutes, and another joins. Both destroyed evidence:

- Tests, looks, explorers, logs and neighbours refer to a sender by its index. When one left, `rebuild_evidence` dropped all
  readings and restarted every open pair of the receiver.
- When one joined, it was entered as an unobserved explorer of every stored segment. None of those readings then counted toward the
  noise unit, so the channel lost its calibration and its survey of logs.
- An analysis knew one fleet version, that of its round's plan. So every change had to cancel the rounds around it.

## Options

None of the rejected options was built.

| for a departed sender | result |
| --- | --- |
| Delete its looks and logs | Rejected. Its responses stay in the readings. They would raise the noise unit, and with it the effect that a clearance rules out. |
| Delete the readings that it reached | Rejected. It optimized during nearly every hold. |
| Sender ids in every table | Rejected. The kernels need small integers, and every stored table would need a migration. It does not say what to do with the responses either. |
| **Keep its pair after the current ones, frozen** | Chosen. `Evidence.pairs` maps ids to indexes, and `membership.update_senders` renumbers all tables in one place. Its looks become nuisance terms. Its curves and effects stay until no segment refers to it. The planner's payload has only the current senders. |

| for a new sender | result |
| --- | --- |
| Assume that it did not exist before | Rejected. A loop that is declared late has been in the noise all along. In `test_loop_that_is_declared_late_leaves_the_noise_unit` it raises the unit from 1 to over 10, which hides a coupling of 6. |
| Assume that it did, as before | Safe, but every neighbour is calibrated again after each join. |
| **Ask for its logs, and assume it only if they show a response or are missing** | Chosen. About one pair in forty is coupled, so most joins cost nothing. |

| for a train in progress when a loop joins or is removed | result |
| --- | --- |
| Void it | A channel with 60 neighbours would lose about 4 trains in 10, and all of them beside loops that live for five minutes. |
| **Name the loop as a possible relay** | Chosen. The test is still exact for "directly or through X". The analysis does not know when in the round the loop joined, so it also names one that joined after the train. |

A hold is analyzed under two fleet versions: `round_index.topology` says what was planned, and `HoldContext.topology` what the state
has. A push of a sender whose probes differ between them is treated like an incomplete one, so its readings are dropped.

## Tests

`tests/detection/test_membership.py`. [The coordinator's side](changing-fleet.md) has the figures of whole sweeps.
