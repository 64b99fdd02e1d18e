# Narrow links

A model wrote this for [H302](bugs/h302-narrow-links-deposed-leaders.md).

## The problem

Every timer of replication took a message for instant. A follower waits 1.2 s for an append, a call 3 s for its reply, Ratis 2.1 s for a majority, and a leader 3 s for a commit. An append is up to 1.25 MiB, which takes 10 s at 1 Mbit/s. All the replica sets of two processes share one TCP connection, so one set's long message holds up the others' heartbeats too, in either direction.

## Options

Only the last was built. The others were given up on paper, so they have no numbers.

| option | why not |
| --- | --- |
| Longer timeouts | Every failover pays, and there is always a slower link. |
| Smaller appends, sized by the time of the last reply | One entry is 256 KiB, so entries would have to be cut again. A slow disk or a starved process looks like a narrow link, and would get smaller appends just when large ones help. It is a second congestion control on top of TCP's. |
| Slices of all messages in turn, so that small ones overtake | The kernel and the bottleneck still queue most of a second at 1 Mbit/s, so the timers need the last option anyway. It would shorten the delay of the other sets, and is still open. |
| No timer runs while any bytes arrive | A busy link is never still. A leader that has hung beside a healthy set would never be replaced. |
| **A wait ends only after a pulse has gone there and back** | Chosen. |

## How it works

The connection keeps order, and a pulse is answered on the thread that reads it. So a pulse's answer proves that all which either end sent before has arrived. `LinkDelay.allow` waits for one, then gives the other side its time, and then waits for another. It gives a pulse up when no byte has come for 1.2 s. On a quick link this adds two round trips to a wait that was about to fail, and on a dead one nothing. On a full link it adds two queues' worth, however long the link stays full.

- A call gets half its patience as before, and the other half in this way.
- A follower gives its leader one election timeout in this way, from the moment that it first asks after it. An append counts from its arrival, and not from when it has been unpacked.
- A leader tells Ratis that a follower has answered while an append to it is open and bytes move. It does not count as stuck while entries are on their way and its own disk has them. Both end when that call does.

A sender cannot see how far its bytes have got. Its kernel's counters would say so on Linux, but a frozen process's kernel acknowledges megabytes. So a process that has been reading one frame for 200 ms pings its sender, and the only sign of life is that bytes arrive.

**A mistake on the way.** At first every late call sent a pulse of its own each 0.6 s, and a follower went on asking after its leader with calls that were late in their turn. The three reproductions passed. But at 227 kbit/s, where an append takes 50 s, that came to 127 messages a second. Their acknowledgements took the link's spare quarter, calls failed for being too many, and the follower fell further behind. Now those who wait for a seat share pulses, which get rarer as they take longer, and a follower has one question open at a time. After an absence of 200 s, on a link with 34% to spare, that follower was then level in 570 s, with one snapshot.

**A second one.** With every process limited to 1 Mbit/s, a large request still brought an election in at least two runs of three. The bottleneck's queue dropped packets, TCP's timeout had grown to 0.9 s, and no byte was delivered meanwhile. So a link's silence now begins only after four times its queueing delay, as the kernel has measured it, less 200 ms. That is nothing on a path with room, near or far, and at most the 4 s after which a connection is given up. Four runs of four then had no election. Only Linux gives these figures.

A connection used to refuse frames once 2 MiB waited. One set's window could fill that, and then other sets' heartbeats and replies were dropped. The port of copies now takes 16 MiB. Each set still has at most one window waiting.

No answer's safety rests on any of this. It only decides when to give up.

## A bound on the wait

With no bound, [a leader whose own link had degraded](bugs/a-leader-behind-a-degraded-link.md) was never replaced. Only the last option was built.

| option | why not |
| --- | --- |
| A plain limit | A command whose leader falls before its last piece is dropped. Where all links are narrow, a long one would never be saved. |
| A handover | No follower is level. |
| `LeaderStrain` steps down after 20 s behind, if both paths are full | This was the first guess. But the followers would learn of it only through the same queue, which is then about as long again. |
| The followers measure the link between them | Only this would spare every needless election. It needs a new call and bulk traffic, and is still open. |
| **The followers stop waiting, once** | Chosen. |

`LinkPatience` adds up the silences that only the link excuses, less the time between them. At 32 election timeouts the follower stands. So it deposes no leader that would have stayed before H302's fix. If the next leader is late too, the follower waits without a bound, until its sum has run down to nothing. A follower sends little, so nobody can tell whether seat 0's link has mended. It rests as a starved leader does, and is then tried again. A stand-in does not hand back while a long command is on its way.

**A wrong guess.** The first version took it that an election needs both followers to have lost patience. But Ratis backs a candidate after any silence of one timeout. The deposed leader, whose patience is fresh, could then have deposed its successor, and so on for ever. Reading the code showed this, and no run did. Now a follower that still bears with a narrow link refuses a pre-vote.

One run of each, with real processes on four busy cores:

| case | result |
| --- | --- |
| One process sends 1 Mbit/s and needs 2.6, for 220 s | Replaced within 30 s. It got the lead back after a minute, lost it within 30 s, and was still resting at the end. |
| All three are so limited, for 240 s | One election and one return to seat 0, then none in the last 170 s. |
| All three send 1 Mbit/s, and one request has 12 MiB | Saved after 87 s, with one election. |
| H302's three reproductions | As before: 11 s and 9 s with no election, and the follower caught up. |
| All six processes share one core, with more events than they can take, for 100 s | No election, though the node fell 50 s behind. |
