# A certificate renewal left an alert firing

**Found** by an independent test of the operator's tools on real processes. Alertmanager had the alert under two
`cluster_id` labels.

**Cause.** As in [the failed restore after renewals](ops_renewed_restore.md), `init --authority` drew a new id.

**Fix.** It keeps the authority's id.

**Test.** `test_key_that_the_store_never_saw_does_not_return` compares the ids.
