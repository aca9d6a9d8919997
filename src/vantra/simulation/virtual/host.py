"""A simulated machine: its clocks, and one process at a time."""

import random

from vantra.simulation.virtual.event_loop import Process, VirtualEventLoop

MAX_UPTIME_SECONDS = 1e6
TYPICAL_RATE_ERROR = 20e-6


class Host:
    """Implements `Clock`. The monotonic clock has its own origin and rate."""

    speed = 1.0

    def __init__(self, event_loop: VirtualEventLoop, host_id: str, seed: int) -> None:
        self.id = host_id
        self.event_loop = event_loop
        self.rng = random.Random(f"{seed}/host/{host_id}")
        self.process = Process(event_loop, host_id)
        self.process.kill()
        self.clock_rate = 1 + self.rng.uniform(-TYPICAL_RATE_ERROR, TYPICAL_RATE_ERROR)
        self.clock_offset = self.rng.uniform(0, MAX_UPTIME_SECONDS)

    @property
    def is_running(self) -> bool:
        return self.process.is_alive and not self.process.pause_count

    def get_time(self) -> float:
        return self.clock_offset + self.clock_rate * self.event_loop.now

    def set_clock_rate(self, rate: float) -> None:
        self.clock_offset += (self.clock_rate - rate) * self.event_loop.now
        self.clock_rate = self.process.timer_rate = rate

    def start_process(self) -> None:
        self.process = Process(self.event_loop, self.id)
        self.process.timer_rate = self.clock_rate
        self.process.start_service(self.run_process(random.Random(self.rng.getrandbits(64))))

    def kill_process(self) -> None:
        self.process.kill()

    async def run_process(self, rng: random.Random) -> None:
        """The main function of each process."""
