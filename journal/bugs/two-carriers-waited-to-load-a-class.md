# A process hung for good while it loaded classes

**Fixed.** A model found it in one launch of 424 processes at `596d8bdc`: one never began to listen. Its journal's two other replicas waited for it, as those of a new cluster do, so three drivers never started. It was the only one in some 4,500 starts that day.

**Cause.** Its threads were dumped seven minutes later. Many waited for the lock of one jar or of a class, the main thread among them. Both carriers of virtual threads were among the waiting, and twenty virtual threads waited for a carrier.
These steps make such a hang:

1. A virtual thread waits for a lock, and leaves its carrier.
2. A platform thread that is setting up a class waits for the same lock.
3. Other virtual threads want that class. They cannot leave their carriers meanwhile, and so take all.
4. The lock is freed, and the JVM wakes only the first thread, which has no carrier.

| option | outcome |
| --- | --- |
| 32 carriers, which 0.3.0 had | Those steps still hang with 100 threads |
| thousands of carriers | not tried: the scheduler's threads search a table of that size |
| platform threads in our own code | not built: an interrupt would no longer end a wait for a socket, by which calls to other processes are given up |
| **`-XX:-VMContinuations`** | chosen. Each virtual thread then has a thread of the system, and there are no carriers |

**Test.** `ClassLoadingHangTest`.

**Cost.** A process starts a thread of the system for each dial, relayed post and subscribed partition, and for each process that `status` asks. That was not measured. Ledgers' requests and the monitors never used virtual threads. The option is marked experimental, so a later Java may drop it.
