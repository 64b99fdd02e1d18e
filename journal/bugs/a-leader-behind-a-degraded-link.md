# A leader whose own link has degraded is not replaced

**Open.** The fix of [H302](h302-narrow-links-deposed-leaders.md) brought it, and a model found it while it attacked that fix. Nothing is lost or wrong.

**How it shows.** One process can send 1 Mbit/s, and its node needs 2.6. The other two have a quick link. It keeps the lead, and acknowledgements were 40 s behind after a minute. `status` names no cause.

**Cause.** The timers that deposed such a leader now wait while bytes move, and nothing has taken their place. Nor does the return of a lead to seat 0 look at its link.

**No fix has been built.** A plain limit on the wait brings H302 back: a command whose leader falls before its last piece is dropped, so a long one would never be saved where all links are narrow. A handover cannot work either, since no follower is level. The likeliest cure is for `LeaderStrain` to step down after 20 s behind, if the kernel says that the paths to both followers are full. It would then rest as a starved leader does, and be twice as patient the next time. That must be tried under overload, and with all links narrow.

The fix of H302 stays, since without it one large request stopped a node whose links were all healthy and had ten times the room that it needed.

**Test.** `DegradedLinkTest`, which is marked as expected to fail.
