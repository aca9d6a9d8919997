"""The size from which a coordinator trades latency for throughput."""

# From this many loops in a fleet or round, bursts of work would delay leases and reads. They are then
# spread over time, merged into fewer transactions or moved to child processes.
LARGE_LOOP_COUNT = 2000
