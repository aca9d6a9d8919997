# A sum over staggered Prometheus targets never got a verdict for a coupling

**Found by** an independent test of the connectors: 10 of 14 experiments were void, and a coupling of 15 noise units ended as `missing_readings`.

**Cause.** Such a reading has half the spread of its samples as its time error, and is dropped if that reaches a possible edge. In a train every cell boundary is one, and a cell was only as long as the time between readings.

**Fix.** The sensor's model keeps twice the median time error. Above a quarter of a trial, a train's cells are longer by that spread, and its closing phase by the spread and one period.

**Tried.** Longer cells alone: with scrapes every two trials, the closing phase still had no whole reading, and 1 of 12 cases stayed undecided.

**Cost.** Longer trains on such channels, and a stored field with a default. With scrapes every two to four trials, up to a third of the experiments are still void.

**Test.** `tests/agent/test_staggered_scrapes.py`.
