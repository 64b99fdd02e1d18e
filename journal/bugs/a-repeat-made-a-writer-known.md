# One repeat made a writer of `"any"` known for good

A model that tested the clients gave it as a lead. A unit test showed it. It came with [the fix for new writers](a-new-writer-was-not-waited-for.md).

**How it showed.** A job posted, sent that post again, posted once more, and ended. After `max_lateness`, all of its node's epochs ended as gaps.

**Cause.** A newcomer that has repeated a post got the mark of a known writer that `skip` has given up, whose next post makes it known again.

**Fix.** The mark also counts the posts that a newcomer still lacks. It is waited for until then, as before. One that must repeat a second time is still known at once.

**Test.** `CoverageTest.aRepeatMakesNoWriterKnownBeforeItsSixthPost`.

**Cost.** Version 8 of the journal may hold that count where earlier ones have 0.
