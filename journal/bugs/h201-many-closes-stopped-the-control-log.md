# H201: closing many nodes stopped the control log

Found by a model that ran 400 nodes on 40 machines in four sites, at 2ac8620d.

**How it showed.** The ledgers closed at second 190. The 49 monitors that began later still waited for the verdict log minutes afterwards, and 8.8 million verdicts never came. The thread `control log` took a whole core for five minutes, and `status` blamed the partitions.

**Cause.** Three things fed each other.

- Each close is a note in the control log, as is each journal's end after `lose-site`. The server committed one note at a time, and no grant or confirmation until none was left. Across sites, 400 notes take about a minute.
- A closed node asks again every second, and each request is followed by a step. A step compared the whole roster for each waiting call: 0.02 ms at 40 nodes, 1.5 ms at 400 and 11 ms at 1,000.
- The thread's queue had no bound, and answers are dropped after 10 s. Once the queue was that long, nobody stopped asking. This part was inferred, and not measured.

**Fix.** All notes that wait go into the next command, beside its grants, confirmations or change of the rules. The roster is compared once a term, and a node's ends are found by its number. Requests are refused beyond 4,096 in the queue or 16,384 notes, and their callers ask again. A log that halts refuses the notes that wait. When a request or a commit has waited for five seconds, `status` has the trouble `behind` for "the control log".

A bound in time, and not in requests, was weighed. After a pause of the process it would refuse an operator's one request, though the queue is short.

**Measured.** With 400 nodes on one machine and commits of 120 ms, 391 closed and the other nine were restarted. Before, none of their nine verdicts came in 100 s. With a trial that only batched the notes, they came in a second. With the whole fix they came in a second too.

**Tests.** `NotesTest`, `ControlThreadTest`, and `GrantTest.noVerdictIsLateThoughAThousandJournalsEndAtOnce` in the simulator, whose control log took no notes before. Its random runs still send none.
