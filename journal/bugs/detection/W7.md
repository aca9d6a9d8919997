# Adjacent error codes, or a code in most readings, were not recognized

**Found by** a review of [the error codes](../../error-codes.md), and then shown in simulation. With 65534 and 65535 in a fifth of the readings, an effect of 8
was sized at 10,800. With one code in 60% of them, it was cleared.

**Cause.** A code had to have no other value near it, and the value of most readings was taken for the idle value.

**Fix.** Up to four adjacent values far from all others are codes if they spread less than the channel's noise, or than 0.2% of their distance. A value in over a third of
a hold is a code if the other readings come in runs that match no pulse, unless it is 0 or 1. A sweep keeps the other readings of a pulse that meets a run of codes,
because [the rate check](delayed_timeouts_misreported.md) covers a response that was dropped.

**Tried.** The bound from [the calmest readings](../../irregular-responses.md) was not enough. Requiring runs that no loop can have caused recognized a code of 60% only after several
holds: the first hold counts for none, and the wrong noise model then asks for pulses so dense that they could explain any run. Only 4 of 8 fleets were right.
With unmatched runs, all 8 were, for each of 48%, 60% and 80% and for three adjacent codes.

A first version took the operating range of a quantized sensor for the codes, so a frequent cluster has at most two values, and any other must be rarer than the operating readings.

**Cost.** None on channels without such values. With one code in 20% of the readings, those fleets held for 8.3 hours, against 11.7 while pulses were dropped.

**Test.** `test_adjacent_or_dominant_error_codes_hide_no_coupling` and two opposite cases in `tests/detection/test_value_rates.py`.
