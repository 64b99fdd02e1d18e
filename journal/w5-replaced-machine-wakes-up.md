# W5: a replaced machine woke up, and acknowledged events were lost

**How it showed.** A machine hung, was replaced, and woke. After some pauses a node's position went from 30 back to 10, and other events for epoch 10 got 200.

**Cause.** A link admitted any certificate with the right name. The old and the new process both held the seat, each with one of the other two members: two majorities.

**Fix.** A process has a generation, which `replace` raises in the deployment file and puts in the new certificate. A link hears only the generation that its own file names,
and checks that for every frame. It refuses a later one too. So a successor passes the gate only once both other members have a file that keeps its predecessor out, also after their restart.
A process that hears of its successor, from a peer or from its file, exits, and leaves a mark in its data folder that keeps it from starting again.

Two ways round that were found afterwards, and closed:
- A peer that was restarted from an older file heard the old machine again. Every process now marks the generations that are over, and does not start from a file that names one.
- A local journal has no other replica to refuse it. After a start, or a pause of over 5 s, its process now answers no ledger until a majority of its partition's seats has answered it.
  The successor passes the same barrier, so once it has acknowledged anything, its predecessor cannot.

**Tests.** `ReplacedMachineTest`, `ReplacedLocalJournalTest`, `WakeBarrierTest`, and the two tests of replaced processes in `LinksTest`.

**Cost.** The link format is now 4, for the frame that tells a process it is replaced. A successor waits until the other members have the new file, where it used to dial them and go on.
With `journal: local`, a node that starts or wakes while it cannot reach a majority of the log gives its ledger 503 until it can, and each node keeps three idle connections to the log's `copy` ports.

**What is left.** With `journal: local`, a machine that was replaced while it was running but cut off goes on acknowledging until it reaches any other process.
`ReplacedLocalJournalTest.oneThatWasOnlyCutOff...` shows it. It cannot tell a replacement from any other cut. A lease would stop all ingest whenever the log is out of reach,
and would still lose what was acknowledged before it ran out, since that is on the disk which the operator gave up. As after any lost local disk, the successor's 409 tells the ledger what to send again.
