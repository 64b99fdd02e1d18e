# W5: a replaced machine woke up, and acknowledged events were lost

**How it showed.** A machine hung, was replaced, and woke. After some pauses a node's position went from 30 back to 10, and other events for epoch 10 got 200.

**Cause.** A link admitted any certificate with the right name. The old and the new process both held the seat, each with one of the other two members: two majorities.

**Fix.** A process has a generation, which `replace` raises in the deployment file and puts in the new certificate. A link hears only the generation that its own file names,
and checks that for every frame. It refuses a later one too. So a successor passes the gate only once both other members have a file that keeps its predecessor out, also after their restart.
A process that hears of its successor, from a peer or from its file, exits, and leaves a mark in its data folder that keeps it from starting again.

**Tests.** `ReplacedMachineTest`, and the two tests of replaced processes in `LinksTest`.

**Cost.** The link format is now 4, for the frame that tells a process it is replaced. A successor waits until the other members have the new file, where it used to dial them and go on.

**What is left.** With `journal: local`, the old process acknowledges batches until it reaches any other. Only a lease could stop that, and a local journal is there to acknowledge without asking anybody.
