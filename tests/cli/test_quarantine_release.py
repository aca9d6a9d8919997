"""`vantra quarantine release` names the quarantine that it has seen."""

from types import SimpleNamespace

import pytest

from vantra.api.errors import ApiError
from vantra.cli.safety import release_quarantine


@pytest.mark.parametrize(("accepts_token", "expected"), [(True, [7]), (False, [7, None])])
async def test_release_has_the_latest_token_of_its_loop(accepts_token, expected):
    tokens = []

    async def list_quarantines(_):
        return [{"loop": "a", "token": 5}, {"loop": "a", "token": 7}, {"loop": "b", "token": 9}]

    async def post_release(_, body):
        tokens.append(body.get("token"))
        if "token" in body and not accepts_token:
            raise ApiError(400, "invalid_request", "invalid JSON body: Object contains unknown field `token`")

    client = SimpleNamespace(get=list_quarantines, post=post_release)
    await release_quarantine(SimpleNamespace(client=client, print_result=lambda *_: None), "a", "checked")
    assert tokens == expected
