# The Python writer confirmed a bad record

**Fixed.** A model found it at 67d68aa7.

**How it showed.** With `"bad": "gap"`, the future of a record that was not saved completed with no error.

**Cause.** The node answers 200 and counts the bad records, and the writer did not read that.

**Fix.** The writer posts with `bad=refuse`, and a refusal then names all the bad lines. It sends the post again without the word, so that the source counts them and saves the rest, and fails the futures of those lines.

At first it halved the post until the write at fault was alone. A model showed that 10,000 bad records then stalled the writer for minutes. That halving, which other sources still need, also recursed once for each bad write in a row, and now is a loop.

To read the count would not do: it does not say which records were bad, and the answer to a repeat does not have it.

A model also ran the new writer against 0.3.0, which refuses that word, and saw good records reported as refused. The writer's first post now has the word too, so it fails as it starts.

**Cost.** The cluster must be upgraded before the writer. A word in the API, and a second request for a post with bad records.

**Tests.** `PythonWritersTest.aBadRecordsFutureFailsThoughItsSourceTakesThePost` and `thousandsOfRefusedWritesInARowStopNoWriter`.
