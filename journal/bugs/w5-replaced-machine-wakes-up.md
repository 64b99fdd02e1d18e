# W5: a replaced machine woke up, and acknowledged events were lost

Found by the review of `79f4c43`.

**How it showed.** A machine hung, was replaced, and woke. After some pauses a node's position went from 30 back to 10, and other events for epoch 10 got 200.

**Cause.** A link admitted any certificate with the right name. The old and the new process both held the seat, each with one of the other two members: two majorities.

**Fix.** A process has a generation, which `replace` raises in the deployment file and puts in the new certificate. A link hears only the generation that its own file names,
and checks that for every frame. It refuses a later one too. So a successor passes the gate only once both other members have a file that keeps its predecessor out, also after their restart.
A process that hears of its successor, from a peer or from its file, exits, and leaves a mark in its data folder that keeps it from starting again.

Two ways round that were found afterwards, and closed:
- A peer that was restarted from an older file heard the old machine again. Every process now marks the generations that are over, and does not start from a file that names one.
- A local journal has no other replica to refuse it. A machine that was replaced while it was running but cut off went on acknowledging for as long as the cut lasted, so its ledger never learnt
  that it must send again. Such a node now answers only under a lease of 30 s from a majority of its partition's seats (`IngestLease`), which it checks again after the batch is saved. A start or a pause ends the lease.
  A successor waits until two seats that were never replaced have heard it, or else all three, and then for 33 s. So the two never both answer, and the successor's first position accounts for all that was lost.

What the old machine acknowledged before that is on the disk which the operator gave up. That is the contract's lost local disk, and no protocol can bring it back: the ledger gets 409, and sends it again.

**Tests.** `ReplacedMachineTest`, `ReplacedLocalJournalTest`, `IngestLeaseTest`, and the two tests of replaced processes in `LinksTest`.

**Cost.** The link format is now 4, for the frame that tells a process it is replaced. A successor waits until the other members have the new file, where it used to dial them and go on.
With `journal: local`, a ledger gets 503 once its node has been without a majority of the log for 27 to 30 s, or at once if the node starts or wakes meanwhile. It used to be acknowledged throughout.
A replacement takes 33 s longer. At first it always needed all three seats, so that one dead seat kept the successor's ledger out for good. That is still so if one of the two that run has been replaced. Each node calls the `copy` ports of those seats every 3 s.
After a longer outage of the log, ledgers send their backlog while the nodes catch up. In the suite's `log-outage` with `--journal local --seed 5151`, on four full cores, verdicts came up to 7.6 s
after all was healthy, and up to 6.2 s with a lease too long to end (one run each). Both miss the check's 5 s, which is [P8](p8-five-epochs.md). No verdict was wrong or missing.

**A clock that stands still.** The lease assumed that clocks run at the same rate within a tenth, and that the time of day shows a suspension. With its clock stopped, the old process answered 200 after its successor had begun.
It now also asks the lease's seats anew before each answer to a ledger.
`ReplacedLocalJournalTest.norDoesItIfItsClockStandsStill` failed before.

That costs a node with a local journal up to three calls for each request, and a round trip to a majority of its partition, which may be in other sites. We did not measure it.
It also gets no grace: it answers 503 as soon as two of those seats are out of reach.
