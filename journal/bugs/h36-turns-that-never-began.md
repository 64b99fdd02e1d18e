# H36: turns that never began

Found by reading the fix of [P21](p21-a-backlog-that-was-draining-took-turns.md), and then shown in virtual time.

**How it showed.** A successor had no room for the instances with a day's deadline that it took over. They should have taken turns. In two cases they did not, so its node's other rules got no verdicts for that day.

**Causes.**

- The room counted as stuck if under a thirtieth of the open instances had ended, and that thirtieth was rounded down. With under 30 instances, as when each has a long text, it was 0.
- Turns waited for as long as any obligation was deferred. One stays so if its settler dies while it reads its journal.

**Fix.** The comparison no longer divides. A deferred obligation holds turns back for 30 s at most.

**Tests.** Both cases of `StuckRoomTest` failed before.

**Cost.** If a live settler reads for over 30 s while hardly any instance ends, turns now begin, so the old instances are later and the new epochs sooner. Beside a dead one, the other rules still wait those 30 s. No format changed.
