# A Python client's post overtook another

Found by a model that tested the clients after a4497286.

**How it showed.** While one thread's payment waited at a paused process, another thread's empty post told the source that the writer had passed its time. A paid sale was `broken`. Apart from that, `Decimal("1E+2")` was refused.

**Cause.** Posts of one writer had no order. A decimal was written with its exponent.

**Fix.** A post waits for those of its writer that have been under way for over half a second. To send one at a time would have capped a service with many threads at one post for each round trip. Decimals are written in full.

**Tests.** `PythonClientTest.noPostOvertakesOneOfItsWriterThatIsHeldUp`.

## The last half second (K11)

Posts with records could still overtake each other by half a second, so a shorter lateness made events late. An empty post and a last one wait for all before them, since they are promises, and waiting costs them nothing.

**Fix.** A post says in `Obligo-Overtakes-Ms` by how much it is younger than its writer's oldest that has no answer. The source takes a named or steady writer to have come so much less far than the post's records. A header was chosen since an earlier release ignores it, where it would refuse a new part of the query.

**Tests.** `LiveSourceTest.aPostThatSaysItOvertakesAnotherSealsNoEpochOfThatOne`, and `PythonClientTest.oneWithRecordsMakesNoEventOfAnEarlierOneLate`, which goes through a relay to a real source. That replaces the marked test, which demanded that posts keep their order. They need not.

**Cost.** While a writer's posts overlap, its seals come later by about one round trip, and at most by half a second. That was not measured. A writer that `"any"` does not know yet is still covered only by the lateness.

Only the last of these ways was built:

| way | why or why not |
| --- | --- |
| one post at a time | Each call waits a round trip for every other thread. By arrival, and at a writer that `"any"` does not know yet, that delay itself makes verdicts false, with no fault. |
| join the waiting posts into one | The answer counts what was late or repeated for the whole post, so a call could not return its own counts. One bad record would refuse the others. |
| a shorter wait | It only moves the threshold, and brings the first row's cost to distant clusters. |
| say in each post how old the oldest one under way is | Chosen. It adds to the API. |
