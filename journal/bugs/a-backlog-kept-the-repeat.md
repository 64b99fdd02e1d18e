# A backlog kept a repeat, and dropped its original

Found by a model that tested clients at 00813cf4.

**How it showed.** A topic had two partitions, an `id` and `"time": "record"`. Payments were sent again 7 s later, to the other partition. With the connector paused meanwhile, 10 of 20 paid sales were `broken`.

**Cause.** The node took one partition after another, each up to 10 s past the slowest, and kept the copy that it saw first.

**Fix.** `FirstCopies` has a record wait for an earlier copy in the same post. A record with an id also waits while another partition with more to read has not come as far. The reader shows such a partition by an empty part, and asks for the ends again after a fetch of over a second.

A strict merge by time was weighed and not built. It takes an entry of the journal for each change of partition. And when a post has no room for every partition, it would save only a few records of each post.

**The rest of it.** At first the others still came up to 10 s past a partition that had halted, or for which the reader had no room: with over 48 partitions in a large backlog, or with messages of megabytes. The node now waits for any partition with more to read, and the empty parts are gone.

So that this does not crawl, the reader shares each post among all partitions, and gives a partition twice what the node last took of it. If large messages fill its room, it drops those of the partitions that are furthest ahead, and fetches for the slowest. To have the node remember the ids of parts that it has not taken was weighed too, but takes heap for every partition.

A real broker had 200 partitions, one with 30% of the messages. The connector was paused while 96,000 sales were paid, and a tenth of the payments were sent again 7 s later to a random partition. Each row is one run, on four cores that another such run shared.

| build | seconds to save the backlog | false `broken` |
| --- | --- | --- |
| 2ac8620d | 45.9 | 623 |
| each partition gets at least 1/8 of an equal share | 18.6 | 0 |
| **at least 1/2** | 7.8 | 0 |

A smaller least share seemed to waste less. But a post is taken only as far as its shortest part reaches, and among 200 parts of ten messages one is always short, so the shares never grew. The first version also forgot a partition's pace after one post that took nothing of it, and dropped its fetches by seeking back. It saved about 8,000 events a second.

**Tests.** The first five of `TopicBacklogTest`, and in `TopicReadingTest`, `aPostHasRoomForEachOfManyPartitionsWithABacklog` and `theSlowestPartitionGetsRoomThoughTheOthersHaveFilledIt`. No test covers the second question about the ends.

**Cost.** A map of each post's ids, which was not measured. While a transaction is open in one partition, newer records with ids in the others are posted again and again. No seal could have passed them.
