# A restarted agent repeated the restore of the watchdog

**Found by** a review of restarts. The watchdog had restored the loop and resumed its controller. An agent that started later wrote neutral and the pre-hold values again, over whatever had been set since.

**Cause.** The watchdog never changes the marker, so the agent could not tell that its hold was over.

**Fix.** Once a dead agent's restore is confirmed and no write can still land, the watchdog copies that marker to `LOOP.restored`. An agent whose marker equals the copy drops its hold and push. A node repeats its request for any missing release.

**Rejected.** Deciding by a reading: an interrupted ramp or a rounded push looks like someone else's value.

**Cost.** One file. If it is lost, the restore is repeated. A restarted watchdog repeats it too.

**Test.** `test_restart_leaves_a_loop_alone_that_the_watchdog_has_restored` in `tests/agent/test_restores.py`.
