# H12: a failover killed the process that took over

Found by the review of `79f4c43`.

**How it showed.** Three nodes were full, and one was killed. The process that then led two of them died of a full heap, which left every journal without a majority.

**Cause.** Each monitor had the shares of the whole heap. A successor also opened all the instances of its checkpoint at once, whatever the room.

**Fix.** The monitors of a process have accounts with one `ProcessHeap`, and each has what the others leave. Instances give way to what cannot wait: the newest leave memory, for the journal or
as the bytes of the checkpoint (`StoredGroups`). A successor opens its own in slices, as far as there is room. States cannot give way, so each of three seats may have 10% of the heap for them.

**Tests.** `InstanceHeapTest.aProcessThatComesToLeadTwoFullNodesHoldsNoMoreThanOne`, and `HeapShareTest`.

**Cost.** With replicated journals a node has 10% of the heap for states, where it had 15 to 20, and a third of the small shares for older events. While one process leads two full nodes,
some of their instances are judged late, and they start no new ones of any rule. Obligations are never turned away, so three nodes that are full of those and of states can still be too much for one process.
