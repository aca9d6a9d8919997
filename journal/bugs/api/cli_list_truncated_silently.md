# `vantra audit` and `vantra holds` did not mark a truncated list

- **Found by:** an independent test of the clients.
- **Symptom:** `vantra audit` printed 50 of 61 records without a notice.
- **Cause:** Only the map's commands printed the page's footer.
- **Fix:** All three share `print_page_footer`.
- **Test:** `tests/api/test_commands.py`, `test_truncated_audit_log_is_marked`.
