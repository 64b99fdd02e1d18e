# H307: one dead process and one slow clock got good records refused for good

**Fixed.** A model found it at 67d68aa7.

**How it showed.** A leader that heard one other clock, and whose own was ten minutes slow, answered 400 to good posts. The Python writer dropped them and stopped. `status` named no clock.

**Cause.** Of two clocks it goes by the earlier, since to lag costs only time. That is true of seals, and not of `max_ahead`.

**Fix.** A post gets 400 only if it is too far ahead of the later clock. Between the two it gets 503, until a third clock answers. While they differ by over `max_ahead`, a topic's messages wait likewise if one of them seems bad. `status` names the disagreement.

To save such posts was the other way. But a gap for a record with no time ends `max_ahead` after the node's clock, and would then have missed it.

**Cost.** None that there was not: the node could seal nothing of that time anyway.

**Test.** `DisputedClocksTest`. `AgreedClockTest` had pinned that the slower of two clocks does not complain, and now pins that it does.
