# H50: one restart of a node killed the log's processes

Found by a tester of the fixes for small heaps, on real processes.

**How it showed.** A node with 37,500 open instances of 150 keys was restarted. Each looked back 250 epochs at a group. Hubs with 1,200 MiB ran out of heap, and with 256 MiB two at once.

**Cause.** A rendezvous made a candidate for each pair of an obligation and a fed event that fit it, and kept them until the members had replied: 3.6 million in one dump.
Credit counts obligations, and the share of the tables counts events. Nothing counted their product. The successor [shared no obligations](h52-a-successors-instances-did-not-share.md), but many owners that ask about one key do the same.

**Fix.** `CandidateRoom` gives the candidates a quarter of the share for routed obligations, and they are charged to it. A new obligation whose candidates do not fit is forwarded to the members that fit, as one that reads a state is.
One that is already waiting may have had fetched matches, which a member would send again. So if a new event finds no room, it goes back to its owner with `REPEAT`. For two reviews all that fit that member are then forwarded,
or the same obligations would be given back at every event. Half of the room is divided equally among the nodes, so one that never replies does not end the others' fetches.

**Tests.** In `HotKeyAtAHubTest`, `theCandidatesOfEventsThatCameFirstStayWithinTheShare` and `soDoThoseOfEventsThatComeLater` weigh a hub of 64 MiB. It grew by 21 to 26 MB, and now by 2 to 6. Their counts are exact.
The simulator's `rendezvous` modes have large heaps, so they were also run with the room cut to between 0 and 40 candidates. In 500 seeds over 100,000 obligations were given back, and every invariant held.

**Cost.** What does not fit takes a copy for each member that fits, and a round trip more if it was waiting. No format changed.
