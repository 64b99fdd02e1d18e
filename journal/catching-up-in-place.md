# Catching up in the room that running needs

A model wrote this for [H301](bugs/h301-catching-up-needed-two-archives.md).

## The problem

A replica downloaded a whole snapshot with its files, and deleted its own only when it installed that. So it needed room for two archives, and began again after any failure. But what it has may be the last copy, and it must go on answering the others' barriers with its own log meanwhile.

## Options

Only the last was built.

| option | why not |
| --- | --- |
| Empty the folder, and then fetch | A copy of everything is gone for as long as the fetch takes, and files that both have are fetched again. |
| Fetch into `archive/`, deleting an old chunk for each new one | After a crash the snapshot names missing files, which is a torn archive. If the others then die, nothing tells it from a loss. |
| Stop the replica, trim it, and start it again | Simple, but the leader's retention moves on, so it could restart again and again. |
| **Apply the leader's retention to the own archive first** | Chosen. What is left is a part of the wanted archive, so the two together are never larger than that. The replica stays whole, with a shorter archive. |

## The steps of a fetch

1. It asks for an `Offer`, and stops if it does not lack that snapshot's last entry. A leader with a stale idea of a follower can send it to fetch for nothing, and then nothing may be deleted.
2. It drops what the leader has dropped. Then it gets the snapshot, and also leaves out what its own retention would, since its disk may be smaller.
3. It fetches the lists, and takes back from `damaged/` each file that matches its checksum. Only then is the rest of `damaged/archive` deleted.
4. If what is lacking does not fit, it says so, and takes no room from the disk's other replicas.
5. It fetches the shelves, and then the chunks, newest first. The leader may drop the oldest meanwhile. The next attempt then goes on with the same snapshot, without those.

**Dropping needs no room.** The snapshot says where the archive begins, and a full disk cannot take a new one. Deleting first would leave a torn archive after a crash. So an empty file's name says it first (`DropMark`), then chunks go, and then the snapshot is written. A replica that is short of room applies its own retention in the same way, in every round and before it starts. That needs no entry, so it works when all three disks are full.

**Parts are kept.** A file in `incoming/` has its checksum in its name, and gets that name once it is checked and synced. A draft goes on from its length after a failed call. It is deleted at a start, because [a failed sync](bugs/w51-a-failed-sync.md) makes a file read as whole. So a crash costs one file.

**The snapshot is lent.** A partition takes a snapshot after each 2 MiB of log. On a link with little to spare, a larger one was always replaced before it had come. The leader now keeps second links to it and its shelves for that seat, until it is done or has been silent for five minutes.

**Chunks travel deflated.** With ten broken rules for each sale, a follower needed 170 kbit/s of packed entries, while its archive grew by 2,184 kbit/s. So on a link with a third to spare, the chunks of an absence would have taken ten times as long as the absence. Deflate's quickest level makes them 15 times smaller. Over 227 kbit/s, 48 MiB then came in 160 s. Zstandard made them 21 times smaller, but would add a native library to this module. The cost on a quick link was not measured.

## State stores

Each replica compacts by itself, so two stores have no file in common, and the whole store must come. The own one is deleted first only if all of this holds: another seat has pinned a sound store that is new enough; the own one is damaged, or so old that the journal cannot lead on from it; both together would use up the reserve; and the other would then fit. A store that merely fails to open stays.

What has come is kept for that seat, and used again if the seat gives the same checksum for it. Names alone would not do, since a seat's store may have been replaced. The same pin is used again while it lasts, so compaction does not undo a slow fetch.

## What still needs more

- A replica keeps its own shelves until it installs the snapshot, since it cannot start without them. Running keeps two snapshots' shelves as well.
- The sender keeps lent and pinned files that it would have deleted.
