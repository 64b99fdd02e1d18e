# An index of the verdict log

**Problem.** `--since` read the log from its start. `find` scanned it for two seconds, and guessed by bisection where an instance's verdicts lay ([U6](bugs/u6-find-denies-a-verdict.md), [W58](bugs/w58-unread-epochs-looked-empty.md)).
The log is in the order of decision, so any chunk may hold any earlier epoch, and bisection can miss a verdict.

## Options

They were weighed by reasoning, and only the last was built.

| way | why not |
| --- | --- |
| each chunk's epochs in the catalog | a new format of snapshots and lists. Old logs would never get it, since lists do not change |
| a row for each unmet verdict in RocksDB | a second store to keep in step with snapshots, retention and restores, and a write for each field |
| **a summary beside each sealed file, which any replica can make anew** | a search by value reads a page for each chunk in its range |

A summary names its file's checksum, so one that outlives a restore is not believed. Its filter has a checksum for each page, since one lost bit would hide a verdict.
A list's summary names the first verdict that was kept when it was made: a replica may later fetch older chunks from one that keeps more.

## What it gains

One log of a billion verdicts, [as described](mechanisms/storage.md#the-index-of-a-partition), written at format level 3 and then upgraded. So the builds could not be alternated.

| | before | with the index |
| --- | --- | --- |
| the first line of an hour, over HTTP | 0.53, 0.63, 0.85 s | 0.14 s at first, then 0.02 to 0.05 |
| `find`, with two seconds for the journal | 3.1 to 3.5 s | 2.0 to 2.2 s |

**A wrong guess.** A billion verdicts were expected to be far beyond a scan. They take a byte each here, in long stretches that are passed over unread, so the old scan did a cached gigabyte in under a second, and found every sale.
The index matters from a few gigabytes on, or on a cold disk. Neither was measured.

**The command was slower than the log.** It took 1.5 to 1.6 s before.

| change | first line, by `./obligo verdicts` |
| --- | --- |
| the index, and describing only the named command to picocli | 1.0 to 1.5 s |
| and loading the HTTP client while the deployment is parsed | 0.82 to 1.0 s |
| not kept: only the first compiler | 0.87 to 1.06 s, but a long read would be slower |
| not kept: an archive of classes that the JVM makes at its exit | 0.74 to 0.95 s, after a first run of 1.9 s. It printed errors at each start |
| not kept: a trained start-up cache | 0.60 to 0.80 s. Training takes 6 s and a running cluster |

## The console's list

"What is broken now" first meant instances of the last hour. That leaves out every rule whose deadline is longer. The log holds no time of logging, so `by=log` takes all that follows the first verdict of that hour.
It misses an old instance if nothing newer was logged before it.

## What remains

- Met verdicts have no keys: those would take more room than the verdicts. So `find` [asks what is open](bugs/u6-find-denies-a-verdict.md#asking-what-is-open).
- Retention apart for met verdicts does not fit this design. Chunks are equal on all replicas, and snapshots name their checksums, so thinning them is a change of the replicated state.
