# `up` waited for a process id that had been reused

**How it showed.** At `14f708a`, all 27 processes of a cluster were killed, and `up` reported each. Told to stop two minutes later, it printed `stopping`, and had not ended after a minute.

**Cause, as seen from outside.** A thread dump showed `Processes.stop` waiting for the exit of process 3451. That had been a node, and by then was a worker of the kernel.
So `up` waits for the ids of processes that have already ended, and on a busy machine another may have taken one.

**Not fixed,** and no test shows it. No data is at risk: kill `up` once its processes have stopped.
