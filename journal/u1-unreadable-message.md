# U1: an unreadable message silenced its sender for ever

**How it showed.** A message that its receiver could not decode once lost verdicts with no fault
([recovering-from-overload.md](recovering-from-overload.md)). That defect of the coder was mended, but any other would have done the same.

**Cause.** Later messages are coded against earlier ones, so the receiver rightly read no more of that stream. Only a restart of either monitor began a new
one, and nothing restarted them.

**Fix.** The receiver gives the stream up after 2 s, as it does with a peer that has long been silent. Both ends forget their session and ask again from their
last watermarks. If that recurs, the pause doubles up to 64 s. A hub's messages to its own shards have no stream, so there the monitor is replaced.
`obligo_malformed_messages_total` keeps the alert firing once the stream has healed.

This does not help with a message that is unreadable each time that it is written, and what a message said before the place of its fault has been acted on.

**Tests.** `TransportTest.aSpoiledStreamBeginsAgainByItselfAndLessOftenWhileThatRecurs`. The simulator's modes `groups` and `skewed` make messages
unreadable in a fifth of their runs.

**Cost.** None while messages can be read. No format changed.
