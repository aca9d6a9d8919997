"""What the agents sent and received, grouped by lease, observation and connection."""

import dataclasses
import math
from array import array
from collections import defaultdict
from collections.abc import Iterable, Iterator, Sequence

from verification.records import AgentEvent, Experiment, Message, Observation

LEASE_MESSAGES = frozenset({"AcquireLease", "RenewLease", "LeaseGranted", "RevokeLease", "ReleaseLease"})
ROUND_MESSAGES = {"Assignment", "CancelRound", "HoldProgress", "SubmitObservation", "ObservationProcessed"}
CHECKED_MESSAGES = (
    LEASE_MESSAGES | ROUND_MESSAGES | {"Welcome", "StopState", "NeutralProven", "GuardrailViolation"}
)


@dataclasses.dataclass(slots=True)
class Lease:
    loop: str
    experiment_id: str
    host: str  # Of the holder.
    tokens: set[int] = dataclasses.field(default_factory=set)
    acquire_times: list[float] = dataclasses.field(default_factory=list)
    renew_times: list[float] = dataclasses.field(default_factory=list)
    grant_times: list[float] = dataclasses.field(default_factory=list)  # Renewals too.
    revoked_at: float = math.inf
    released_at: float = math.inf
    release: Message | None = None  # The first one.


@dataclasses.dataclass(slots=True)
class Submission:
    service_start: float
    service_end: float
    reading_times: dict[str, Sequence[float]]  # By channel: the service times of its usable readings.
    acknowledged_at: float = math.inf


@dataclasses.dataclass(slots=True)
class Disconnection:
    endpoint: str | None
    start: float
    end: float = math.inf  # At the next Welcome.


class AgentLog:
    """Each loop's `events` must be in order. Their ids are modified."""

    def __init__(self, events: Iterable[AgentEvent]) -> None:
        self.leases: dict[tuple[str, str], Lease] = {}  # By loop and experiment id.
        # By loop, then by host and round id.
        self.submissions: defaultdict[str, dict[tuple[str, int | None], Submission]] = defaultdict(dict)
        self.disconnections: defaultdict[str, list[Disconnection]] = defaultdict(list)
        self.stop_receipts: defaultdict[str, dict[str, float]] = defaultdict(dict)  # By stop id and loop.
        self.experiments: dict[str, Experiment] = {}
        self.experiment_rounds: dict[str, int] = {}
        self.confirmations: set[tuple[str, str]] = set()  # The receiver and the experiment id.
        self.progress_reports: dict[tuple[str, str], tuple[float, float]] = {}  # By loop and experiment id.
        self.cancellations: dict[tuple[str, int], float] = {}  # The first receipt, by loop and round id.
        self.restore_proofs: defaultdict[tuple[str, str], list[float]] = defaultdict(
            list
        )  # By loop and host.
        self.guardrail_violations: list[tuple[float, str, str]] = []  # The time, the loop and the channel.
        self._latest_rounds: dict[str, int] = {}
        self._connected_loops: set[str] = set()
        endpoints: dict[str, str | None] = {}
        for event in _qualify_ids(events):
            if event.message:
                self._add_message(event.loop, event.host, event.time, event.message)
            elif event.event == "connected":
                endpoints[event.loop] = event.endpoint
            elif event.event == "closed" and event.loop in self._connected_loops:
                self._connected_loops.remove(event.loop)
                self.disconnections[event.loop].append(Disconnection(endpoints.get(event.loop), event.time))
        self.leases_by_token = {(x.loop, token): x for x in self.leases.values() for token in x.tokens}

    def _add_message(self, loop: str, host: str, time: float, message: Message) -> None:
        if message.type in LEASE_MESSAGES and message.experiment_id:
            key = loop, message.experiment_id
            _update_lease(self.leases.setdefault(key, Lease(*key, host)), host, time, message)
        elif message.type == "Welcome" and loop not in self._connected_loops:
            self._connected_loops.add(loop)
            if intervals := self.disconnections[loop]:
                intervals[-1].end = time
        elif observation := message.observation:
            self.submissions[loop].setdefault(
                (host, observation.round_id), _summarize_observation(observation)
            )
        elif message.type == "ObservationProcessed" and (host, message.round_id) in self.submissions[loop]:
            submission = self.submissions[loop][host, message.round_id]
            submission.acknowledged_at = min(submission.acknowledged_at, time)
        else:
            self._add_notification(loop, host, time, message)

    def _add_notification(self, loop: str, host: str, time: float, message: Message) -> None:
        if message.type == "NeutralProven":
            self.restore_proofs[loop, host].append(time)
        elif message.type == "GuardrailViolation" and message.channel:
            self.guardrail_violations.append((time, loop, message.channel))
        elif message.type == "StopState":
            for stop_id in message.stop_ids:
                self.stop_receipts[stop_id].setdefault(loop, time)
        elif message.type == "HoldProgress" and message.experiment_id:
            self.progress_reports.setdefault((loop, message.experiment_id), (message.start, message.end))
        elif message.type == "Assignment" and message.round_id is not None:
            self._add_assignment(loop, message.round_id, message)
        elif message.type == "CancelRound" and message.round_id == self._latest_rounds.get(loop):
            self.cancellations.setdefault((loop, self._latest_rounds[loop]), time)

    def _add_assignment(self, loop: str, round_id: int, message: Message) -> None:
        if message.hold:
            self._latest_rounds[loop] = max(round_id, self._latest_rounds.get(loop, 0))
            self.confirmations.update((loop, x) for x in message.hold.confirmations)
        for experiment in message.experiments:
            self.experiments[experiment.id] = experiment
            self.experiment_rounds[experiment.id] = round_id


def _qualify_ids(events: Iterable[AgentEvent]) -> Iterator[AgentEvent]:
    """Add the token epoch to each round and experiment id, since a restored cluster repeats them."""
    epochs: defaultdict[tuple[str, str], int] = defaultdict(int)
    assignment_epochs: dict[tuple[str, object], int] = {}
    for event in events:
        if message := event.message:
            if message.type == "Welcome":
                epochs[event.loop, event.host] = message.epoch
            epoch = epochs[event.loop, event.host]
            if message.type == "Assignment":
                for assigned_id in (message.round_id or 0, *(x.id for x in message.experiments)):
                    assignment_epochs[event.loop, assigned_id] = epoch
                for experiment in message.experiments:
                    experiment.id = f"{epoch}/{experiment.id}"
                if message.hold:
                    message.hold.confirmations = [f"{epoch}/{x}" for x in message.hold.confirmations]
            if name := message.experiment_id:
                message.experiment_id = f"{assignment_epochs.get((event.loop, name), epoch)}/{name}"
            if (owner := message.observation or message).round_id is not None:
                owner.round_id += assignment_epochs.get((event.loop, owner.round_id), epoch)
        yield event


def _update_lease(lease: Lease, host: str, time: float, message: Message) -> None:
    match message.type:
        case "AcquireLease":
            lease.acquire_times.append(time)
        case "RenewLease":
            lease.renew_times.append(time)
        case "LeaseGranted" if message.token is not None:
            if host != lease.host:  # Another process has refused the experiment before.
                lease.host, lease.released_at, lease.release = host, math.inf, None
            lease.grant_times.append(time)
            lease.tokens.add(message.token)
        case "RevokeLease":
            lease.revoked_at = min(lease.revoked_at, time)
        case "ReleaseLease" if lease.release is None and (host == lease.host or message.incarnation):
            lease.released_at, lease.release = time, message


def _summarize_observation(observation: Observation) -> Submission:
    return Submission(
        observation.start,
        observation.end,
        {
            channel: array("d", (t for t, x in zip(observation.times, values, strict=True) if x is not None))
            for channel, values in observation.readings.items()
        },
    )
