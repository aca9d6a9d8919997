# `fleet apply` refused the output of `fleet show`

**Found** by an independent test of the clients: a fleet of 34 MB was shown as 73 MB, past the limit of 64 MiB.

**Cause.** Indentation counts toward the limit, also in the output of `vantra plan --output`. And `fleet apply` sent a YAML file
as JSON, with its anchors expanded.

**Fix.** Output that would be too large is written in its shortest form. `fleet apply` sends the file itself if its JSON is too large.
A plan or an expanded fleet can exceed the limit even so, and the command then says so. Any higher limit would have the same boundary.

**Test.** `tests/api/test_large_documents.py`.
