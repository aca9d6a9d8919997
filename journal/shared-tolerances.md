# Sharing a tolerance among senders

## The problem

Three senders each kept their limit for a tolerance of 4 ms, and their receiver got 9. `vantra harms` showed each of them within the tolerance.

## The decision

A stated tolerance belongs to the channel, and each sender that harms it gets an equal part (`coordinator/diagnosis/shares.py`). On a real cluster the three limits are now 0.11 to 0.12, and the total is 3.3 ms.

- Senders without a diagnosis count, so the order of the diagnoses does not matter.
- The parts are derived from the map and the stored diagnoses whenever they are read. No record changes when a sender appears, and a diagnosis of an earlier release is judged by the same rule: it is out of date if its tolerance exceeds its part.
- A diagnosis includes the senders whose limits exceed their part of a tolerance that it shares. Otherwise diagnosing only the new sender would leave the sum too large.

## Rejected without being built

- **Narrowing stored limits when they are read.** It needs no holds, but a stored curve is a median without its uncertainty, and the new limit would have had no sustained check.
- **Giving a new sender what is left.** That is nothing, once the others have used the tolerance.
- **Parts in proportion to the verdicts' effects.** Every change of one effect would outdate the other senders' limits. Equal parts waste the remainder of a sender that cannot use its own.
- **Sharing the default, `min_effect`.** It is two noise units, so a part of it soon falls below what a diagnosis can verify, and it is defined for one coupling. `vantra harms` shows the sum in that case too.
