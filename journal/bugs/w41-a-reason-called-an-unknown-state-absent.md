# W41: a reason called an unknown state absent

Found by a tester of the fix for W27, on real processes.

**How it showed.** A key was turned on, and its node had a gap two epochs later. A rule that read it after that was rightly `undecided`, with the reason `no primary`.

**Cause.** The reason looked only for epochs in which the state was on, and only for gaps inside the rule's window.

**Fix.** It now says `primary unknown at +0`.

**Test.** `ReasonsTest.aStateThatAnEarlierGapLeftUnknownIsNotAbsent`.

**Cost.** Such reasons are a few bytes longer.
