# A push of 3% of the harmful one ended its alert

**Found by** an independent test of changing fleets, on real processes. `neutral` had moved from 0 to 0.97, and the plant was unchanged.

**Cause.** A probe covered another by its end values alone.

**Fix.** It must also move over at least half of the earlier distance. With the whole distance, any small change of `neutral` would leave a repaired coupling `unconfirmed`, as a larger one does.

**Test.** `test_push_from_a_moved_neutral_ends_an_alert_only_if_it_is_long_enough` in `tests/fleet/test_changed_clearances.py`.
