# W17: over HTTP/1.0 a failed read looked complete

Found by the review of `79f4c43`.

**How it showed.** The log lost its leaders during a read. A client of HTTP/1.0, as many proxies are, had status 200, a quarter of the verdicts and no error.

**Cause.** A failed stream was marked only by its missing last chunk. HTTP/1.0 has no chunks, and its body ends when the connection closes.

**Fix.** From the start of such a stream until its last byte is written, the socket closes with a reset, and without the farewell of TLS. That also holds if the process is killed.

**Tests.** `HttpPortTest.anOldClientsStreamThatFailsEndsInAReset` and `overTlsTooOnlyAnOldClientsWholeStreamEndsCleanly`.

**Cost.** A reset may discard what the client has not read yet, such as a last line that says why. It gets the reason when it resumes.
