# Responses outside the family of lags

The generated contract cases passed, but independent plants did not: a late release, a slow decay, frequent timeouts and a spread in a small
fleet were all cleared. Each time, a term for nuisance (level shifts, spikes, error codes, the noise unit) had absorbed the response.

## Design

1. **One check before every clearance** (`model/events.py`, `model/coincidences.py`). It fits no response. It scores abrupt changes, level
   shifts and dropped codes within a test's pulses and at their edges against their rate elsewhere. It only prevents clearances.
2. **A shape per probe** (`model/probe_shape.py`), with a time constant and a delay for each edge. It is adopted only if it beats every sum of
   symmetric lags, so linear responses keep the existing sizing. Its looks are then nuisance terms for all other tests.
3. **A spread per probe**, beside the mean.
4. **The train's test takes any shape.** Each alternative schedule's response is split into its rises and its falls, so the test stays a
   randomization test with two edges. The shape comes from earlier holds, and no disturbance is selected during the train.

Adding members to the family of lags was not tried. An asymmetric response is not linear in its pulses, and the next plant would lie outside again.

## What failed

| attempt | result |
| --- | --- |
| A free initial level in each hold | It imitates the rise, so a slow decay was adopted late, and 30 was sized at 22 to 26. It is bounded by 0 and the effect. |
| No initial level in a train | A tuner's own trials keep a late release at 80% of the effect, and the trains failed. The shape stores that fraction. |
| The shape of a spread from all readings | The sender's other probe and its trials passed for a release of 10 to 50 trials, and 3 of 7 pairs stayed open. |
| A search after every coincidence | It took 60% of the CPU time on a channel with bursts. It starts at odds of 1,000 to 1, and takes 25%. |
| Events only in the residuals | A response that was active in some looks was fitted, weighed down as an outlier, and cleared. A test's own fitted response now stays in. |
| A shape wherever it beats the symmetric lags | A delay, or a level that never falls, also explains looks without a response. It must beat a free amplitude per look too. |

## Results

Of 210 random responses on new seeds, 209 were coupled and one was cleared ([the table](../docs/error-rates.md#irregular-responses)).
That one was a spread with a late release, which the tuner's own trials keep on in most readings.

| held hours per loop; 20 loops, seeds 60000 and 60001 | 7e6012e | with these changes |
| --- | --- | --- |
| White noise, no coupling | 1.2 | 1.2 |
| Level shifts, no coupling: the check of coincidences alone | 1.2 | 1.4 |
| White noise, 3% coupled: mostly [the holds for trains](bugs/detection/weak_relays_false_coupling.md) | 1.4 | 2.3 |
| Level shifts, 3% coupled | 1.4 | 2.2 |

Three faults of the sensor model showed on the way. The first reading of a hold was dropped as stuck whenever an idle value repeated, which voided
trains that start the hold. Looks whose readings all lay near an edge were repeated at the same width until the pair was given up. And a neighbour's
trials raised a coarse sensor's dither, so that holds which hid an effect counted as evidence; the visible fraction now uses the next lower dither.

## The cost at 400 loops

One run each on `generate_scenario.py --seed 9101`, with every pair decided and no violation:

| commit | held loop-hours | hours | couplings found | false detections |
| --- | --- | --- | --- | --- |
| 7e6012e | 2,030 | 23.2 | 581 of 581 | 1 of 22,852 |
| aaaa884 | 3,563 | 32.8 | 580 of 581 | 1 of 22,852 |
