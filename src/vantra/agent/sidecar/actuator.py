"""The sidecar's actuator: its writes, and read-backs that postdate them."""

import math
import time
from pathlib import Path

from vantra.agent.actuation import Actuation
from vantra.agent.sidecar.configuration import SidecarConfiguration
from vantra.agent.sidecar.sources import SourceReader, is_measured_before
from vantra.agent.sidecar.targets import apply_actuation


class SidecarActuator:
    def __init__(self, configuration: SidecarConfiguration, working_directory: Path) -> None:
        self._target = configuration.apply
        self._sources = SourceReader(configuration.read_parameters)
        self._working_directory = working_directory
        self._last_actuation: Actuation | None = None
        self._changed_at = -math.inf

    async def write_parameters(self, actuation: Actuation) -> None:
        assert self._target is not None
        try:
            await apply_actuation(self._target, self._working_directory, actuation)
        finally:
            if actuation != self._last_actuation:
                self._last_actuation, self._changed_at = actuation, time.monotonic()

    async def read_parameters(self) -> dict[str, float]:
        """A sample from before the last change is missing. It may predate a push, and so proves nothing."""
        started_at = time.monotonic()
        return {
            name: value
            for name, value in (await self._sources.read_values()).items()
            if value is not None and not is_measured_before(value, self._changed_at, started_at)
        }
