# The binary forms of batches and verdicts

**Problem.** Each event is encoded by its ledger, decoded by its node and copied to two more disks. Each verdict passes
through every replica of its partition, five million times a second in all. The aim for a verdict was 10 ns and 2 bytes.

**Measured** on `meridian` (40 nodes, 200,000 events a second, 5,000 rules, seed 1, epochs 40 to 59: 391,273 events and
1,015,591 verdicts). Times are thread CPU, the median of nine warm passes, on a busy machine. Events had no payload, and
verdicts no evidence, with one block for each node and epoch.

| | bytes | write, ns | read, ns |
| --- | --- | --- | --- |
| an event as JSON | 113.0 | 366 | 533 |
| an event in `BatchBytes` | 24.8 | 89 | 60 |
| the same, then Deflate at level 1 | 21.2 | 1,188 more | not measured |
| a verdict in a `VerdictBlock` | 1.66 | 10.7 | 8.1 |
| the same, then Deflate at level 1 | 0.91 | not measured | not measured |
| a block filtered to `broken`, for each verdict in it | | 14.3 | |
| a block turned into lines of JSON, with cursors | | 154 | |

**Chosen.** Both forms are plain varints with no compression. Most of an event is a random uuid, so Deflate
saves a seventh for thirteen times the time. Verdict blocks do compress, to about half, which is worth knowing if the
archive's size ever matters. The codecs are by hand rather than protobuf, which was not tried: the declarations are
known only at run time, and the client stays at one dependency.

Three choices came from what we promise clients, and not from a measurement:

- **Text is UTF-16 units as varints, not UTF-8.** JSON can spell a lone surrogate, and Java's UTF-8 encoder turns every one
  into `?`. Two different keys would have matched after a trip through the journal. ASCII costs the same either way.
- **A filtered block counts what it left out.** So a subscriber to `only=broken` still gets an exact cursor with each verdict.
- **An unknown field of a batch is refused**, though an unknown field of an event is payload. `end` defaults to `seal`,
  so ignoring `"ends": "gap"` would prove absences that are not true.

**Fuzzing.** Jazzer ran for a minute on each of the JSON batches, the binary batches and the verdict frames, from 0.57 to
1.54 million inputs each, and found nothing.
