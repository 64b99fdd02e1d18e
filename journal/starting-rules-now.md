# Starting rules without their history

**The problem.** Journals keep only what the rules read. So a new rule against paying twice in 90 days started in 90 days, though a
second payment next week would already prove it broken.

| option | what became of it |
| --- | --- |
| give each such rule a floor, below which every path of the engine makes the facts a gap | not built. The live, catch-up, stored and global paths and `explain` would each need it, and it would throw away the epochs that journals happen to hold |
| **drop the waits, and let each journal say what it lacks** | built. A journal already reads as a gap before its first epoch, since a lost one must. The engine did not change |

So a verdict that needs the older time is `undecided` or right, depending on how far that journal was trimmed when it was asked. Only
one is ever logged.

**What had to change.** A later version worked out every rule's wait anew, and would have stopped a rule that had begun early. A rule
that has begun now never waits again for what it read then. For any other rule that wait was over anyway.

**The oracle** allows `undecided` only to an instance of a rule that some version started at once, whose window begins before what the
journals had to keep, and only if the trace with gaps there leaves it open. `met` and `broken` must be those of the whole trace, so
history that was taken for empty would show.

| mode | seeds | faults | changes | verdicts | wrong |
| --- | ---: | ---: | ---: | ---: | ---: |
| `starting_now` | 1,500 | 16,513 | 2,058 | 1,659,441 | 0 |
| `language_starting_now` | 500 | 5,564 | 604 | 296,679 | 0 |

Random rules look back only a few epochs, so few of those verdicts were `undecided` for want of trimmed history: 49 in all.

**A wrong guess.** The test on real processes first expected every first payment to be `undecided`. They were `met`: that cluster had no
past and had trimmed nothing, so all 90 days were known.

**Left as it was.** A rule that reads an added event or field from before a node kept it is still refused. Those epochs are sealed, so
only the floor of the first option could make them unknown.
