# A brief outside violation left a strongly coupled sender at half amplitude

**Found** as the remainder of [N8](N8.md).

**Cause.** A reduction was lifted at once or never. A verdict at half amplitude says little about the full one, so only an effect below a tenth of the
distance to the limit lifted it.

**Fix.** If the effect, scaled linearly to the violation's amplitude, uses at most half of that distance, each full sweep raises the amplitude as far as the
old rule's assumption allows: growth with the fourth power stays within 80% of the distance. The next sweep measures there. An effect of 40% goes from 0.5 through
0.69 and 0.88 to 1. A cause that grows with up to the fourth power never gets past 80%. A new violation [cancels the increases](raised_amplitude_loses_dead_zone_coupling.md), and starts the backoff.

**Rejected.** Clearing an effect that points away from the limit: a controller that rejects a push overshoots the other way at its end.

**Cost.** A threshold between half and full amplitude violates the limit again, as for a weak coupling. `Violation` gains a field with a default.

**Limit.** A sender that itself uses more than half of the distance stays reduced. It has a share in the violation, whatever else contributed.

**Tests.** The last three in `tests/coordinator/test_amplitudes.py`.
