# X3: a stranger could fill the heap with tiny bodies

Found by the review of `79f4c43`.

**How it showed.** With no token, 500 connections each sent 16 pipelined requests with a body of one byte. They held 484 MiB.

**Cause.** `RequestBody` took 64 KiB for the first byte of a body, before any token had been checked.

**Fix.** Until a request's thread has reserved memory and asked for the body, its buffer is at most twice what has come.

**Test.** `RequestBodyTest`.

**Cost.** A small body that arrives in several reads may be copied a few more times.
