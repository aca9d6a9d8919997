"""No reason prevents an emergency stop, and a repeated request makes no second one."""

import asyncio
from contextlib import closing
from urllib.parse import urlsplit

import pytest

from tests.api.test_commands import run_command  # noqa: F401


@pytest.mark.parametrize(
    ("reason", "expected"),
    [
        (b'"' + b"x" * 2_000_000 + b'"', "x" * 1000),
        (b'"K\xfchlung"', "K\ufffdhlung"),
        (b'"leak \\ud83d"', "leak ?"),
        (b'"two\nlines"', "two\nlines"),
        (b"null", ""),
    ],
    ids=["long", "latin_1", "surrogate", "line_break", "null"],
)
async def test_stop_is_accepted_with_any_reason(server, http, reason, expected):
    assert (await http.post("/v1/stops", data=b'{"reason": ' + reason + b"}")).status == 200
    assert [status["stop"]["reason"] for status in await server.operator.get("/v1/stops")] == [expected]


async def test_repeated_command_makes_one_stop(server, run_command):  # noqa: F811
    for reason in (b"K\xfchlung" * 500, "second attempt"):
        await run_command("stop", "--id", "leak-7", "--reason", reason, "--wait", "0", expected_code=4)
    (status,) = await server.operator.get("/v1/stops")
    assert (status["stop"]["id"], status["stop"]["reason"][:7]) == ("leak-7", "K?hlung")


async def test_stop_is_repeated_if_the_only_node_closes_its_connection(server, run_command):  # noqa: F811
    connection_count = 0

    async def copy_stream(reader, writer):
        with closing(writer):
            while data := await reader.read(2**16):
                writer.write(data)

    async def forward_later_connections(reader, writer):
        nonlocal connection_count
        connection_count += 1
        if connection_count <= 2:
            writer.transport.abort()
            return
        url = urlsplit(server.url)
        server_reader, server_writer = await asyncio.open_connection(url.hostname, url.port)
        await asyncio.gather(copy_stream(reader, server_writer), copy_stream(server_reader, writer))

    async with await asyncio.start_server(forward_later_connections, "127.0.0.1", 0) as proxy:
        endpoint = f"http://127.0.0.1:{proxy.sockets[0].getsockname()[1]}"
        await run_command("stop", "--id", "leak", "--wait", "5", expected_code=4, VANTRA_ENDPOINTS=endpoint)
    assert [x["stop"]["id"] for x in await server.operator.get("/v1/stops")] == ["leak"]
