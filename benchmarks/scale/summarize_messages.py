"""Report latencies as the agents saw them, from the logs of `vantra load start --record-messages`.

A request's latency runs from its first transmission to its answer, across retries and reconnections. An
outage runs from the loss of a session to the next `Welcome`.
"""

import argparse
import json
import math
from collections import Counter, defaultdict
from pathlib import Path

import msgspec
from measure_service import summarize_latencies

from vantra.simulation.run_record import read_rows

REQUESTS = {"AcquireLease": "lease_grant", "RenewLease": "lease_renewal", "ReleaseLease": "lease_release"}
ANSWERS = {
    "LeaseGranted": ("lease_grant", "lease_renewal"),
    "LeaseDenied": ("lease_grant", "lease_renewal"),
    "LeaseClosed": ("lease_release",),
    "Welcome": ("outage",),
}


class Message(msgspec.Struct, frozen=True):
    type: str = ""
    experiment_id: str = ""


class Row(msgspec.Struct):
    time: float
    loop: str
    event: str
    message: Message = Message()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("logs", type=Path, nargs="+")
    parser.add_argument("--speed", type=float, default=1.0)
    parser.add_argument("--start", type=float, default=0.0, help="Plant time of the first request to count.")
    parser.add_argument("--end", type=float, default=math.inf)
    arguments = parser.parse_args()
    latencies: dict[str, list[float]] = defaultdict(list)
    pending: dict[tuple[str, str, str], float] = {}
    last_outage_end, first_request_time = None, None
    for row in (row for path in arguments.logs for row in read_rows(path, Row)):
        name = "outage" if row.event == "closed" else REQUESTS.get(row.message.type)
        if name and arguments.start <= row.time < arguments.end:
            pending.setdefault((name, row.loop, row.message.experiment_id), row.time)
            if name == "lease_grant":
                first_request_time = min(first_request_time or math.inf, row.time)
        for name in ANSWERS.get(row.message.type, ()):
            if (started_at := pending.pop((name, row.loop, row.message.experiment_id), None)) is not None:
                latencies[name].append((row.time - started_at) / arguments.speed)
                if name == "outage":
                    last_outage_end = max(last_outage_end or 0.0, row.time)
    summary = {name: summarize_latencies(seconds) for name, seconds in latencies.items()}
    unanswered = Counter(name for name, _, _ in pending)
    times = {"first_request_time": first_request_time, "last_outage_end": last_outage_end}
    print(json.dumps({**summary, "unanswered": unanswered, **times}))


if __name__ == "__main__":
    main()
