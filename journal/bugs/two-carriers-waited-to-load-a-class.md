# A process hung for good while it loaded classes

**How it showed.** In one launch of 424 processes at `596d8bdc`, one never began to listen. Its journal's two other replicas waited for it, as those of a new cluster do, so three drivers never started. It was the only one in some 4,500 starts that day.

**Cause.** Its threads were dumped seven minutes later. Many waited for the lock of one jar or of a class, the main thread among them. Both carriers of virtual threads were among the waiting, since a virtual thread cannot leave its carrier inside a class loader, and twenty virtual threads waited for a carrier.
We infer that the JVM had chosen one of those twenty as a lock's next owner. A quiet process is told that it has two cores, so it had two carriers. It happened in the rehearsal, where most classes are first loaded, but nothing confines it to that.

**Change.** Every process may now have 32 carriers, which start only when they are needed. So 32 virtual threads would have to wait in class loaders at once.

**Not shown.** We could not make it happen again, so no test has it, and it is only made unlikely. Its effect on processor time was not measured at full size.

**Way round.** Restart the process that `status` shows as down.
