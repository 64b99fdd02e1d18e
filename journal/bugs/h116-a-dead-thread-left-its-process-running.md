# H116: a dead thread left its process running

Found by a model that tested faults of the machine at e2d2d397.

**How it showed.** For six seconds a process could start no thread. A replica's own thread died of that, and the process gave 200 at `/healthz` from then on, with one replica fewer.

**Cause.** A process had no handler for uncaught failures. Its schedulers kept a task's failure in a future that nobody read, and never ran that task again.

**Fix.** `Main` ends the process with status 1 when any thread dies. `SerialThread` passes a scheduled task's failure to the same handler. The systemd unit no longer stops a machine's other processes when one is killed for lack of memory.

**Tests.** `ProcessEndTest`, `SerialThreadTest`.

**Cost.** A defect that once ended one thread now costs a restart of its process.
