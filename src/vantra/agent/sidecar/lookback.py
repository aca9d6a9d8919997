"""PromQL that finds samples older than Prometheus' default lookback of 5 minutes.

Prometheus 2.42 and earlier ignore the parameter `lookback_delta`. A range function looks further back, but it
also returns series that a staleness marker has ended. So a subquery finds the age at which each series was
last visible: only one that has stayed until the end of the lookback has no marker.
"""

PROMETHEUS_LOOKBACK_SECONDS = 300.0
STEP_SECONDS = 30.0


def extend_selection(selector: str, offset: str, lookback_seconds: float, *, is_timestamp: bool) -> str:
    """Return the instant `selector` of one metric name, or its `timestamp`, with a longer lookback.

    `offset` is the selector's modifier with a leading space, or empty.
    """
    lookback = f"{lookback_seconds:.0f}s"
    subquery = f"[{lookback}:{STEP_SECONDS:.0f}s]{offset}"
    is_expired = (
        f"last_over_time((time() - timestamp({selector})){subquery})"
        f" > {PROMETHEUS_LOOKBACK_SECONDS - STEP_SECONDS:g} <= {PROMETHEUS_LOOKBACK_SECONDS:g}"
    )
    if is_timestamp:
        visible, older = f"timestamp({selector}{offset})", f"last_over_time(timestamp({selector}){subquery})"
    else:
        visible, older = selector + offset, f"last_over_time({selector}[{lookback}]{offset})"
    return f"({visible} or {older} and {is_expired})"
