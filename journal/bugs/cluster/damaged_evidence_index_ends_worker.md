# One damaged byte of `items.sqlite` ended the worker again and again

**Found** by an independent test of the cluster on real processes. A column's type had changed, and a comparison raised
`TypeError`.

**Cause.** Rows were not validated, and only two of SQLite's error codes counted as corruption.

**Fix.** Rows are converted to their types inside the transaction. A wrong type, invalid text, a schema error or an
unknown write version replaces the file.

**Test.** `test_store_recovers_from_a_flipped_bit_anywhere`, over the header and every byte that is not zero.
