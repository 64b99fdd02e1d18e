# H308: Kafka's own default for `request.timeout.ms` stopped a source

**Found by.** A model that tried ordinary settings at 67d68aa7.

**How it showed.** With `request.timeout.ms=30000` no topic was read, and `status` blamed a setting that the user had not written.

**Cause.** The connector added `default.api.timeout.ms=8000`, and Kafka's admin client refuses that beside a longer timeout of a request.

**Fix.** The connector's questions to the brokers always have its own timeouts. The file's `request.timeout.ms` counts for fetches and for a sink's writes.

**Also considered.** To raise the other timeout with it would hide outages. A node dates an outage from its first report, and expects that within 10 s. A file that raised `default.api.timeout.ms` could do that before, and no longer can.

**Test.** `ClientsTest.aFileMayStateEitherTimeout`.

**Cost.** Brokers that take over 8 s for every question cannot be read.
