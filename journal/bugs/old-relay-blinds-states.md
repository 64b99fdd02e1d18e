# old-relay-blinds-states: a process that once passed a post on leaves a needless gap

**A stated cost of `"arrival"`, which [no design avoids](../writers-and-watermarks.md#what-no-design-can-know).** It now holds of any process. Found by a model that tested [the fix for a silent relay](arrival-paused-relay.md#other-processes), which caused it.

**How it showed.** One post went to a source by arrival through a process with no replica of its node, and all later ones went to the leader. That process was killed 15 s later. No post hung or failed, but the source left a gap, and 39 of 39 later verdicts on a state were `undecided`. Before that fix, all were `met`.

**Cause.** `RelayWatch` never forgets a relay. A gap makes each key of a state unknown until its next event, and a source with `"states": "off"` has no record with which to restate.

**Why the gap stays.** The leader could forget an idle relay, or pass over one that is dead. But a writer that seldom posts may still use it, and looks the same to the leader until it sends again.

We ran that case once each way, with a sale that must be paid within 5 s. A relay was killed after 15 idle seconds, just after the sale. The payment came 8 s later, as from a writer that had failed there.

| the leader | verdict |
| --- | --- |
| watches the relay | `undecided` |
| does not know the relay, as if it had forgotten it | `broken` |

A false verdict is the worse bug, so neither change was built.

**A way round.** Give the records times of their own, or name a record that restates in `states`.

**Test.** `RelayWatchTest.aRelayThatNoWriterUsesAnyMoreLeavesNoGap` is expected to fail.
