"""A small valid history, which each test changes into a violating one.

Loops a, b and c hold from 1000 to 1600. a pushes from 1100 to 1160 with token 10, and b from 1300 to 1360
with token 20. The verdicts a -> c (coupled) and b -> c (uncoupled) are acknowledged at 1610.
"""

import msgspec

from verification.agent_log import AgentLog
from verification.history import History
from verification.plant_log import PlantLog
from verification.records import (
    Actuation,
    AgentEvent,
    Experiment,
    Hold,
    Message,
    Observation,
    Recording,
    Request,
    Train,
    Verdict,
)
from verification.report import check_history
from verification.scenario import Channel, Loop, Parameter, Scenario, Settings

COUPLED = Verdict("a", "c", True, "load", 2, -2, 1, 2, token=10, tokens=(10,), version=2, decided_at=1600)
UNCOUPLED = Verdict("b", "c", False, "load", 0, 0, 1, 0, token=20, tokens=(20,), version=2, decided_at=1600)
SENT_MESSAGES = {"AcquireLease", "RenewLease", "ReleaseLease", "HoldProgress", "SubmitObservation"}


class HistoryBuilder:
    def __init__(self):
        parameters = {"setpoint": Parameter(0, 1)}
        loops = [Loop("a", ["feed"], parameters), Loop("b", ["feed"], parameters)]
        loops.append(Loop("c", ["feed", "spine"], channels=[Channel("load")]))
        self.scenario = Scenario(Settings(), {loop.id: loop for loop in loops}, {("a", "c")})
        self.recording = Recording(1, 0, 3, 9000, 9001, {"state": "completed"}, ["reader marker (all)"])
        self.actuations, self.events, self.requests, self.injections = [], [], [], []
        for loop in "abc":
            self.add_message(0, loop, "Welcome")
            self.add_hold(loop, 1000, 1600)
        self.add_experiment("a", 10, 1100, 1160)
        self.add_experiment("b", 20, 1300, 1360)
        self.train = Experiment("1-1090", "a", [(1100, 1160, 0)], train=Train(1070, 30, 4, 0))
        self.add_message(
            900, "a", "Assignment", round_id=1, hold=Hold("a", 1000, 1600), experiments=[self.train]
        )
        self.add_message(900, "c", "Assignment", round_id=1, hold=Hold("c", 1000, 1600, [self.train.id]))
        times = list(range(1015, 1600, 15))
        self.observation = Observation(1, 1000, 1600, times, {"load": [1.0] * len(times)})
        self.add_message(1600, "c", "SubmitObservation", observation=self.observation)
        self.add_message(1610, "c", "ObservationProcessed", round_id=1)
        self.add_pair_read(1500, None, revision=1)
        self.add_request(500, "POST /v1/credentials/revoke", {"subject": "marker"})
        self.scans = []
        self.final_verdicts = [COUPLED, UNCOUPLED]

    def add_hold(self, loop, start, end):
        self.actuations += [Actuation(start, loop, "hold"), Actuation(end, loop, "optimize")]

    def add_push(self, loop, token, start, end):
        self.actuations += [Actuation(start, loop, "push", token), Actuation(end, loop, "hold")]

    def add_lease(self, loop, token, start, end, pulses=()):
        experiment_id = f"1-{start}"
        self.add_message(start - 1, loop, "AcquireLease", experiment_id=experiment_id)
        self.add_message(start, loop, "LeaseGranted", experiment_id=experiment_id, token=token)
        self.add_message(
            end, loop, "ReleaseLease", experiment_id=experiment_id, token=token, pulses=[*pulses]
        )

    def add_experiment(self, loop, token, start, end):
        self.add_push(loop, token, start, end)
        self.add_lease(loop, token, start - 10, end + 1, [(start - 0.1, start + 0.1, end - 0.1, end + 0.1)])
        self.add_message(
            end + 15, loop, "HoldProgress", experiment_id=f"1-{start - 10}", start=1000, end=end + 15
        )

    def add_message(self, time, loop, message_type, **fields):
        is_sent = message_type in SENT_MESSAGES
        message = Message(message_type, **fields)
        self.events.append(AgentEvent(time, loop, "sent" if is_sent else "received", message))

    def add_request(self, time, route, arguments=None, node=0, seconds=0.5, status=200, **fields):
        self.requests.append(Request(time, time + seconds, node, route, status, arguments or {}, **fields))

    def add_pair_read(self, time, verdict, revision=5, **fields):
        arguments, verdicts = {"sender": "a", "receiver": "c"}, [verdict] if verdict else []
        self.add_request(time, "GET /v1/pair", arguments, revision=revision, verdicts=verdicts, **fields)

    def add_stop(self, time, released_at, unconfirmed_loops="abc", is_partial=False):
        report = {"stop": {"id": "x", "resources": []}, "is_partial": is_partial, "is_fleet_known": True}
        self.add_request(time, "POST /v1/stops", result=report | {"unconfirmed_loops": [*unconfirmed_loops]})
        self.add_request(released_at, "POST /v1/stops/release", {"id": "x"})

    def find_event(self, loop, message_type):
        return next(x for x in self.events if x.loop == loop and x.message.type == message_type)

    def find_actuation(self, loop, time):
        return next(x for x in self.actuations if x.loop == loop and x.time == time)

    def change_coupled_verdict(self, **changes):
        self.final_verdicts[0] = msgspec.structs.replace(COUPLED, **changes)

    def build_report(self):
        agents = AgentLog(sorted(self.events, key=lambda event: event.time))
        return check_history(
            History(
                self.scenario,
                self.recording,
                PlantLog(self.actuations),
                agents,
                self.requests,
                self.scans,
                self.injections,
                self.final_verdicts,
            )
        )
