# P1: one lost link stalls a node's verdicts, and no alert fires

Found by the review of `79f4c43`.

**How it showed.** A node's leader and its partition's leader lost each other, and both reached everybody else. The node's verdicts stopped until the link was back. None was lost. Only "waiting on it" in `status` showed anything.

**Cause.** Both keep their lead, since each has its majority, and packets had no other way. How far a node is behind counted the epochs that it had started, and not those that were logged.

**Fix.** Packets [go round](../mechanisms/default-core.md#lost-links) through another replica of the partition, which must reach its leader or that would not lead. Moving the node's lead would have cost a failover,
and could not help a local journal. The same serves a link between two nodes or two hubs. And once a node's record has waited over 2 s for the log's acknowledgement, `behind_epochs` counts from the last that it has, so the alert fires if no way is left.

**Tests.** `LostLinkTest`, `DetourTest`, `RelayTest` and `CensusTest`.

**Cost.** Verdicts still wait some 3 s for the detour, and a few seconds more for each relay that is out of reach too. A monitor whose peer is really gone sends one more small packet with its probes, which the relay passes on to three replicas.
The monitors' packets have a new kind, and `GET /v1/process` has `logged_through` and `unlogged_ms`.
A relay is believed about who sent a packet, so a replica of the log can now speak to its hub for any node.

## A false alert in a fast replay

**How it showed.** It was found by reading. At 50 times the usual pace, `DetourTest.inAFastReplayManyEpochsAreOnTheirWayButNoneForLong` has over 50 epochs on their way to a healthy log, which was enough for `ObligoNodeStalled`.

**Cause.** The fix above at first counted the log's lateness in epochs, as if each took its usual time.

**Fix.** A monitor says how long its oldest record has waited, and the log is late only if that is over 2 s.

**Test.** That one, and `CensusTest.howeverManyThoseAreInAFastReplay`.
