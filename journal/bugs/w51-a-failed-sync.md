# W51: a failed sync lost acknowledged events

## The problem

When `fdatasync` fails, Linux reports it once and marks the pages clean. The replica restarted, read the entry back from the page cache, synced again with success, and went on.
The disk had a hole, and the machine's next start cut the log there. With one injected error at each replica, 10 s apart, and the loss of the pages modelled, 10 of 35 acknowledged epochs were gone.
With a local journal it was 10 of 15. Now none is, in either.

## Options

| option | why or why not |
| --- | --- |
| exit the process | the page cache outlives it, so the next start does the same |
| cut the log back to the last good sync | a new process does not know where that was |
| write the intact part of the open file anew at every start | chosen. It needs no memory of the failure, and costs one write of up to 1 MiB |

## Every sync that was tried again

| of what | now |
| --- | --- |
| the log's open file | written anew |
| a closed file, at a start | Ratis syncs a file before it closes it, so only a restored copy can be dirty. After a failed sync it is written anew. A process that died between the two used to forget that, so an empty file beside it now marks a sync that has not succeeded. `SalvageTest.aClosedFileWhoseSyncFailedIsWrittenAgainEvenByAnotherProcess` shows it |
| a fetched chunk | one that read as intact was reused after its sync had failed. It is deleted now, and so is all of `incoming/` at a start. So a download no longer resumes across a restart |
| the mark of a replaced machine | that it existed counted as durable. Each process now writes it once |
| the snapshot's name | the log that it replaces was deleted before the folder was synced again. The order is now the reverse |
| a newly sealed chunk, the term, any file that is replaced whole | were right: each is written again from its start |

A folder can only be synced again. That relies on the file system to stay failed, or to try again, when it cannot write its own records.
In one run on real processes, `strace` failed the sync of a local journal's folder as its log began a new file. That batch got 503. The replica started again, and wrote the file anew under another name before it acknowledged anything. No file system that really drops a name was tried.

## Under load

The fault check's `disk` held every promise in one run at `79fe7b6d`, with seed 865729, 552,051 events and 519,090 instances. It empties, rolls back, tears and corrupts disks. No scenario of it fails a sync.

## A replica that never started again

One run of this bug's reproduction, on full cores, stalled for 439 s and kept no logs. That is twenty sends of 20 s each, so the journal had stopped at the second replica's error, which it would if the first had never come back.

Reading Ratis showed how. A leader whose write fails closes its log. Our replica then closes Ratis, which waits for its applying thread to reach the last commit. If that thread was starved, and reads the closed log only now, it spins for ever.
`JournalTest.andIfACommittedEntryWasThenYetToBeApplied` forces that order, and hung. `RatisUpdater` now tells the thread to read no more. That this was the stall is an inference.

## A process that ended

The stall came again in one of four runs at `3c4082ca`, on full cores: 453 s, and this time with logs. The first replica's *process* had ended, 20 ms after its failed sync, and the script starts none again.
Ratis had closed its log while its leader's thread was about to commit. That thread read the log, and died of an `IllegalStateException`, and any thread's death ends a process. The second replica then waited at its barrier for the first, as it must.
Nothing was lost, but one failed sync took down all the replicas of a process. The first stall may have had either cause.

| option | why or why not |
| --- | --- |
| leave it to whatever starts processes again | `up` does not, and the process's other replicas fail over for nothing |
| replace the member whenever a thread of Ratis dies | our own code runs on those threads too, and may have been in the middle of a change to its host |
| let such a thread die if its member has failed or its log is closed | chosen: `RatisThreads`. The member is about to be replaced anyway. An `Error` still ends the process |

`JournalTest.aThreadOfRatisThatFailsEndsTheProcessUnlessItsLogWasClosed` failed before. It starts such a thread itself, and does not force the race in Ratis's own.

Three runs on real processes then failed 106, 8 and 65 syncs at random, often at several replicas at once. Ratis's own thread died so at least eight times, and no process ended. The longest wait for a batch was 11.5 s.
The last two runs had all 27 and 138 verdicts. The first run's one read of verdicts gave none, on starved cores. Its script took any status but 200 for none, and did not keep it, so that is unexplained.
