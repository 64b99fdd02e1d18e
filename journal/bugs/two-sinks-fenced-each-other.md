# Two sinks with one `transactional.id` fenced each other

**Found by.** A model that read the connector at e2d2d397.

**How it showed.** It was a lead, and was not run.

**Cause.** An id in the properties replaced each sink's own, and sinks often share that file.

**Fix.** An id that several sinks state gets `-TOPIC` added.

**Test.** `ClientsTest.noTwoSinksHaveOneTransactionalId`.

**Cost.** Such sinks need the right to use the longer ids.

**Also considered.** Always adding the topic would break a single sink whose rights name its id exactly.
