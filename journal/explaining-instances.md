# Explaining instances

**The problem.** An operator wants the story of any instance, and the instances of any payment. There are five million instances
a second, and nearly none is ever asked about, so nothing may be kept or sent for them in advance.

**Recompute, rather than record.** A trace in the monitors was not built: it would cost every instance. The journals already
fix each verdict, so a story asks them again and replays the monitor's own `Progression`. The price is that it shows epochs and
not packets, and that it ends with the journals' retention.

- *Who tells it.* The first plan let any process do so, and sent witnesses a rule's name. But only the log knows later versions.
  So the partition's leader tells it, and witnesses get atoms spelt out with their values, which need only the declarations.
- *Events are scanned, and only states get a settler.* A settler would index whole segments to answer one question. This was
  reasoned, not measured.
- *It asks about 64 epochs first*, and about sixteen times more while in doubt. Otherwise a deadline of hours would be read to
  its end for the event that never comes, though the other one came at once.
- *What cannot be read counts as a gap.* Then a `met` or `broken` is still proven, and anything else is reported as `unknown`.
- *The log has no index*, and one would cost every verdict. Bisection on the epochs in its blocks finds a verdict among a
  billion in under 100 reads (`LogSearchTest`), but can miss one that was logged much later than it was decidable.

**What failed.** The test against the oracle passed at once on 150 seeds, and a longer run failed at seed 307: a story said `met` for
an undecided instance. A closed node's mark jumped to "for ever" before the replay had revealed that its states were unknown in
later epochs. With that mended, 2,000 seeds of up to 40 instances agree in verdict, and for `met` and `broken` in the epoch too.

**Measured** on `meridian` with 12 nodes, 100,000 events a second and 5,000 rules, on one machine that other work kept far
beyond its 32 cores. 200 random broken instances all had the logged verdict, in 91 ms at the median and 1.3 s at worst. `find`
took 0.6 to 1.8 s over about a minute of journal.

**The effect on delay is not settled.** The worst delay of each second, with one client asking without pause for 8 s:

| | ms |
| --- | --- |
| nobody asks | 411 to 610 |
| `explain`, 33 times | 441 to 580 |
| nobody asks | 393 to 538 |
| `find`, 6 times | 421 to 993 |
| nobody asks | 377 to 558 |

So `find`, which reads every journal, does seem to delay verdicts on a machine with no core to spare. Later in that run, and in
two others, delays reached 8 to 12 s. In the two runs with pauses they were 7 to 12 s also while nobody asked, with about 200 threads or more
waiting for the machine's cores. [cost-of-watching.md](cost-of-watching.md) measures it again, on a machine of its own.
