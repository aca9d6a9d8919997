"""Adds a tuner's loop to the fleet from the tuner's own code."""

import asyncio
import logging
import os
from collections.abc import Mapping, Sequence
from concurrent.futures import ThreadPoolExecutor
from typing import Any

import aiohttp
import msgspec

from vantra.agent.endpoints import create_ssl_context, load_credential, parse_endpoints
from vantra.protocol.fleets import Registration

logger = logging.getLogger(__name__)

# A node waits up to 5 s for a new loop to take effect.
_TIMEOUT = aiohttp.ClientTimeout(total=15.0, connect=3.0)


class RegistrationError(Exception):
    """The cluster has refused the loop, or no node is available."""


def register_loop(
    loop: Mapping[str, Any],
    resources: Sequence[Mapping[str, Any]] = (),
    *,
    endpoints: str | Sequence[str] = (),
    credential: str | None = None,
    ca_file: str | os.PathLike[str] | None = None,
) -> str:
    """Add `loop`, an entry of a fleet file, unless the fleet has it, and return a credential for its agent.

    `credential` is an operator credential with an owner. The defaults are as for `Agent`. It blocks until a
    node has answered. If the loop needs an approval, its agent connects once an operator has given it.
    """
    body = msgspec.json.encode({"loop": loop, "resources": resources})
    request = _send_request(body, parse_endpoints(endpoints), load_credential(credential), ca_file)
    with ThreadPoolExecutor(1) as executor:  # The calling thread may already run an event loop.
        registration = executor.submit(asyncio.run, request).result()
    if proposal := registration.proposal:
        reasons = "; ".join(proposal.reasons)
        logger.warning("The loop joins once an operator approves proposal %s: %s", proposal.id, reasons)
    if fields := ", ".join(registration.different_fields):
        logger.warning("The fleet keeps its entry, which differs in %s; see `vantra fleet update`", fields)
    return registration.credential


async def _send_request(
    body: bytes, endpoints: Sequence[str], credential: str, ca_file: str | os.PathLike[str] | None
) -> Registration:
    """A registration can be repeated, so any failure of a node leads to the next."""
    connector, failures = aiohttp.TCPConnector(ssl=create_ssl_context(ca_file) or True), []
    headers = {"Authorization": f"Bearer {credential}", "Content-Type": "application/json"}
    async with aiohttp.ClientSession(connector=connector, headers=headers, timeout=_TIMEOUT) as session:
        for url in endpoints:
            try:
                async with session.post(
                    f"{url}/v1/fleet/register", data=body, allow_redirects=False
                ) as reply:
                    if reply.status == 200:
                        return msgspec.json.decode(await reply.read(), type=Registration)
                    message = (await reply.json()).get("message", reply.reason)
                    if reply.status < 500 and reply.status != 429:
                        raise RegistrationError(message)
                    failures.append(f"{url}: {message}")
            except (aiohttp.ClientError, TimeoutError, msgspec.DecodeError) as error:
                failures.append(f"{url}: {str(error) or type(error).__name__}")
    raise RegistrationError("no node is available: " + "; ".join(failures))
