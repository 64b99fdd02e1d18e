# The HTTP port: Netty, and what a client may hold

**Problem.** An outside review found that the port could be used to stop a process, and we reproduced each case on a real cluster.

| what a client did | with the JDK's server | now |
| --- | --- | --- |
| a ledger of another node sent 16 binary bodies of 16 MB to a log process with a heap of 3 GB | it died. Two bytes of a body become 52 of heap, and bodies were decoded before their node was looked at | 307 for all, and it grew by 1 MiB |
| 2,100 half-sent requests, with no token | no new client got in until they timed out, and the process had grown to 350 MiB | every new client got in, at 195 MiB |
| 1,100 silent connections to a port between processes | a real peer could not connect | it can |
| subscribers that never read, with a heap of 256 MiB (found while measuring) | it died at 90 to 100 of the 128 that it allowed | 37 are let in, and 83 MiB are alive |
| `%zz` in a URL | a 400 in HTML | a problem in JSON |

The JDK's server gives a thread to a connection before it has read the headers, and has no way to close one connection for the sake of another.
So no setting could mend the second row. [process-footprint.md](process-footprint.md) chose it for its size, which turned out to be no advantage once
Netty is loaded for the links anyway.

## The design

One event loop owns the connections and checks tokens. Handlers still block, each on a thread of a pool, so none had to be rewritten, and
back-pressure is still a `write` that does not return. All requests without a known token share one thread. HTTP/2 can put the same
handler behind each of its streams.

**Connections are never refused.** A full set closes the oldest connection of whichever address, or token, has the most. Closing the oldest of
all would be simpler, but one machine opened 3,000 connections a second here, which turns 512 over before a distant client has finished its handshake.

**Memory is counted as it is decoded.** We considered reserving the worst case for a body's size, which needs no change to the readers. But
the worst case is 64 times the body, so an ordinary 4 MB would have been refused. The readers now report each event, and are stopped midway.

**No token may hold more than it leaves free.** Equal fixed shares waste nearly everything, since a process has hundreds of tokens and one to three that
are busy. With this rule one token gets half, a second greedy one a quarter, and so on. By that rule alone, eight or so hostile tokens together left too little for a request.
So a token that wants no more than an equal share, among those that hold any, evicts requests of the one that holds the most, as connections do. A reserve for each token would have
needed no evictions, but 400 tokens would take all the memory for one request each. An evicted request keeps its memory until its thread notices, so evictions pause while those hold a quarter.

**The node comes from the first 4 KiB.** A JSON body that names its node only after its events must be read, within its token's share, but is only
skimmed. A ledger's token names its node, so its larger bodies are redirected before any byte is read.

## What it costs

The two builds ran side by side on a busy machine with 32 cores, so only differences between the columns mean much.

| | JDK | Netty |
| --- | --- | --- |
| threads of an idle node with three replicas | 60 | 58 |
| its resident memory, a minute after a restart | 194, 201 MiB | 198, 207 MiB |
| from a restart until its port answers, median of 10 | 1.98 s, and 4.1 s of CPU | 1.90 s, and 4.2 s of CPU |
| `bench --nodes 4 --rate 20000 --rules 100`: acknowledgements, p50 in three runs | 12, 29, 12 ms | 12, 33, 12 ms |
| the same, p99 | 25, 69, 23 ms | 23, 73, 19 ms |
| the same, the median process | 233, 244, 234 MiB | 236, 241, 238 MiB |
| a trivial request on an open connection, p50 in two runs | 166, 263 µs | 246, 325 µs |
| a million verdicts as JSON, 96 MB | 0.34 s | 0.22 to 0.26 s |

So it costs about 4 MiB, and one more hand-over between threads for each answer.

With a heap of 256 MiB, 16 clients of one ledger sent nine kinds of hostile body to its leader: millions of tiny events, empty batches, members
before `type`, a string of 16 MB, and thousands of long names. Then a stranger opened 20,000 connections of each of four kinds. No process
died. Another token was served throughout, but for 429s from the flooded node's own journal, and waited 1.4 s at worst.

## What went wrong on the way

- **epoll.** The port first used the links' transport. In Netty 4.2.21 it takes a socket out of epoll when the client ends its side, and
  then fails to put it back, so a long answer to `printf ... | nc` was cut short. The port uses NIO.
- **One chunk at a time.** Waiting for each 32 KiB before sending the next made a stream half as fast as before (0.8 s). Three of 64 KiB are now in flight.
- **A large answer overdrew the quota**, since it exists by the time that it is counted. A test showed that one unread answer then shut out every
  other token. It now takes what is left of its own token's share.
- **We trusted the old limit on subscribers**, one for each 2 MiB of heap, and only shared it between tokens. But a subscriber that is behind really holds
  2 MiB, so four tokens still filled the heap. They are now counted in bytes, out of a quarter of it, and their queues are half as long.
- Limits in bytes do not bound everything. Netty decodes a header of 4 bytes into over 100, so headers are counted too. Jackson keeps up to 6,000
  field names between requests, so a batch's names may have 1,024 bytes and not 50,000.

## Private files

Ratis makes its own files and takes no mode for them. Closing the data folder alone would hide them, but a copy of it would be open again,
and a `umask` in the launcher misses a process that is started any other way. So the process calls `umask` itself, and closes its folder too.
That is its only use of Java's foreign functions, whose first call took 80 to 120 ms in a JVM that did nothing else. The start-up times above include it.
