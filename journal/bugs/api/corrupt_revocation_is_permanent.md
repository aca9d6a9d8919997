# A corrupt revocation refused its loop for good

**Found by** an independent test of damaged records on real processes. Issuing or revoking that loop's credentials gave 500, also with
`--all-loops` and after a restore.

**Cause.** Only the mirror had a fallback for the record.

**Fix.** Both commands replace it by one that revokes every credential issued so far, which is what the fallback assumed.

**Test.** `test_new_credential_replaces_those_of_a_corrupt_revocation` in `tests/api/test_revocation.py`.
