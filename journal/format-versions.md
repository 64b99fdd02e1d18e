# Format versions, and records that cannot be read

**Problem.** One build was started on its parent's data, and 150 of 250 verdicts came back at other cursors. The coder had changed, the
register failed on committed records, and it treated that as it treats a bad record from a monitor: it ended the lease and went on.

**Versions and golden files** stop that in the build. We tried eight one-line changes to the coder's constants and to how rules and triggers are compiled. The
first scenario missed two. One was a real hole, since it had no nested formula, and is now caught. The other moves the size from which a page is coded as a list. We added
such a page and it still passed, rightly: the record says which coding it uses, so any reader follows.
A version number alone would have caught none, since nobody thinks of such a change as one of format.

Packets carry no version. The greeting of a connection lists all of them, which costs about 115 bytes each way, once.

**At run time** a record that fails has two possible causes, and the same bytes cannot tell them apart. If the monitor wrote a bad record,
stopping would kill all three replicas after every restart. If this build reads a good record wrongly, going on loses verdicts.

| option | why not, or why |
| --- | --- |
| stop on any failure | one defect in a monitor ends the cluster for good |
| a checksum from the monitor over its bytes | shows that the bytes arrived. A record that was badly encoded still passes |
| the leader decodes each record before it proposes it | needs a second copy of every docket and coder, and decodes everything twice |
| an entry that confirms each rejection | catches failures only. A record can also be read without a failure, to other verdicts |
| **the leader's running checksum of its verdicts and rejections, in each later command** | chosen. It costs about 8 bytes a command and one CRC of each block |

The last verdicts before a pause would have no later command, so the leader writes an empty one, and [serves them only after that](bugs/u10-one-leader-two-histories.md). We started a build with two
of the coder's constants changed, and no new version, on a real cluster's data. The log's replicas stopped at entry 12 with status 2 and served
nothing. The first build then served the same 96 verdicts at the same cursors.

One risk remains. A leader whose memory is corrupt would log a checksum that no replica can match, and so stop its partition. It would also have
served verdicts that no other replica has, so we prefer the stop.

**Salvage** used Ratis's reader and took any exception for corruption. We meant to narrow the catch, but that reader wraps everything, a failed read
too, in the same `IOException` that it throws for a bad length. A test with a file whose reads fail saw the file deleted. Salvage now checks the
bytes itself, in 35 lines. The price is that a sector which never reads again keeps its replica down, with a warning, until its folder is moved away.

**Other catches.** A test that parses the shipped sources found 27 that neither threw, used their exception, nor said why. Five now report it, one
was narrowed, one was Salvage's, and the rest were sound and say why. Reading found what it cannot see: the register dropped malformed commands and versions, a monitor dropped
malformed messages for the log, and a replica that restarted on a defect gave no stack trace. Error Prone's `EmptyCatch` was already on, and accepts any catch with a statement in it.

## Levels

The label had to equal the build's list, so merely adding a format refused every old folder. A folder is now opened if the build reads each version that its label
names, and is relabelled before anything else in it is touched. Relabelling only when a new format is first written would allow going back for a while, but every writer
would have to remember to do it. Rewriting old files at the first start was not chosen either: each carries its own version, so old and new can lie side by side.
