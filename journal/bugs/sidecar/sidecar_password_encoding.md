# The sidecar encoded a URL's password as Latin-1

**Found by** an independent test of the sidecar: a password with `ü` or `€` gave no reading (A17, A18).

**Cause.** The credentials were left to aiohttp. Only the alerts built their own header.

**Fix.** Both use `split_credentials`. The header's Base64 is also removed from error pages that repeat it, and aiohttp's
default timeout of 300 s no longer shortens a longer `timeout_seconds`.

**Test.** `test_password_is_sent_as_utf8_and_never_reported` in `tests/agent/test_sidecar_requests.py`.
