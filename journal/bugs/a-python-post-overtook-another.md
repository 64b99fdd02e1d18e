# A Python client's post overtook another

Found by a model that tested the clients after a4497286.

**How it showed.** While one thread's payment waited at a paused process, another thread's empty post told the source that the writer had passed its time. A paid sale was `broken`. Apart from that, `Decimal("1E+2")` was refused.

**Cause.** Posts of one writer had no order. A decimal was written with its exponent.

**Fix.** A post waits for those of its writer that have been under way for over half a second. To send one at a time would have capped a service with many threads at one post for each round trip. Decimals are written in full.

**Tests.** `PythonClientTest.noPostOvertakesOneOfItsWriterThatIsHeldUp`.

**What is left.** Threads can still overtake each other by half a second, which the lateness must cover.
