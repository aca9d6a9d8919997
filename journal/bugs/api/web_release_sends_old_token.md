# The web map's release sent the token of an earlier quarantine

**Found by** an independent test of the web map. A loop's quarantine was replaced between two polls. Its row showed the new token, and the button got 409.

**Cause.** `patchChildren` retains an element and its listener if its attributes are unchanged, and the button had none for the token.

**Fix.** It has one. The buttons for stops and sweeps already name what they act on.

**Test.** `test_release_names_the_token_of_the_displayed_quarantine` in `tests/web/test_operations.py`.
