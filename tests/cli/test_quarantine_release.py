"""`vantra quarantine release` names the quarantine that it has seen."""

from types import SimpleNamespace

from vantra.cli.safety import release_quarantine


async def test_release_has_the_latest_token_of_its_loop():
    tokens = []

    async def list_quarantines(_):
        return [{"loop": "a", "token": 5}, {"loop": "a", "token": 7}, {"loop": "b", "token": 9}]

    async def post_release(_, body):
        tokens.append(body.get("token"))

    client = SimpleNamespace(get=list_quarantines, post=post_release)
    await release_quarantine(SimpleNamespace(client=client, print_result=lambda *_: None), "a", "checked")
    assert tokens == [7]
