"""The credentials in a configured URL."""

import base64
from urllib.parse import unquote_to_bytes, urlsplit


def split_credentials(url: str) -> tuple[str, dict[str, str]]:
    """Return `url` without its credentials, and the header for them, if any.

    They are sent as the URL's bytes. aiohttp would use Latin-1, but servers expect UTF-8.
    """
    parts, headers = urlsplit(url), {}
    if parts.username is not None:
        credentials = unquote_to_bytes(f"{parts.username}:{parts.password or ''}")
        headers["Authorization"] = f"Basic {base64.b64encode(credentials).decode()}"
    return parts._replace(netloc=parts.netloc.rpartition("@")[2]).geturl(), headers
