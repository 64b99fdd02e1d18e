# X4: nested payload killed its process at the next scrape

Found by the review of `79f4c43`.

**How it showed.** A legal batch had 15 MB of payload, 250 objects deep. It was acknowledged, and the next look at `/metrics` filled a heap of 3 GiB.

**Cause.** To estimate what central forwarding would cost, a process encodes one request's payload as protobuf. `TraceBaseline` kept a buffer for each level of nesting, and each came to hold the whole payload.

**Fix.** A level's buffer is dropped once its parent has it. A running process also weighs no more than about a million characters of a request's payload, and takes the events up to there for typical. That bounds the time, and the table of members' names.

**Test.** `TraceBaselineTest`.

**Cost.** If a single event has more payload than that, the estimate of central forwarding is too low. Traces on disk are still weighed whole.
