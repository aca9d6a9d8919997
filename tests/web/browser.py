"""Drives the system's Chromium."""

import shutil
from contextlib import asynccontextmanager

from playwright.async_api import async_playwright, expect

from tests.api.harness import TIMEOUT_SECONDS, create_credential
from vantra.api.credentials import Role

CHROMIUM_PATH = next(filter(None, map(shutil.which, ("chromium", "chromium-browser", "google-chrome"))), None)


@asynccontextmanager
async def open_browser_page(environment=None, **options):
    """Yield a page. Fail on exit if a script raised or violated the content security policy."""
    async with async_playwright() as playwright:
        browser = await playwright.chromium.launch(
            executable_path=CHROMIUM_PATH, args=["--disable-gpu"], env=environment
        )
        context = await browser.new_context(**{"viewport": {"width": 1440, "height": 900}} | options)
        page = await context.new_page()
        page.set_default_timeout(TIMEOUT_SECONDS * 1000)
        expect.set_options(timeout=TIMEOUT_SECONDS * 1000)
        script_errors, console_messages = [], []
        page.on("pageerror", lambda error: script_errors.append(error))
        page.on("console", lambda message: console_messages.append(message.text))
        yield page
        await browser.close()
        assert script_errors == []
        assert [text for text in console_messages if "Content Security Policy" in text] == []


async def open_route(page, server, route):
    await page.goto(f"{server.url}/#/{route}")


async def submit_dialog(page, label):
    await page.get_by_role("dialog").get_by_role("button", name=label).click()


async def confirm_action(page, label):
    await page.get_by_role("button", name=label).click()
    await submit_dialog(page, label)
    await expect(page.get_by_role("dialog", name=label)).to_have_count(0)


async def start_session(page, server, role=Role.OPERATOR):
    await page.goto(f"{server.url}/#token={create_credential(role)}")
    await expect(page.get_by_role("heading", name="Harmful couplings")).to_be_visible()
