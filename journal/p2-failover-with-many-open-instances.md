# P2: a failover with many open instances stalls other rules (open)

**How it shows.** Node `a` has a million open holds at node `s`. When either's process is killed, a quick rule between the same two gets no verdicts for over 15 s.

**Causes.** There are three.

1. An owner asks all that a restarted peer has forgotten in one step, and the answers for new epochs wait behind it.
2. Old obligations are sent as fast as the transport allows, so a settler that is slower than the owner has a whole window of them ahead of each new one.
3. On real processes the successor may share a process with the other node, and the million then no longer fit. With `a` killed, the quick rule stayed within 2 s
   for the first 9 s of the recovery, and then stood still while both monitors were idle. We infer that the recovered instances had filled their room, so that no epoch could start.

**What was tried.** An owner asked its old obligations again in slices, behind its new epochs. In virtual time that took the worst delay after a settler's failover from 12.2
to 7.8 s, and left that after an owner's at 11.8 s. On real processes the stall remained, so it was not kept. Keeping room for new epochs would end the third cause, but
old instances could then stay unjudged while ingest went on. The lead of the node should move to a process with room instead.

**Tests.** `FailoverTest` shows the first two causes, and is marked as a known bug.
