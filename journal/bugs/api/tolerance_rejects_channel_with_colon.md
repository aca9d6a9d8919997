# `--tolerance` refused a channel with a colon

- **Found by:** an independent test of the clients.
- **Symptom:** `b:rack:load:avg=5` gave "loop 'b:rack:load' is not in the fleet".
- **Cause:** The argument was split at its last colon.
- **Fix:** It is split at the first, unless the fleet has only the whole text as a channel.
- **Cost:** Such an argument reads the fleet.
- **Test:** `tests/api/test_commands.py`, `test_tolerance_names_a_channel_with_colons`.
