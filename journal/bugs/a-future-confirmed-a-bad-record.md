# The Python writer confirmed a bad record

**Fixed.** A model found it at 67d68aa7.

**How it showed.** With `"bad": "gap"`, the future of a record that was not saved completed with no error.

**Cause.** The node answers 200 and counts the bad records, and the writer did not read that.

**Fix.** The writer posts with `bad=refuse`, and so finds the write at fault as it does at other sources. It sends that one again without the word, so that the source counts it and saves its good records. Its future fails.

To read the count would not do: it does not say which records were bad, and the answer to a repeat does not have it.

**Cost.** A word in the API, and a few refused posts for each bad record.

**Test.** `PythonWritersTest.aBadRecordsFutureFailsThoughItsSourceTakesThePost`.
