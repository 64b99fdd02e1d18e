# Verdict records: from 27 bytes a payment to 2.5

**Problem.** A tenth of central forwarding is 20 bytes a payment, for everything. A payment has 10.35 instances, the log must be
able to list each, and with `journal: local` a record counts three times. The aim was 2.5 bytes, and 1.5 µs at either end.

**How it was measured.** `RecordsBenchmark` plays Meridian's oracle into real dockets, with a record every 2 epochs, and counts
messages both ways, without the packets around them. The delay of answers and the wording of reasons are made up there.

    java -cp 'build/lib/*' obligo.testbed.records.RecordsBenchmark MERIDIAN 5000 140 1

| codec, all 400 nodes, 5,000 rules | bytes a payment |
| --- | --- |
| varints: each entry's rules, a mask for each touched entry, evidence in full (`9ea796d`) | 27.50 |
| arithmetic coding of cells and surprises (`47aa702`) | 2.49 |

With the real monitor in the simulator (`./obligo simulate --workload meridian --nodes 40 --rate 200000 --rules 5000 --seconds 10`,
at `c82db9d`), the nodes' records came to 2.41 bytes a payment. The log's commands, with their headers and the hubs' own verdicts, came to
0.635 bytes an event, or 2.54 a payment. Bytes under deadlines of hours have not been measured: a record then touches many pages, and naming each should cost about a byte.

The varints alone were over the whole budget. The design's idea, a dictionary of sets of rules, was not built: the sets have a long
tail, each new one costs its full list, and cells name the same sets with no dictionary at all. That held only for Meridian:
[a later entry](rule-list-dictionary.md) puts a dictionary in front of the cells.

**Where the bits go**, for a hold, counted inside the coder on 9 nodes:

| | bits | coder steps |
| --- | --- | --- |
| merchant (754 cells) | 5.3 | 10 |
| amount (341) | 4.2 | 9 |
| channel and currency | 2.6 | 8 |
| in which record each entry is touched (releases and captures included) | 3.5 | 7.7 |
| which of its instances are then decided | 0.1 | 22.7 |
| evidence | 0.3 | 0.6 |

The rest is each event's index and type, 2.5 bits an entry, and the cells of releases and captures. Nearly all of this is the
randomness of the workload itself: which rules an event met, and when its capture came. A better model has little left to find.

**Time**, in ns a payment: the best of 40 rounds on 11 nodes, with the variants running side by side on a machine that others kept busy.
This sample has more settlement nodes than the whole, at 11.5 instances a payment.

| | declare | decide | encode | register |
| --- | --- | --- | --- | --- |
| varints | 829 | 189 | 244 | 508 |
| arithmetic, as first written | 830 | 213 | 1,281 | 1,871 |
| now | 693 | 205 | 1,172 | 1,754 |
| now, with 50,000 rules (10.8 instances, 3.13 bytes against 2.95) | 821 | 206 | 1,233 | 1,852 |
| now, with the C1 compiler alone | 1,221 | 394 | 2,011 | 2,969 |

**The aim for time was missed**: 2.1 µs on the owner and 1.75 on a replica. At full size that is one core over all owners and 2.6
over all replicas, which we pay for the 25 bytes. I expected a few hot spots. Tables in place of binary searches, joined lists,
sorting by counting and summing up an entry while its rules are in the cache gave a tenth together, and keeping the coder's slow
path out of line gave nothing. The profile is flat. The next thing to try is to skip the 22 steps that carry 0.1 bit, with one
flag for an entry that does as expected.

**Memory.** 20 million open entries of the busiest node take 20.8 bytes each, and 79 MB as a grant (2.5 s to write, 2.0 to read).
With 50,000 rules, 2 million take 33.8 bytes each, because fewer share their list of rules.

**A bad record ends the lease.** The odds change while a record is read, so a refusal would have to undo them. Instead the register
drops them with the lease. That costs a recovery, in a case that takes a bug to reach, and saves an undo log on the hot path.

**Records are a stream of bytes**, not numbered messages. A record may then be of any size, and a resend is one segment rather than a
burst that reordering could break up again and again. The offset costs about 2 bytes a record more than a number would.
