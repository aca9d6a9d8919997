# A small rise of the gain outdated a safe limit and restarted its alert

Status: open above 8%, where it errs on the safe side. Fixed below.

**Found by** an independent test of verdicts and limits. A tuner followed a complete limit at a dead zone of 0.4, and its alert had ended. The gain rose by 6%, and a sweep ran.
The limit was then out of date and `VantraHarmfulCoupling` fired, although no trial was above the tolerance and `vantra changes` listed nothing.

**Cause.** The fix for [a threshold that moves](../diagnosis/slightly_weaker_harm_gives_complete_limit.md) let a verdict exceed such a curve by only 4% of its harm.
`validity.is_harm_bounded` uses the same comparison to decide whether a harm is still removed.

**Fix.** The margin is 8% (694fca08). On real processes, the same rise of 6% leaves the limit current and the alert ended.

**Cost.** A threshold that moves and changes the harm at the extreme by under 8% goes unnoticed.

**What remains.** In virtual time, with a slope of 300 behind that dead zone, rises of 6% and 8% changed nothing. Rises of 10% and 15% outdated the limit and restarted the alert,
with no entry in `vantra changes`. The range was still safe. Another diagnosis gave the same range and ended the alert. A gain that keeps varying by that much can repeat this.

**Why it stays.** A verdict has one push for each probe. A larger gain and a threshold that has moved toward `neutral` give it the same effect, and the second puts real harm inside the range.
A margin of a quarter for the alert alone would silence that harm.

**Tests.** `test_gain_that_varies_by_a_twentieth_leaves_the_limit_of_a_dead_zone_current` in `tests/fleet/test_understated_curves.py`.
`test_gain_that_rises_by_a_tenth_leaves_a_removed_harm_without_an_alert` in `tests/fleet/test_open_alerts.py` is expected to fail.
