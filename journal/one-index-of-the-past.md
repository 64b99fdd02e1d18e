# One index of the past

## The problem

A settler had four ways to answer a question about the past, and heuristics chose among them:

| way | served | gave up when |
| --- | --- | --- |
| the index in the heap | the newest epochs | they outgrew a tenth of the heap, or a state shed its past |
| a scan with a join of its own, and pages | anything older | it replayed states, or the pages had no room. It then kept nothing |
| filing a backlog into the state store | events, after eight scans | the batch read a state, had a short prefix or a busy key |
| three replays of the states | states | never, but each began at the checkpoint |

Whatever fell between them cost a scan for each batch, for ever. We first showed that in `LargePastTest`, with a heap of 16 MiB. The cells are epochs read from the settler's journal.

| | epochs saved | before | now, under |
| --- | --- | --- | --- |
| a backlog that reads a state | 1,800 | 462,324 | 9,000 |
| one that reads events | 1,800 | 417,795 | 9,000 |
| a look-back of 500 epochs at a state | 800 | 87,530 | 2,400 |
| one at events | 800 | 38,346 | 2,400 |

## The design

What has no room in the heap moves to a `Scratch` on the disk, in the shape that it had, and the same code searches it there.

- **Events.** A `Segment` is a hash table of some epochs. `KeyIndex` keeps it in the heap, on the disk or not at all. A `Scan` only fills missing segments.
- **States.** A history sheds its older epochs as a page, which begins with the value of every key. So a reader needs one page, and a checkpoint no replay. A page costs at most a few times what it frees, since a history sheds only once it has grown by half.
- **Long windows.** A `SegmentFilter` has the Bloom filters of 64 segments side by side, and a row about a state remembers when its key next changes. Otherwise a backlog would cost the square of its length.
- **How long it stays.** A segment that is used is wanted for as long again as it is old. With a fixed 50 epochs, a slow first pass would lose what it had read before the second batch came.

A missing page cannot pass for an empty one. An epoch with no segment has no answer, and waits for a scan. A file loses its name as it is made, so no later monitor can find it. Each 64 bytes have a check that covers the file and the place, and a failed check ends the monitor, whose successor reads the journal.

If the disk has no room, segments are dropped and states are replayed, at about the old cost. The scratch leaves half of the spare room free, and gives all back when a journal is short of room.

## The cliff

The simulator ran `orders` with 12 nodes, 200,000 events a second, 2,000 rules and `--cores 2`, with real scratch files. A process that leads four nodes on the default heap gives each index 75 MiB. Cores are measured processor time, from single runs on a busy machine. The runs of each build were simultaneous, and all 6.6 million verdicts were right.

| | index, MiB | cores, all monitors | the busiest | bytes an event | 99th percentile, ms |
| --- | --- | --- | --- | --- | --- |
| before | 800 | 1.97 | 0.43 | 7.48 | 420 |
| before | 75 | 4.62 | 1.71 | 7.52 | 1,917 |
| now | 800 | 2.29 | 0.51 | 7.47 | 412 |
| now | 75 | 2.29 | 0.55 | 7.47 | 415 |
| now | 25 | 2.57 | 0.63 | 7.48 | 446 |

So outgrowing the index cost the busiest node four times its time, and now costs 8%, or 24% at a third of that room. Another pair, which was not simultaneous, gave 33% at 75 MiB, and three on an idle machine gave 0 to 9%. There both builds took the same time with room to spare.
**A backlog still costs more than live questions.** After a pause of 5 s, the busiest node was on time again in 5 s with 75 MiB, and in 3 s with 800.

Twelve real processes with heaps of 256 MiB made scratch files and gave them back, and their 704,378 verdicts were right.

## What we got wrong

- **Texts went to the disk as UTF-8,** so half a surrogate pair came back as a question mark, and gave a wrong verdict. 330 fresh seeds missed it. A model that did not write the code found it with another seed, and fixed it.
- **Every row counted as a search of every segment,** though most begin after it. The simulator then charged a third more for what cost a twentieth, and its nodes fell seconds behind.
- **Epochs that only a late owner needs went to the disk too,** which kept files long enough to be written out.
- **Every segment beyond the first 24 got a filter.** On 40 machines with overloaded hubs, a third of the busiest settler's time went on checking lines, for those and for late feeds. Filters are now written only after a long window has been searched, and the check is cheaper. That run was not repeated.

## What is left

A batch that reads only states still has the events of its window filed, to learn of the gaps.

## What we did not take

- **The state store for everything.** Each row costs a put, and is copied to two replicas, for data that the journal already has.
- **Sorted runs that are merged.** A hot key's matches in a large run would all go out ahead of their coverage, and fill the asker's heap. The filter gives most of the gain, and leaves the segments small.
- **Rows of states among the events.** The value with which a key enters a window would take a search of every earlier segment.
- **To delete `EventHistory`.** It still answers look-backs of 600 epochs or more from the state store. That has copies, and a successor would otherwise read days of the journal before its first answer. Its filing of backlogs is gone.
- **`PastSearch`** stays too. It searches nothing: it asks ordinary obligations for a stored batch.
