# Rounds, thin flows and coverage in the new core

## The problem

An owner asked each node directly, one batch for each epoch and place, and every batch was answered in nearly every epoch. So packets grew with the pairs of nodes that trade, and answers with pairs times windows.
We counted the frames of one second, with `simulate --cores Infinity --folder`, at 400 nodes, 8 hubs, 2,000,000 events a second and 5,000 rules.

| at first | `orders` | `ads` |
| --- | --- | --- |
| bytes an event; the old core's | 56.0; 16.1 | 139; 20.1 by an earlier run |
| messages, of central forwarding's; the old core's | 31.7%; 4.5% | 24.0%; 4.7% by an earlier run |
| batches asked by owners, and their rows | 476,000 and 5.2 million | 420,000 and 3.0 million |
| answers with no match | 3.5 million | 2.6 million |
| rows fed to hubs, and their bytes each | 0.8 million, 17 | 3.2 million, 22 |

Forty nodes hide most of this: there `orders` took 29 bytes and 12% of the messages.

## The design

**One batch for each epoch and participant.** A batch for a hub is mixed: each row has its own place. It holds the rows about groups whose keys are that hub's, and the rows about that hub's own nodes that the owner has little to ask
(`ThinFlows`: under 8 keys an epoch). The hub asks each node one merged batch a round. So a node trades with the hubs and with its heavy peers, and nothing is kept or sent for any other pair.

**Turns and rounds.** A node writes to hubs when it has dealt with each odd epoch (`Turns`), which needs no common clock. A hub gathers for 45 ms, asks the nodes, waits up to 60 ms for their replies, and answers (`Rounds`).
A slow node misses the round. Coverage then waits for it once, names it as late, and does not wait for it again, in any group, while it stays late (`MergedCoverage`).

**Coverage is stated once.** The invariant is as it was: each answer to a batch says what it covers. But answers with no news are held until the message leaves, only the latest counts, and one frame gives one coverage to a list of batches.

**Feeds have no fields.** An obligation that reads fields is forwarded to just the members that have fed its key.

**Credit.** A batch waits uncoded while its peer has half a megabyte unsent, and never leaves if it is cancelled meanwhile. A hub holds back its answers to a peer without credit, and reads no more messages while half a million obligations wait to be routed.

Rejected unbuilt: to pass the pairs' messages through hubs unread, which keeps a session and a coverage for each pair; and one watermark for each session in place of coverage for each batch, which needs a second invariant about which batches it speaks for.

## Each change by itself

Single runs with 40 nodes, 4 hubs, 2,000 rules and 100,000 events a second. Every verdict was right in each. The live path and short keys arrived in between, so compare only the two figures of one cell.

| change | `ads`, bytes an event | `orders` | also |
| --- | --- | --- | --- |
| merged batches from hubs, and feeds without fields | 68.6 to 62.8 | | nodes send 12 bytes less, and hubs 7 more |
| one mixed batch for each hub, with the live path | 62.8 to 56.0 | | |
| turns, thin flows and shared coverage, together | about 37 to 29.4 | about 16.1 to 18.5 | at 40 nodes a relayed key costs more than the packets that it saves |
| gathering waits for keys that are being spelt | 29.4 to 26.6 | 18.5 to 17.0 | 9,960 to 6,700 packets a second on `ads` |
| frames wait uncoded, and legs lie in arrays | 26.6 to 26.0 | no change | the hubs' time fell by a quarter |
| a feed is sampled before it is opened | 26.0 to 24.7 | | at 400 nodes `orders` had fed 760,000 rows a second for under 1,000 obligations |

## What failed

- **A leg that began at its window's start starved its batch.** Each round forwarded some row to a member that had just fed its key, and that leg covered nothing until it was answered. By then there was another. Verdicts on `ads` took 1.7 s.
  A leg now begins at the epoch of the fed key, before which the feed has proved silence.
- **Holding back a coded message does not keep a turn.** A reply to the hub took the even epoch's frames along. The hub began a round for those, whose questions drew more replies, and rounds came every 105 ms for good.
  Frames now wait uncoded, so that a reply can pass them.
- **Each group judged its members only by each other.** A group with none but late members never named them, and held up every batch that it had a leg in. A batch now urges its slower legs on.
- **A closed node** has answered for all time, which one common epoch cannot say. To list the others as late once the cluster stood still gave `undecided` seconds late. A batch with a closed place now lists each of its nodes.
- **Waits added up.** An owner waited for an odd epoch that never ended, and then the settler waited for it too. The wait is now counted from the end of the even epoch, and a closed node waits for nothing.
- **Readers listed for each group** cost a cache miss for each leg and round, and batches had 20 to 30 legs. A round now looks at all open batches that are due.

## What is left

Both cores send more bytes than the floors allow, and the new one still sends more than the old.
