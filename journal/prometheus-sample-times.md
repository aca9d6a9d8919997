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

## Replaced pods

With one of ten pods replaced every 20 s, `sum(rate(requests_total[1m]))` was missing in most reads, because its range always covered an ended series.

| option | result |
| --- | --- |
| Accept every series that a healthy target has ended. | `sum(last_over_time(...))` and `sum(irate(...))` count the old pod's last value beside the new pod's. |
| Accept it in `sum(rate(...))` and `sum(increase(...))` whatever its target. | A recording rule has no `up`, so its failed source would go unnoticed. |
| **The same, if the target had an `up` within the range and it is not 0.** | 0 of 30 reads are missing, at 998 for a true 1,000. An ended counter adds only what it counted within the range. |

A series with its own timestamps gets no staleness marker, so its end still looks like a hung source for 5 minutes.

## Samples older than 5 minutes

Prometheus 2.42 ignores the parameter `lookback_delta`. With `max_age_seconds: 900`, a sample of 700 s was missing, and a sum omitted it without an error.

| option | result |
| --- | --- |
| Refuse such a setting on such a server. | It needs a probe of the version, and a meter that is read every 15 minutes stays unusable. |
| `last_over_time` in place of each instant selector | It ignores staleness markers, so a replaced pod counts twice until `max_age_seconds` has passed. It also loses the timestamps. |
| **The selector, or `last_over_time` for the series that were last visible at an age of 270 to 300 s** | One query for every version. A marker in those 30 s is overlooked. |

The lookback is 5 minutes longer than `max_age_seconds`, so a stopped series makes the reading missing before it drops out of a sum. `timestamp` fails on a
selector of several names, so that one still relies on the parameter, and the reading is missing if the server omits one of its series. Only 2.42 was tested.
