# A Python client's post overtook another

Found by a model that tested the clients after a4497286.

**How it showed.** While one thread's payment waited at a paused process, another thread's empty post told the source that the writer had passed its time. A paid sale was `broken`. Apart from that, `Decimal("1E+2")` was refused.

**Cause.** Posts of one writer had no order. A decimal was written with its exponent.

**Fix.** A post waits for those of its writer that have been under way for over half a second. To send one at a time would have capped a service with many threads at one post for each round trip. Decimals are written in full.

**Tests.** `PythonClientTest.noPostOvertakesOneOfItsWriterThatIsHeldUp`.

**What is left (K11).** Posts with records can still overtake each other by half a second, which the lateness must cover. `PythonClientTest.norDoesOneWithRecords` shows it. An empty post and a last one now wait for all before them, since they are promises, and waiting costs them nothing.

For the others these ways were weighed, and none was built:

| way | why not |
| --- | --- |
| one post at a time | Each call waits a round trip for every other thread. By arrival, and at a writer that `"any"` does not know yet, that delay itself makes verdicts false, with no fault. |
| join the waiting posts into one | The answer counts what was late or repeated for the whole post, so a call could not return its own counts. One bad record would refuse the others. |
| a shorter wait | It only moves the threshold, and brings the first row's cost to distant clusters. |
| say in each post how old the oldest one under way is | This would work, and is left to try. It adds to the API. |
