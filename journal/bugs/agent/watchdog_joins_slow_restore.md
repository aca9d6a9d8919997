# The watchdog joined the restore of a running agent with a slow `apply`

**Found by** the property test of the agent's options, with a tuner beyond an extreme and writes of 0.43 trials. Both ramped, and the watchdog's last step replaced the restored value.

**Cause.** A restore that the cap forces starts a quarter of a trial before the watchdog's. The marker showed its progress only once a write had returned.

**Fix.** The marker counts the write in progress, and is updated a fifth of a trial before the watchdog is due.

**Cost.** If the agent dies and that write is lost, the watchdog's restore ends one step later.

**Test.** `check_value_beyond_an_extreme` in `tests/agent/test_option_combinations.py`.
