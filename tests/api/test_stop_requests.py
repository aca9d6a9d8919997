"""No reason prevents an emergency stop, and a repeated request makes no second one."""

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
