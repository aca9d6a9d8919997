# A restarted agent held trials beyond the cap while it waited for a sample of its restore

**Found by** the property test of the agent's options, once it drew a scraped read-back: in 2 of 3,000 cases, by up to 33 s.

**Cause.** The cap released trials only after a failed call.

**Fix.** It also releases them if no push is in force and only the confirmation is missing.

**Test.** `test_restarted_agent_awaits_no_sample_of_its_restore_beyond_the_cap` in `tests/agent/test_scraped_readback.py`.
