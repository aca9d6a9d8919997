# `ApiClient` hung on a large change to a paused node

**Found** by an independent test of the clients and connectors. A fleet of 8 MB got no answer after 60 s, with a timeout
of 10 s.

**Cause.** aiohttp's read timeout starts after the body is written.

**Fix.** Each 64 KiB of the body restarts a timeout of `timeout_seconds`. Forwarded stops and plans use the same code.

**Test.** `test_upload_to_a_paused_node_has_an_unknown_outcome`.
