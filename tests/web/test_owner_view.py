"""The web map with a credential that is restricted to an owner."""

import pytest
from playwright.async_api import expect

from tests.api.harness import create_credential
from tests.api.sample_map import build_loop
from tests.web.browser import open_route
from vantra.api.client import ApiClient
from vantra.api.credentials import Role
from vantra.api.errors import ApiError


async def test_owner_sees_its_pairs_and_no_actions(server, page):
    credential = create_credential(Role.OPERATOR, "team", "facilities")
    async with ApiClient([server.url], credential) as team:
        with pytest.raises(ApiError, match="proposal"):
            await team.patch("/v1/fleet", {"loops": [build_loop("new", "feed-1")]})
    await page.goto(f"{server.url}/#token={credential}")
    main = page.locator("main")
    await expect(main).to_contain_text("pump")
    await expect(main).not_to_contain_text("chiller")
    await expect(page.locator("header")).to_contain_text("Loops of facilities")
    for route, expected in {
        "loop?id=pump": "Outgoing: loops that pump affects",
        "pair?sender=pump&receiver=rack": "setpoint",
        "loop?id=rack": "restricted to owner 'facilities'",
        "resource?id=chw-0": "Between loops of other owners: 6",
        "resources": "chw-0",
        "harms": "Harm",
        "limits": "limits",
        "undecided": "Undecided",
        "operations": "joins resource 'feed-1'",
    }.items():
        await open_route(page, server, route)
        await expect(main).to_contain_text(expected)
        await expect(main).not_to_contain_text("concerns the whole fleet")
    await expect(page.get_by_role("button")).to_have_text(["Sign out"])
