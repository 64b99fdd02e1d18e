# W22: a stream went back

Found while writing U10's fix.

**How it showed.** It came to light with [U10](u10-a-restored-partition-judged-by-old-rules.md). A monitor that is put back with its memory keeps its token. Its peer read its next messages as the sequel of the undone ones,
and it took acknowledgements of those for its new ones. If it had forgotten messages that it had acknowledged, it waited for them for good. The log likewise read on in the records of a node that was put back further than its partition.

**Cause.** A place in a stream was only a number, and such a monitor uses the same numbers for other bytes. The first fix began afresh if the peer acknowledged more than was written. That missed a monitor which had already written as much again.

**Fix.** Between monitors, each segment has a digest of all before it, and each acknowledgement one of all that was taken. A packet with no segment, such as a probe, says how much its sender knows to be taken.
If any of these does not fit, the stream begins afresh before the segment is read. A monitor that writes the same bytes again has the same digests, which is harmless.

Each piece of an owner's records has such a digest too, and the log ends the lease if it does not fit. An owner gives up its lease if the log acknowledges more than it has written.

**What is left.** A digest has 31 or 32 bits, like the checksums on the disks, so one check in two billion passes by chance. It first had 16, which `ReliableStreamTest` and `StreamDigestTest` show to be too few. A stream that went back is noticed only when one of its ends next sends. The tests make the copy at a stream's start, and no real machine was put back.

**Tests.** `TransportTest.theyAlsoBeginAfreshIfOneIsPutBackWithItsMemoryAndSoKeepsItsToken` and the three after it, and `LeaseTest.andOfOneThatWasPutBackFurtherThanTheLog`.

**Cost.** Five to eight more bytes in a packet between monitors, five with each piece of records, and one pass over the bytes at each end, or two for an owner. `monitor-packets` and `verdict-records` changed.

The digests made `MessagesFuzzTest` weaker: after a damaged message that its decoder accepted, the stream began afresh, 124 times in 3,000 tries. The test now keeps the digests in step with the damage, so later messages are again read against what it left behind. It makes 4,000 tries, since more of the damage now falls on the longer headers.
