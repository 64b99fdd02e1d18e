# An independent review of the code

## The problem

Some 51,000 lines had been written by several models at once. One that had no part in them
followed one hold from ingest to its verdict, read most of storage, the client and the formats, and
ran a search for repeated and unused code. Pools, links, the HTTP handlers and the console were not read.

## What was found, and done

| found | done |
| --- | --- |
| `Source`, `Account`, `Catalog`, `History`, `Tally`, `Route`, `Message` and `Outbox` each meant two or three things. `Gaps` were not gaps. Users saw "version" where the code said "edition" | renamed (`de34cf4`). Names that repeat only between the testbed and what it tests, or inside two modules' private parts, remain |
| The virtual cluster lived among the commands, and the simulator reached into them for it | a module of its own, `backtest` (`1c2e133`) |
| `storage`, `cli`, `language` and `verdicts` were flat lists of 28 to 45 classes | packages that tell the way of the data. The price is visibility: 88 declarations in `storage` and 112 in `verdicts` became public, so the layering test now keeps other modules out of their insides |
| Five copies of "write, then rename". Two never synced, so a power loss could leave the deployment file empty | `DurableFiles` |
| Three orderings of positions, five ways to make a blank event, two to fill one, two SHA-256 helpers | one of each |
| No class is over 400 lines, and no method was found unused | nothing |

The way of a hold is the eight steps of `journal/mechanisms/default-core.md`. It turns back once, by design: an answer
wakes its case through the obligation, a callback from `letters` into `owner`.

**Left as it is.**

- *Three writers of numbers.* `ByteWriter` is aligned to bytes and is all that a client needs; `BitWriter` packs
  letters; `Coder` is arithmetic. They share no logic. Protobuf's varints would replace a few lines of the first, and
  add a dependency to every ledger.
- *The oracle's own `Reach`, `Knowledge` and values.* It is worth something only while it shares nothing with the monitor.
- *Reflection into Ratis.* Its `close` joins the thread that evicts its cache while holding a lock that the thread may
  wait for, and cannot be interrupted from. No setting turns the thread off, short of never evicting, and no public
  method reaches it. Finding it by its name would avoid reflection, but would fail silently when Ratis renames it;
  the reflection fails loudly, in every storage test.

## The edges: handlers, console, client and commands

Another reader, who had no part in any of it, read what the others had left: the HTTP handlers, tokens and certificates, inquiries,
the console, the client and the commands. Each fault was first seen to happen, and all but the one with the locale now have a test.

| found | done |
| --- | --- |
| A revoked token's open subscription went on for ever, evidence and all | a stream checks its token each second (`3d84a95`) |
| Copying `tokens` into place, as the docs say to, empties it for a moment. A ledger that came just then got a 401, and stops for good on that | a file that is new and unfinished counts only after five seconds |
| Two `token` commands at once lost one's token, or undid a revocation | they take turns under a lock |
| Each batch compared its token with every token, twice | one look-up by hash, which leaks nothing either |
| A process with no room says that any other will do, but the subscriber kept asking that one | it moves on (`77983ff`) |
| `WallClockLedger` cut batches by count alone. Long texts or a large `restate` made one of over 16 MiB, which stopped it and lost those events | it cuts by size too |
| Half a surrogate pair in a broken verdict's trigger made the console drop that verdict, and up to 99 beside it, in silence. A bare `%` in its address left the page dead | mended (`91c54b6`) |
| The same half character became `?` between processes, so `explain` said `broken` of an instance that was met. The verdict itself was right | it is escaped (`2996cff`) |
| `backtest` and `replay` exited with 0 when the disk was full. With no locale, arguments and output lost all beyond ASCII | they exit with 1, and all is UTF-8 (`a133076`) |
| A 405 named only one of the methods that a path takes | it names all |
| The `steady` member of a replay's report had no test | it has |
| `testbed/bench` was 38 files in a row | five packages, one for each step of a run (`8b04353`) |
| Zigzag coding was written out in six classes | `Zigzag` (`a2751e0`) |

About 4,000 requests with mutated parameters and bodies, to the inquiries, the verdicts and the rules, got no 500 and no slow answer.
A search for unused methods found none.

**Left as it is.**

- *A malformed `%` escape gets a 400 in HTML.* The JDK's server parses the URL before any handler or filter. Mending it takes another server.
- *A replay's report is of the whole run at the top level.* Its `events` and `instances` then match the trace and the output, which a
  reader can check, and a short or unpaced trace has no steady part at all. Shares to quote are those of `steady`.
- *Connections count before their token is seen,* so a stranger who can reach the port can take all 2,048. The docs now say so.
- *A process that does not know a token yet* shows in that token's status as one that does not answer.

### Two coders of serial keys

`Series` codes each key as a step from the last, for obligations. `WordColumn` sees a whole column first, for pools' feeds. We meant to delete
one. Bits for each key, on made-up columns, as feeds were and with `Series` alone:

| keys | 4 rows | 16 rows | 200 rows |
| --- | --- | --- | --- |
| random uuids | 128.0, 130.6 | 123.8, 127.9 | 116.4, 123.3 |
| serial numbers, one in eight | 40.0, 23.9 | 8.4, 10.5 | 5.4, 6.9 |
| accounts, among ten million | 30.1, 27.6 | 22.5, 23.4 | 17.5, 18.8 |
| serial texts, such as `ORD-2027-1000123` | 138.0, 50.0 | 137.0, 17.9 | 137.0, 8.4 |
| random texts | 137.4, 139.0 | 136.5, 138.2 | 136.5, 138.0 |

So both stay: columns are 3 to 6% shorter for uuids, and `Series` cannot wait for a column. But the table showed that feeds sent every text whole. They now use
`Series` for texts, and for numbers where rows are few (`9833d74`). In the simulator, with 4 nodes that look for serial texts at a group of 12,
the bytes between nodes and hubs fell from 51.9% to 14.5% of central forwarding. `unaddressed` at 40 nodes and the four other businesses showed no change.

### The changes from `3f6b3a8` to `ffafecc`

The same reader went through these as they landed, looking for a wrong, missing or repeated verdict, a lost event or a race: the settler's shards,
glances by table, stretches of verdicts, early elections, cut diaries and the rehearsal. None was found. Beside that, 4,200 fresh seeds held every invariant,
at three of those commits, with the shards on real threads.

| found | done |
| --- | --- |
| A snapshot after each MiB of log would have made up to 16 times as many chunks, and every snapshot lists them all | it is taken less often (`9f1c2c8`). The list still grows for as long as the archive is kept |
| A rehearsal waited for its ledgers without limit | it has one (`6da0895`) |
| `status` gave up after 3 s, but a deputy and then a paused process take 3.2 | it waits for 6 |
| The rehearsal walked formulas with a copy of the baseline's code | `Formula.atoms` (`ffafecc`) |

The hot loops now hold much arithmetic in place of branches (`Glances`, `Column`, `Sieve`). It is right as far as reading and the simulator can tell, but it is the hardest code here to read.

## Inputs at the edges

The simulator drew texts from six harmless ones, no key came more than a few times an epoch, and no look-back was
over 200 epochs. Negative seeds now add extremes; the others keep their runs, so known seeds still repeat.

To see whether that buys anything, we planted three bugs and ran 200 seeds of each sign:

| planted | usual seeds that fail | extreme seeds that fail |
| --- | --- | --- |
| all lone surrogates in a key are written alike | 0 | 11 |
| a serial text loses its leading zeros | 0 | 5 |
| a watch stops counting at 128 | 0 | 5 |

They also found a real one. With eight partitions, a bad network and a clock four times too fast, a change of rules ran out of its
fixed three seconds 228 times in a row (seed -50506). The wait now doubles when an answer comes late. It does not when none comes,
since margins grow with it, and a dead partition should not push every change further off.

On the real code, 7,700 extreme seeds gave no wrong or missing verdict. In one, verdicts came 2 ms late behind keys
of a million characters (seed -328 at `af7b915`), which we left. Three such workloads, and one written directly, with keys
of that length, gave the same verdicts and evidence on real processes as in `backtest`.

Still slow: nested operators at a large group. Seed -52862 takes 100 s, nearly all of it in `Timeline`.

## The time of `./verify`

All on two cores of a machine that others kept busy, so CPU time says more than the clock.

| | before | after |
| --- | --- | --- |
| compiling, with static analysis | 144 s, 257 s of CPU | 70 s, 92 s of CPU |
| 60 runs with changes of rules | 25 s, 48 s of CPU | 16 s, 27 s of CPU |

- Each module started two compilers in JVMs of their own. They now run in Maven's: that alone gave 80 s, and 143 s of CPU.
- The optimising compiler costs these short runs more than it returns. Without it the whole took 528 s and 566 s of CPU;
  with it in the tests' JVMs, 601 s and 758 s. A few tests of pure computing take twice as long, and are outweighed.
- The node's tests shared nothing, for the sake of one fuzzer. They now share a JVM, and the fuzzer has its own.
- The whole took 543 s before, on a quiet machine, and 561 s after, on an overloaded one and with more tests
  (717 s at `03f8010`, with yet more of both). So the gain in the whole is not shown by the clock; only the parts above were measured side by side.
- What is left is mostly waiting for elections and for real processes to start. Running those tests side by side would
  save minutes, but on two cores they would starve each other's heartbeats, so we did not try it.

One test was flaky. It stalls 17 large bodies where there is room for 16, and expects the next to be refused. In 5
floods of 39, two bodies reached for the last room together, both were refused, and there was room again. The server was
right. The test now replaces a refused body, and never has more than 17 unrefused.
