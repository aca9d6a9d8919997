# A second writer at an edge went unnoticed

Status: open

**Found by** the fault schedules. One writer came 7 ms after a rise. The read-back saw it, the agent repeated its write, and the experiment counted. Others came just before an edge.

**Cause.** A read-back that differs after a write was always taken for an actuator that is slow or rounds.

**Fix.** If that reading shows neither the edge's origin nor its target, the agent reads again before it repeats the write. A settling actuator has moved on by then, and one that rounds gives the same reading after the repetition. Otherwise the push is void and the hold ends. Voiding on every such reading would leave a settling actuator without verdicts.

The agent also [reads before each step of a ramp](ramp_misses_write_before_readback.md). The read before an edge is planned to end 50 ms before it, not a twentieth of a trial. With trials of 15 s, a value that goes unnoticed thus lasts for at most 0.1 s plus two reads, down from 1.5 s.

**Still open.** A write between that read and the agent's own leaves every reading as it would be without it, however late the read is. Only an actuator with a conditional write could show it. A scraped read-back adds the age of its sample.

**Cost.** One more read at an edge that is not confirmed at once. A timer that is over 50 ms late delays the edge by a read and up to a twentieth of a trial.

**Tests.** `tests/agent/test_edge_writers.py`; one case of its last test is expected to fail.
