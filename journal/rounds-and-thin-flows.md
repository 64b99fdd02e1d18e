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
| frames wait uncoded, and legs lie in arrays | 26.6 to 26.0 | no change | the hubs' time fell by a fifth, on a busy machine |
| a feed is sampled before it is opened | 26.0 to 24.7 | | at 400 nodes `orders` had fed 760,000 rows a second for under 1,000 obligations |

Two more were measured otherwise. A round that took several steps asked the nodes after each; to ask once took `ads` at 400 nodes from 34.9 to 31.7 bytes in its third second, and from 191,000 to 113,000 messages a second between nodes and hubs, though the two counts are of different seconds.
To ask a new hub again over 25 turns, newest first, took the worst second after its loss from 3.6 to 2.0 times the usual bytes, and the recovery from 1.4 to 3.4 s.

## Where it stands

Single runs, with unlimited processors and four sites 40 ms apart. The figures include the short keys and the merged obligations that arrived meanwhile.

| | nodes | bytes an event: at first, now, old core | messages now; old core | slowest verdict, ms |
| --- | --- | --- | --- | --- |
| `orders` | 40 | 29.2, 15.4, 12.5 | 7.0%; 5.1% | 411 |
| `ads` | 40 | 68.6, 24.0, 16.8 | 6.6%; 5.4% | 471 |
| `parcels` | 40 | 51, 13.7, 11.2 | 5.3% | 378 |
| `grid` | 40 | 17, 5.9, 5.8 | 4.7% | 368 |
| `orders` | 400 | 56.0, 20.1, 16.1 | 5.8%; 4.5% | 471 |
| `ads` | 400 | 139, 31.7, 20.1 | | |

The first and last figures of `parcels` and `grid` are from [earlier runs](frames-of-the-new-core.md). `orders` at 400 nodes was run before nodes were asked once a round. `ads` at 400 nodes is its third second: that run was stopped, and its verdicts were not checked.

Recovery was measured on `ads` with 40 nodes, 40,000 events a second, 1,000 rules and `--cores 1`, whose prices are the old core's. Every verdict was right.

| `--disturb` | on time again after, s | bytes in the worst second, times the usual |
| --- | --- | --- |
| the busiest hub is lost for 3 s | 3.4 | 1.93 |
| the busiest node is lost for 3 s | 1.3 | 1.98 |
| the busiest node is paused for 10 s | 1.6 | **2.24** |
| three times the rate for 10 s | 0.0, but up to 773 ms late while it lasts | 1.27 |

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

- **Bytes are still above the old core's**, except on `grid`. Rows are the most: at 400 nodes an obligation takes 3.6 bytes on a direct link, and 8 from a hub to a member on `ads`.
- **To fetch fields costs about 5 bytes an event on `ads` at 400 nodes**, in 1.4 million forwarded rows a second. To feed the fields that most such obligations read, or to ask one member at a time where any match will do, was not tried.
- **Messages are over 4%.** A hub that forwards any obligation about a large group trades four packets a round with every member, and six where keys are spelt. To send all thin flows about groups to one hub would save a quarter on `orders`, by estimate. Owners would have to be told which flows are thin.
- **A hub's time is no lower than the old core's.** On `ads` at 400 nodes, hubs take a third of the monitors' time: about 40% of that codes frames, and a quarter joins feeds.
- **The margin of delay is small.** A false match, or a feed that opens, costs a further round trip. Before late replies had a short round of their own, single verdicts took 511 ms.
- **A few healthy seeds miss five epochs by up to 22 ms.** In `--mode healthy --seed 7398`, a node that closed parked its open instances while their answers were in a round, and then probed and asked again. A close now makes no window overdue. In 136 and 3255, the instance had just gone to the durable path.
- **A paused node sends its backlog at once**, so bytes can double for a second. A new hub is asked whole batches again, though most of their rows are settled.
- One node that is far ahead has the others listed as late. Rules of `on epoch` are still forwarded like any thin flow, with no tallies at hubs.
