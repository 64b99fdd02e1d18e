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

**The proof, for any process and for a `lateness` too.** A writer may post at any process, and takes up to `retry` to send again. Let P fall silent at time t, and let no writer ever have used it. In the legal run nobody pays. In the other, a writer sends the payment to P just after t, and sends it again elsewhere at t + `retry`. P tells nobody, so until then every running process has the same disk, clocks and messages in both runs.
A seal of time t before t + `retry` is false in the second run, so a source with a `lateness` must wait in both. By arrival the payment then gets a time that is too late, and looks like a new event, so that time must be a gap in both. A writer's other posts meanwhile do not help, since its posts may overtake each other.
Only another contract escapes: writers that are exact, or that may post only to some processes.

**A way round.** Give the records times of their own, or name a record that restates in `states`.

**Test.** `RelayWatchTest.aRelayThatNoWriterUsesAnyMoreLeavesNoGap` is expected to fail.
