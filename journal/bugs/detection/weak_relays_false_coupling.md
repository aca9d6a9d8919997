# Relays that were each below `min_effect` added up to a false coupling

**Found by** an independent test of verdicts on a real cluster. Ten reactive loops relayed a push into a coupled verdict in 9 of
15 retests and 3 of 15 sweeps, where 0.1% is allowed.

**Cause.** Only uncleared loops held for a train. A clearance bounds one relay, but the randomization test detects any sum.

**Fix.** Every available loop on the channel's resources holds for a train. A cleared loop that cannot, because of
`max_held_fraction`, its cap or a fault, is named in `unheld_loops`; voiding the train instead would let any one of hundreds of
loops block it. That alone left the pair undecided, because screening kept showing the relayed response. So after three failed
confirmations, the exposed looks are discarded, and all loops hold for the pair's screening. On a coarse sensor that cleared 8 of
27 couplings, which show only while others move the level, so it is left out there.

**Cost.** This is most of [the added hold time](../../irregular-responses.md#results): 2.3 hours per loop instead of 1.4, with 3% of the pairs coupled.

**Test.** `tests/detection/test_weak_relays.py`.
