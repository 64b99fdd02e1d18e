# H23: `up` waited for a process id that had been reused

Found on real processes.

**How it showed.** At `14f708a`, all 27 processes of a cluster were killed, and `up` reported each. Told to stop two minutes later, it printed `stopping`, and had not ended after a minute.
It was waiting for the exit of process 3451, which had been a node, and by then was a worker of the kernel.

**Cause.** `Processes.stop` called `onExit` on every child. For one that has ended already, Java then watches the bare id.

**Fix.** It waits only for children that are still alive.

**Test.** `ProcessesTest`, with a stand-in for the ended process, since a test cannot make the kernel reuse an id. For the same reason the first case was not run again.

**Cost.** None.
