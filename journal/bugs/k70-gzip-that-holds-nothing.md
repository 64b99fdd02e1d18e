# K70: gzip that holds nothing is costly to unpack

Found by a model that [attacked mappings](../attacking-changes-and-mappings.md#left-open). **It is open.** It takes a writer's token.

These are single runs, in processor time, for 14 MB.

| input and reader | ms |
| --- | --- |
| one member that unpacks to 14 MB of records | 64 |
| 700,000 empty members, as today | 893 |
| the same, from a stream without locks | 612 |
| the same, and read 512 bytes at a time | 567 |
| the same, by the JDK's reader | its stack overflows |
| **one** stream of empty deflate blocks, in zlib alone | 1,302 |

The last row shows that members are not the cause. Each block has its tables built inside zlib, where no count of members and no faster reader reaches.

A limit on members would refuse a shipper that packs each record by itself, and lose its events. A limit on packed bytes for each unpacked one is met by a few megabytes of spaces, which pack to nothing. So none of these was kept.
What is left to try is a budget of processor time for each token, beside its budget of memory.

**Test.** `GzipTest` (`K70`).
