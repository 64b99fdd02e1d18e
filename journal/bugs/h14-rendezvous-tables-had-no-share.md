# H14: the tables of a rendezvous killed the log's leaders

Found by the review of `79f4c43`.

**How it showed.** Twelve rules that look back an hour at a group, each by another field, killed the hubs and then their successors.

**Cause.** Each rendezvous kept up to 2^21 fed events, however many there were and however small the heap. The fed keys of a state had no bound at all.

**Fix.** All of a hub's tables have one share of the heap, at the size of their arrays (`RendezvousRoom`). When it is full, the largest loses its oldest block, and obligations about those
epochs go to the members. A state's table is useless unless it is whole, so that rendezvous closes, and stays closed for ten minutes.

**Test.** `LogHeapTest.whatARendezvousIsFedStaysWithinItsShare`, for events and for a state. It takes the place of the bound that the earlier engine's `PoolTest` had.

**Cost.** A hub whose tables do not fit asks every member, which takes more messages. The members go on feeding it meanwhile. A hub with several routers divides the share equally among them.

Its reproduction once ran the new core out of heap. It was run again there before the release that followed 0.2.0, and passed.
