"""Where an agent finds the coordinators, and how it authenticates."""

import ipaddress
import os
import ssl
from collections.abc import Sequence
from pathlib import Path
from urllib.parse import urlsplit

from vantra.documents.errors import redact_urls


def is_loopback_host(host: str) -> bool:
    try:
        return host == "localhost" or ipaddress.ip_address(host).is_loopback
    except ValueError:
        return False


def parse_endpoints(endpoints: str | Sequence[str]) -> list[str]:
    """Validate base URLs, given as a sequence or comma-separated. The default is `VANTRA_ENDPOINTS`."""
    endpoints = endpoints or os.environ.get("VANTRA_ENDPOINTS", "")
    if isinstance(endpoints, str):
        endpoints = [endpoint.strip() for endpoint in endpoints.split(",") if endpoint.strip()]
    if not endpoints:
        raise ValueError("endpoints is empty and VANTRA_ENDPOINTS is not set")
    if any("@" in endpoint for endpoint in endpoints):
        raise ValueError("endpoints must have the form https://HOST:PORT, without USER:PASSWORD@")
    for endpoint in endpoints:
        try:
            url = urlsplit(endpoint)
            is_valid = url.scheme in ("http", "https") and url.hostname and url.port != 0
        except ValueError:
            is_valid = False
        if not is_valid:
            raise ValueError(f"endpoints must have the form https://HOST:PORT, got {redact_urls(endpoint)!r}")
        if url.scheme == "http" and not is_loopback_host(url.hostname or ""):
            raise ValueError(f"endpoints must use https except on loopback, got {redact_urls(endpoint)!r}")
    return [endpoint.rstrip("/") for endpoint in endpoints]


def load_credential(credential: str | None) -> str:
    """Return `credential`, else `VANTRA_CREDENTIAL`, else the content of `VANTRA_CREDENTIAL_FILE`."""
    credential = credential or os.environ.get("VANTRA_CREDENTIAL")
    if not credential and (path := os.environ.get("VANTRA_CREDENTIAL_FILE")):
        credential = Path(path).read_text()
    if not credential:
        raise ValueError("credential is not set, nor is VANTRA_CREDENTIAL or VANTRA_CREDENTIAL_FILE")
    if len(credential.split()) != 1 or not credential.isascii():
        raise ValueError("credential must be one ASCII word, as printed by `vantra credentials issue`")
    return credential.strip()


def create_ssl_context(ca_file: str | os.PathLike[str] | None) -> ssl.SSLContext | None:
    """Return a context that trusts only `ca_file` (default `VANTRA_CA_FILE`), or None if neither is set."""
    ca_file = ca_file or os.environ.get("VANTRA_CA_FILE")
    try:
        return ssl.create_default_context(cafile=ca_file) if ca_file else None
    except OSError as error:
        raise ValueError(f"cannot load ca_file={str(ca_file)!r}: {error}") from error
