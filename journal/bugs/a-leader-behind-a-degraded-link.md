# A leader whose own link has degraded was not replaced

**Fixed.** The fix of [H302](h302-narrow-links-deposed-leaders.md) brought it, and a model found it while it attacked that fix. Nothing was lost or wrong.

**How it showed.** One process could send 1 Mbit/s, and its node needed 2.6. The other two had a quick link. It kept the lead, and acknowledgements were 40 s behind after a minute.

**Cause.** The timers that deposed such a leader waited while bytes moved, and nothing had taken their place. Nor did the return of a lead to seat 0 look at its link.

**Fix.** The followers' patience with a narrow link ends after 20 s, and seat 0 then rests: see [the design](../narrow-links.md#a-bound-on-the-wait). Another led within 30 s of the fault, and verdicts were then 0.3 s behind. The same held at 100 kbit/s.

**Cost.** The failover takes over 20 s, where 67d68aa7 took under 10. While the link stays bad, each return of the lead costs that again, after 1, 2, 4, 8 and then every 16 minutes. Where all links are narrow, a transfer of over 20 s costs one needless election, and is sent again. `status` still names no cause. No format or message has changed.

**Tests.** `DegradedLinkTest` and `LinkPatienceTest`. While the first was expected to fail, it gave up after 8 s. It passed so, but would not always on a loaded machine, so it now waits for the election, and the second holds the time.
