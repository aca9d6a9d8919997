# Harms, Limits and Undecided went stale without a notice

**Found by** an independent test of the web map. Harms showed one harmless row while the CLI had ten, and ages stood still.

**Cause.** These pages reloaded only when a sweep started or ended. Harms arrive later, with the senders' trials.

**Fix.** They repeat their queries every 10 s until a response differs, and then offer a refresh. The status alone cannot tell,
because trials and suspects change no count in it. Ages follow the status. An open tab costs one or two reads every 10 s.

**Tests.** `test_page_announces_new_rows_without_a_sweep_boundary` and `test_ages_advance` in `tests/web/test_stale_pages.py`.
