"""Serves the web map's files. They hold no data, so they need no credential."""

from functools import partial
from pathlib import Path

from aiohttp import web

_WEB_DIRECTORY = Path(__file__).parent / "web"
_CONTENT_TYPES = {".html": "text/html", ".js": "text/javascript", ".css": "text/css", ".svg": "image/svg+xml"}


def add_static_routes(router: web.UrlDispatcher) -> None:
    """Add one fixed route per file, so that no request names a file system path."""
    for path in _WEB_DIRECTORY.rglob("*"):
        if path.suffix in _CONTENT_TYPES:
            name = path.relative_to(_WEB_DIRECTORY).as_posix()
            handler = partial(_serve_file, path.read_bytes(), _CONTENT_TYPES[path.suffix])
            router.add_get("/" if name == "index.html" else f"/static/{name}", handler)


async def _serve_file(content: bytes, content_type: str, request: web.Request) -> web.Response:
    headers = {"Cache-Control": "no-cache"}
    return web.Response(body=content, content_type=content_type, charset="utf-8", headers=headers)
