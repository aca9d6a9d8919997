# A second writer at an edge went unnoticed

Status: open

**Found by** the fault schedules. One writer came 7 ms after a rise. The read-back saw it, the agent repeated its write, and the experiment counted. Others came just before an edge.

**Cause.** A read-back that differs after a write was always taken for an actuator that is slow or rounds.

**Fix.** If that reading shows neither the edge's origin nor its target, the agent reads again before it repeats the write. A settling actuator has moved on by then, and one that rounds gives the same reading after the repetition. Otherwise the push is void and the hold ends. Voiding on every such reading would leave a settling actuator without verdicts.

**Still open.** A write between the last read and the agent's edge, or between two steps of a ramp, leaves no trace that any read can see, however late the read is. Only an actuator with a conditional write could show it. Its value lasts for at most a tenth of a trial plus two reads, or one step, and P5 assumes that. A scraped read-back adds the age of its sample.

**Cost.** One more read at an edge that is not confirmed at once.

**Tests.** `tests/agent/test_edge_writers.py`; its last test is expected to fail.
