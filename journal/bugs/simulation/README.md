# Fixed bugs: simulation

The [journal's index](../../README.md#open) lists the open ones.

| name | bug |
| --- | --- |
| [K16](K16.md) | The fault schedules had no slow or failing read-back, and the upgrade's refusals were unchecked |
| [safety_schedule_without_unfenced_loop](safety_schedule_without_unfenced_loop.md) | Some seeds gave no safety schedule |
| [T2](T2.md) | Some tests depended on real time |
