# A malformed header wrote the credential to the log

**Found** by an independent test of the clients and connectors. A credential file with CRLF was enough, in the node and
in the sidecar.

**Cause.** aiohttp logs its parser errors, which quote the line.

**Fix.** A filter keeps the client's address and the error's type, and drops its text.

**Test.** `tests/api/test_revocation.py` and `tests/agent/test_sidecar_logs.py`.
