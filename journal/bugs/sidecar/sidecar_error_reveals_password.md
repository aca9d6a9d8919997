# An error page could put the Base64 of the plant's password into the sidecar's log

**Found by** an independent test of the sidecar, with a plant whose error page repeats the `Authorization` header.

**Cause.** Redaction knew the plain password, but not the header that aiohttp derived from the URL.

**Fix.** The sidecar [builds that header itself](sidecar_password_encoding.md), and redacts it like the configured ones.

**Test.** `test_password_is_sent_as_utf8_and_never_reported` in `tests/agent/test_sidecar_requests.py`.
