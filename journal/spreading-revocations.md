# Spreading the revocations of tokens

**Problem.** Each process went by its own `secrets/tokens`, and a revocation was only a line that had gone. So a machine whose copy was forgotten accepted a leaked token for good ([K65](bugs/k65-a-stale-file-kept-a-revoked-token.md)).

| option | why or why not |
| --- | --- |
| take a line that goes for a revocation, and spread that | an old file that is copied back would revoke every newer token, everywhere and for good |
| number the files, and spread the newest | two machines can each make the next file, and the winner brings back what the other revoked |
| log revocations in the control log | they would stop while that has no majority, and go with it when it is lost. They need no order, so consensus buys nothing |
| have `token --revoke` call every process | it misses those that are down, and the command needs no cluster today |
| **name revoked tokens in the file, and merge the sets between processes** | chosen, and the only one that was built |

The set only grows. Each second a process shows its digest to one seat of the control log, or to its relay in a large cluster, and they exchange their sets if the digests differ. The seats do the same among themselves. A process whose call fails turns to its peers and to the next seat. Each keeps the set in its data folder.

**Cost.** One call of under 40 bytes and an empty reply each second for each process, on a link that the look at the control log mostly has open already. A revoked token takes 73 bytes of the file for good. This was not measured at full size, and the path through relays has no test of its own.

**What it does not do.** A revocation takes a few seconds to reach the others, one for each hop. A process that starts with a stale file, and has never heard of the revocation, accepts the token until its first exchange. One that is cut off from all who know accepts it meanwhile. To refuse every token until then would stop ledgers whenever the control log is away at a start.
Revocations that an earlier release made, or that are made by deleting a line, are not named, and count only where the file is. A restore takes the names from the files that it consults, not from old data folders, so K67 stays.
