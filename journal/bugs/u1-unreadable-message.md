# U1: an unreadable message silenced its sender for ever

Found by the review of `79f4c43`.

**How it showed.** A message that its receiver could not decode once lost verdicts with no fault
([recovering-from-overload.md](../recovering-from-overload.md)). That defect of the coder was mended, but any other would have done the same.

**Cause.** Later messages are coded against earlier ones, so the receiver rightly read no more of that stream. Only a restart of either monitor began a new
one, and nothing restarted them.

**Fix.** The receiver gives the stream up after 2 s, as it does with a peer that has long been silent. Both ends forget their session and ask again from their
last watermarks. If that recurs, the pause doubles up to 64 s. A hub's messages to its own shards have no stream, so there the monitor is replaced.
`obligo_malformed_messages_total` keeps the alert firing once the stream has healed.

**A message that is read in part.** The simulator spoils a message's first byte, so none of it was ever read. A trial in which the reader failed at a random field gave
wrong verdicts in 10 of 100 runs of the mode `groups`. There were two causes, both older than the fix.

- The reader counted the message as taken, and went on answering. Its next watermark vouched for obligations that it had never admitted. Such a session now says nothing until it restarts.
- An asker forgot an obligation as soon as it had decoded its last answer. If a later answer could not be read, the first was neither applied nor asked again. It is now forgotten when the answer is applied.

With both mended, 1,000 such runs held, so nothing is counted twice either. Two limits remain. A message that is unreadable each time that it is written keeps its verdicts waiting.
And a defect that makes a message decode to something else is noticed only where that is impossible, and what was decoded before has been believed.

**Can a message be unreadable each time?** Only through a defect, and none was found. One piece of code describes each field for both ends, so a value that is out of range stops its writer, and is never sent.
The few checks that only a reader makes are of the kind of a template or an answer, and of numbers that start afresh with the session. Since a stream now heals, the simulator would not notice a message that failed them,
so we had every one printed. With no fault that spoils messages there was none in 1,600 runs of `faulty`, `rendezvous` and `changing`, of which 1,100 had extreme inputs.

**Tests.** `TransportTest.aSpoiledStreamBeginsAgainByItselfAndLessOftenWhileThatRecurs`. The simulator's modes `groups` and `skewed` make messages
unreadable in a fifth of their runs. `MultiplexerTest` has the two cases of a message that is read in part.

**Cost.** None while messages can be read. During the pause, a session that has read part of a message is silent in both directions. No format changed.
