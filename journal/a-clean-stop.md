# A clean stop

**Problem.** A writer that stops in good order [should leave no gap](bugs/a-clean-restart-left-a-gap.md), a crash must leave one, and a service must start while Obligo is away.

**The node cannot know.** Let run 1 stop cleanly. In one history, run 2 starts an hour later. In the other, a run starts in between, cannot reach the node, does things, and crashes. The node gets the same requests in both. So a note of the clean stop that the node keeps is safe only if no service runs before its writer has reached the node. The note must be where each run can withdraw it, which is the writer's disk.

| option, weighed by reasoning | outcome |
| --- | --- |
| The last post says "clean", and the node remembers | False verdicts as above, or a start that blocks |
| `idle_since`, which the program keeps and passes back | Built first, and never released. It was safe only since the start blocked, and left the keeping to each program |
| A writer can rest, and the node stops waiting for it | Two fixed names could then take turns with no `apply`. But one that wakes while it is cut off has its time sealed as empty |
| A file in a default place | A program that only watches would vouch for what it missed, and so would one that moves to another machine and back |
| A file that the program names | Kept |

**The file** says "running" with a random id, or where the last run stopped, or "new". A start overwrites it and syncs before it takes a record. A stop counts only if the node stands exactly there, so a restore on either side is a gap. A run notes its stop only over its own id, so it cannot vouch for another that began beside it. A record that is refused after the stop withdraws the note, and [tells a run that has read it already](bugs/an-old-process-lost-a-record-after-the-next-start.md). Anything unreadable is a crash.

**Without a file the start still waits.** Otherwise a writer's first run could crash unseen, and the second would pass for the first. With `--no-past` or `"states": "off"`, that gives false verdicts.

**A new copy** states an `until` in 2010 first. The node waits for it from the `apply`, so it vouches only for open epochs.

**Cost.** One sync at each start and stop. A start waits up to 1 s for the node, or 5 s if a process hangs.

**What is left.** If the node is away at the start, the writer stamps records before it knows its last `until`. After a crash with the clock set back, those before that `until` are then refused, and their futures fail. The gap [lasts until they truly happened](bugs/a-restart-hid-a-leap-of-the-clock.md), by the node's clock.

## Java

`WallClockLedger.stop` leaves the open epoch open, and `resume` seals up to the present. `resume` takes a supplier of the ledger, so that the file is marked before an opening that may fail. `close` still leaves a gap, since a `try` calls it after an exception too. `needsRestate` is true after each start, since states may end with the process.

A ledger needs the cluster's declarations to build an event, so it cannot start while the cluster is away. To keep them in the file was not built: the ledger would also have to number its batches before it knows where the node stands. It could not check its clock against the nodes' either, and a ledger whose clock is ahead would seal the future. A second model came to the same end, by reading.

`LedgerTest.resumesWhileTheClusterIsAway` shows it, as **start-while-away**. Its first form asked that of a plain `open`, which another test demands to throw, so no fix could have passed it. `PythonClientTest` has **no-run-file**.
