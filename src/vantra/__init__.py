"""Vantra: active probing for interference between autotuners."""

import importlib
from typing import TYPE_CHECKING

if TYPE_CHECKING:
    from vantra.agent.actuation import Actuation, WriteRejectedError
    from vantra.agent.async_agent import AsyncAgent
    from vantra.agent.fence import ActuatorFence
    from vantra.agent.marker import AgentRunningError
    from vantra.agent.reading import DatedReading
    from vantra.agent.registration import RegistrationError, register_loop
    from vantra.agent.sync_agent import Agent
    from vantra.agent.trial import Trial

__version__ = "0.5.0"
__all__ = [
    "Actuation",
    "ActuatorFence",
    "Agent",
    "AgentRunningError",
    "AsyncAgent",
    "DatedReading",
    "RegistrationError",
    "Trial",
    "WriteRejectedError",
    "register_loop",
]

# Imported on first use, so that the command line and the server do not load the agent.
_MODULE_BY_NAME = {
    "Actuation": "actuation",
    "ActuatorFence": "fence",
    "Agent": "sync_agent",
    "AgentRunningError": "marker",
    "AsyncAgent": "async_agent",
    "DatedReading": "reading",
    "Trial": "trial",
    "WriteRejectedError": "actuation",
    "RegistrationError": "registration",
    "register_loop": "registration",
}


def __getattr__(name: str) -> object:
    if name not in _MODULE_BY_NAME:
        raise AttributeError(f"module {__name__!r} has no attribute {name!r}")
    return getattr(importlib.import_module(f"vantra.agent.{_MODULE_BY_NAME[name]}"), name)
