# H16: accepted rules and settings that a message could not carry

Found by the review of `79f4c43`.

**How it showed.** A monitor threw at every start, when it wrote a message: for a state in a window over 4 × 10^12 epochs ahead, for over 4,095 event types
in one join, and for `lag_epochs` above 131,072.

**Cause.** The coder had bounds of its own, tighter than those of rules and settings, and nothing compared them. Reading every bound of the coder found two more.
An owner that asked a lagging node to say when it reached such a far window threw too. And multiples of a very large `lag_epochs` overflowed. The limit of 4,095 was also that of
`Matches`, which would have confused event types in silence had only the coder's been raised.

**Fix.** Nothing is refused. Epochs in messages may be anything below `FOREVER`. A template may have as many selectors as its plan has indexes, and `Matches` gives the
slot as many bits as the template needs. A span may be any `int`, a block of `on epoch` is at most 2^20 epochs, and multiples of `lag_epochs` are `long`.

The bounds that remain are beyond what a heap holds: 2^26 obligations or 2^28 fed keys in one message, and 2^31 for a group's nodes times a template's selectors.

**Tests.** `CoderLimitsTest` has each case. That of the far state passes since the fix of W1 alone, after which a settler reports no epoch that it has not reached.
`MessagesFuzzTest` damages the packets of an exchange that has every kind of message, and requires that each is read or refused.

**Cost.** None. No message that could be written before has changed.
