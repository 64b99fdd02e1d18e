# P311: four kinds of ordinary export were refused

Found by a model that tested `67d68aa7`.

**How it showed.** `backtest` stopped at the second byte order mark of joined JSON logs, at a time that ended in ` UTC`, at `7E+2` in a table, and at a `null` line.

**Cause.** Each reader took only the plainest form. Tables had their own code for later marks.

**Fix.** One stream takes the mark from every line, for tables, logs and posts. `UTC` and `GMT` are read, but no other name of a zone, since those are ambiguous. `null` is passed over, as a Kafka message with no value is. Spreadsheets write exponents of two digits for numbers that they have rounded, so only those of one digit are read.

**Test.** `ByteOrderMarkTest`, `TraceTest.joinedLogsMayEachBeginWithAByteOrderMarkAndHaveNulls` and `nullsShortRowsAndOtherFormsOfATimeAreRead`.

**Cost.** One more pass over the bytes of each file and post. Its time was not measured.
