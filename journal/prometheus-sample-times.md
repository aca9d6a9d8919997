# The age and time of a Prometheus reading

**Problem.** A result carries its evaluation time, not that of its samples. With an exporter dead for 15 s and
`max_age_seconds: 3`, all three range queries tried still returned values, so a guardrail watched nothing. The age filter around the
query rejected `scalar(x)` and `x offset 5s`. With a scrape every 4 trials, one sample counted as 4 readings, up to 4 trials late.

| option | result |
| --- | --- |
| `timestamp(QUERY)` and `lookback_delta`, as at f012e28 | Neither applies to a range. |
| `timestamp` of each selector, parsed by `promql-parser` 0.12 | 4.8 MB. It refused 2 of 14 valid queries (`holt_winters`, a raw string with a backslash) and printed matchers without their escapes. |
| The same, with a lexer that knows only selectors, parentheses and modifiers | Chosen. It needs no list of functions, and Prometheus still checks the syntax. |

The value and the timestamps come from one request, since a scrape between two requests would misdate the value by an interval.

A range that covers an ended series makes the reading missing, once that series is older than `max_age_seconds`. A planned
shutdown looks like a failure, so this costs readings for one range after each deploy. The alternative accepts a sum whose
hottest member has stopped reporting.

The default age of 30 s would reject half of the reads at Prometheus' default scrape interval of 60 s, and a missing
guardrail reading ends a push. It now grows to 1.5 times the gap to the previous sample.

**Observations.** Dropping equal consecutive values would also drop a quantized sensor's real repeats, and would keep a `rate`
that changes as its window slides. So a reading counts as new when all of its series have a newer sample. It gets a row at the
middle of their timestamps, with half their spread as its error. The format is unchanged, so nodes of f012e28 accept it.
The first version merged rows within a third of a trial, which widened one channel's error from 0.01 s to another's 20 s.
Rows now merge only when there would be more than a node accepts.
