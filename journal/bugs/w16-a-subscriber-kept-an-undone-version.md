# W16: a subscriber kept a version of the rules that a restore had undone

Found by the review of `79f4c43`.

**How it showed.** The rules were changed, and a copy from before was put back. No verdict had been logged in between, so a follower's cursor stayed
good. It went on to report a `broken` for a rule that the cluster did not have.

**Cause.** Verdicts name rules by number, and a stream sends each version's names. `Subscriber` kept them across streams, and nothing ever took one back.
A process that served a followed read kept them likewise, if only the log was restored under it.

**Fix.** A stream tells of a version before any verdict of its epochs. So a verdict of those epochs that comes without it shows that the version is undone, and
so does another version of the same number. `Subscriber` then drops it and all later ones. A serving process ends the read, since a stream has no way
to take a version back, and the subscriber resumes from its cursor.

`./obligo alert` likewise kept the rules' labels by the version's number, and could route an alert by undone ones for ever. It now reads them again once they are a look old.

**Tests.** `RuleLabelsTest`, `SubscriberTest.forgetsAVersionThatARestoreHasUndone`, and in `SubscriptionTest` the two whose names begin with `aReadEnds`.

**Cost.** While one partition has told of a version and another has not, the other's blocks are read once more. No format changed.
