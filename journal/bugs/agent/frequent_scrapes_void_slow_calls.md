# With frequent samples and slow calls, every push was void

**Found by** the property test of the agent's options, once it drew a scraped read-back. With a sample every 2 s, a read of 3 s or a write of 6.5 s sufficed.

**Cause.** An edge waited for a sample if samples were younger than a third of a trial. That left out the write and the read which the next sample costs.

**Fix.** When a sample predates its write, twice the duration of those calls is added to its age. The edges are then checked afterwards, as with rare samples.

**Tests.** `test_push_counts_with_frequent_samples_and_slow_calls` in `tests/agent/test_scraped_readback.py`, and `tests/agent/test_option_combinations.py`.
