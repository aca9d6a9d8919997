# Closing the holes in the promises

[The last fault runs](final-fault-runs.md) and five cases on real processes showed the faults below at commit e847266.
Options that have no numbers were rejected by argument.

## Proof after a restore (P1)

A replacement with an empty state directory proved neutral for a paused process, whose lease the backup lacked.

| option | result |
| --- | --- |
| An operator releases every loop. | Safe, but 40,000 releases follow each restore. |
| Any agent that was connected for 60 s before the restore proves it. | It depends on a timeout, and the agent cannot know that no request was lost. |
| The marker must continue the backup's processes, or have a later token. | Chosen. The store already had each loop's process, and the marker its predecessors. |

The first version knew only a process that was alone. A backup just after a restart has two, and schedule 400639 stayed quarantined.
One case remains that no survivor can know: a second state directory gets a lease after the backup while the first is offline,
and the first returns after the restore. Refusing every agent that restarted would cover it, but also every planned migration.

## The values in force (P5)

A read-back cannot tell rounding from another controller's limit, and better guesses only move the boundary. So a release reports what was
in force, and the verdict's amplitude follows. A declared step bounds rounding exactly. Refused fractions alone no longer make an
integer; that guess also caused all five short rests, by rounding a tuner's values to neutral.

A second writer within the 2% tolerance caused six failed schedules. A narrower tolerance would void every hold of a noisy
read-back. Noise changes again without a write and another writer's value does not, so the agent waits for the next reading.

## `max_pushes_per_day`

Of eight failures, six combined a restore with lost state. In the other two, steps of a ramp landed after the return to neutral.

| option | result |
| --- | --- |
| An agent with a new state directory waits a day. | A first installation would wait too, and the planner would give up on the refusals. |
| Count every failed write. | A long outage would block the loop for a day. |
| A restore fills the ledger for a day; a write counts if it overlaps one of the other kind. | Chosen. The planner knows both, and waits. |

## Guardrails after a clock step

The receiver's node was 38 s behind the sender's, so the push began before the receiver's window. A wider window only moves the
limit. The receiver now reads from the assignment on, and longer by any step that it has seen. It costs one read and one message
a trial during the rest before a round, for loops with a guardrail only.

## A late write of neutral

Writing the tuner's values again at once raced with its next trial, and one read took a running controller for the late write.
So the agent waits a trial, does nothing if the tuner has written, and with a read-back needs two matching readings.

## Fault schedules

| commit | schedules | failures |
| --- | --- | --- |
| 916f957 | 3,000 from seed 400000 | 400639, above. 401873: a replacement without a marker prolonged a hold of unknown age by its dwell time. |
| fbcc881, 1b338f2 | 2,300 with 3 to 5 loops, and mostly faults of tuners, actuators and clocks | None. |
| eb45827 | 600 from seed 410000 | 410264: the check took an interrupted ramp back for a second push. |
| 421f8ca | 2,400 from seed 430000 | 430449: a replacement's refusal dated its predecessor's pulses to the start of the hold. |

Schedules with one sender and only faults of its actuator and process found two more: a restart past the cap waited for a hung
ramp, and no rest followed the end of another process's push. All of these are fixed. The hold cap of 309407 needed no change of the
check, because the late write of neutral is now replaced.

## The four failures from seed 900000

| seed | cause | fix |
| --- | --- | --- |
| 909279 | A replacement gave its watchdog a new deadline, so that two ramps could not add up. With a dwell time, each restart extended the cap, without bound for a process that keeps crashing. | The deadline moves only once the restore is due. |
| 902992 | A replacement's marker kept the old hold after its tuner had resumed, so the watchdog wrote neutral. | The marker drops the hold then. |
| 902390 | A late write of neutral landed during a pause, and the next hold continued it. | A hold is refused while a late write may be in force. |
| 904117 | The check took a resumed agent's step from another writer's values toward neutral for a push. | The check accepts a step toward neutral from the values in force. |

For 904117, dropping the token from such steps was rejected: another writer's value may lie on the push's own path, where the agent cannot tell them apart.

Afterwards 7,000 schedules with two loops and 16 to 70 faults, nearly all of tuners, broke no safety check. Two left a pair undecided. Both senders had
a reduced amplitude and a daily limit, and the planner took their `local_limit` refusals for a push below one step. In one, the agent had counted 52 pushes
after failed writes. Such a refusal now only causes the usual backoff.

## A rise that another writer interrupts

In 930814 a second writer replaced the first step of a ramp, and the agent paused for 26 s. It then read the other values back and continued its rise from them,
so the equipment moved twice for one counted pulse. A read-back within a rise that differs from the last step now voids the push.

## Outdated read-backs

Both failures from seed 970000 used a reading after it had become too old.

| seed | cause | other cases of the kind, each reproduced in a test |
| --- | --- | --- |
| 973051 | A stop ended the hold 10 s after its last read-back, and the observation reported those seconds as neutral. | A cancellation or a veto. A pause or a failed read at the planned end or at an edge. |
| 976083 | A ramp's read-back was a flag without a time. The restore replaced that move, waited 49 s for its dwell time, and used the reading. | A pause during the read. |

Readings now expire. A ramp repeats one after two steps. An edge and the planned end wait for a current one, and any other end truncates the observation to the last one.

| option | result |
| --- | --- |
| Read once more before an early end. | It would delay an emergency stop, to save at most 1.1 trials of readings. |
| Void an experiment whose final read is late or fails. | Any delay of the event loop by a twentieth of a trial would void it. |
| Read before each step of a ramp. | A frequent writer would keep the ramp from reaching neutral. So a step within a ramp can still exceed the slew limit, measured from another writer's value. |
| A reading is valid for twice its own duration (a0e5c31). | A pause during the read counted as its duration, and hid another writer for 0.76 trials. With latencies of 0 to 6 s, 3 of 20 experiments were void, against none before. |
| The duration is the second longest of the last eight (6512bdc). | Chosen. Those pauses void the push. With those latencies, 0 of 400 experiments were void, and one hold was truncated. |

At a0e5c31, 1,500 schedules with two or three loops and mostly faults of tuners and actuators broke no invariant. They had 1,639 duplicate processes and 1,357 second writers.
They were not run on the earlier code. The schedules' read-backs are instantaneous and never fail, so only `tests/agent/test_readback.py` covers slow and failing ones.

## Schedules from seed 1000000

10,000 on one commit were planned. The machine was overloaded, so batches of 250 followed the main branch, and every finished batch is counted.

| commit | seeds | schedules | failures | recall | false detections |
| --- | --- | --- | --- | --- | --- |
| a0e5c31 | 1000000 to 1000749 | 750 | 0 | 0.979 of 3,871 | 0 of 20,109 |
| 6512bdc | 1000750 to 1001249 | 500 | 0 | 0.981 of 2,434 | 0 of 13,314 |
| 250c989 | 1010000 to 1010499 | 500 | 0 | 0.982 of 2,514 | 0 of 13,888 |
| 037785f | 1001250 to 1001499, 1010500 to 1010749 | 500 | 0 | 0.977 of 2,373 | 0 of 13,337 |
| 8b98225 | 1020000 to 1021499, 1030000 to 1031499 | 3,000 | 0 | 0.978 of 15,093 | 0 of 81,137 |
| total |  | 5,250 | 0 | 0.979 of 26,285 | 0 of 141,785 |
