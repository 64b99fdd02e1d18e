# Samples of the old core

## The problem

Users' folders hold checkpoints that only the old core could write, and [the takeover](taking-over-a-cluster-of-the-old-core.md) must read them for ever. `UpgradeTest` ran both cores in one simulation, so it went with the deletion.
The samples of real processes had no instances in turns, no late events and no backup of a local journal. And nothing showed that the new planner reads no further back than the old one made journals keep.

## What was recorded

All of it was written by the release `2ac8620d`, and takes 5 MB in `golden/data/clusters/`.

| sample | what it has | test |
| --- | --- | --- |
| `old-core-runs.jsonl.zst` | 312 stops in 114 simulated runs. 135 have local journals, and 164,392 verdicts are still due | `StoredCheckpointsTest` |
| `level-7/turns-replicated`, `turns-local` | 80,000 holds that took turns in heaps of 128 MiB, with a backup | `StoredTakeoversTest` |
| `level-7/late-events` | a late match, a late trigger and a widened lateness, with a backup | `StoredTakeoversTest` |
| `level-7/local`, `postponed` | the plays of `golden/write-clusters`, with a backup. The second has a million postponed instances | `StoredClustersTest` |

`level-4` to `level-7` had a lost site already. Each new sample of real processes was run once from its folder and once from its backup. `./verify` runs one of the two, since each takes from 30 to 80 s.

A **stop** is all that was stored at one moment: each journal's length, first epoch and checkpoint, and snapshots of the partitions and the control log. A run has its rules and its trace, so it does not depend on the generators.
Its expected verdicts are the old core's whole log, which the oracle had confirmed. The oracle knows nothing of late events and restatements in a gap, so those six runs have the verdicts that `LateMatchesTest` and `RestatementsTest` expect.

The recorder was a class in the package `simulator`, on the release's class path. It ran `UpgradeTest`'s scenarios with no upgrade, in ten modes, and took 18 stops in each. It kept one from each third, and preferred trimmed journals, open instances and postponed epochs.
It left out stops after which the rules changed, and runs in which nothing was ever trimmed. Sixteen of the runs are scripted:

| runs | what the checkpoint has |
| --- | --- |
| `turns-*`, `postponed-*` | 8,000 holds in heaps of 3 MiB and 512 KiB |
| `late-*` | a residual that counts a late match, at a node and at a hub. The match's node stays away |
| `restated-*` | a gap that keeps states |
| `reason-*` | a count that has had one of its two matches |
| `large-0` | 2,000 residuals of 20 rules |
| `past-0` | states that had left their past to the journal |

Each stop goes on under other weather, with up to two blackouts and three torn steps or old checkpoints. `-Dtakeover.round=N` draws other faults.

| option | why or why not |
| --- | --- |
| seeds, with the oracle at test time | any change of a generator would part the checkpoints from their traces |
| a zip file with an entry for each run | 5.4 MB, since each snapshot of a partition has the same 100 kB of tables |
| **one file of JSON lines, packed with a long window** | 2.5 MB |
| keeping the old planner, to compare look-backs | it is the code that was to go. Each run has the old planner's numbers instead |

## Look-backs

Of 65,949 random rules, the new planner reads further back for none, and less far for 1,703. The test holds it to that for every rule of the samples.
Should a rule ever ask for a trimmed epoch, `JournalReader` answers with a gap, so it is `undecided` and never judged as empty. `OldQuestionsTest` checks that, and so does the case in `StoredCheckpointsTest` that loses a checkpoint.

`OldNumberingTest` pins the order of operands and the equality of atoms.

## More stops than are kept

804 further stops, from 270 runs of the seeds from 1,000 on, gave every verdict. Three first seemed wrong: the old core had logged `met`, and the new one `undecided`, since the rule had ended.
The oracle showed that only epochs after that end decide them. The audit of a simulation allows either verdict there, and now so does this test.

## On real processes

A script ran each release with three nodes on three or five machines, on loopback and four busy cores. It opened 3,000 holds under three rules, of a day and of no deadline, met some, and ran on until epoch 1,500 with a retention of 100.
Then it killed everything and started this build. It killed everything three more times, 2 to 9 s after the first start and within 2 s of the first acknowledgement after the others, and later one machine. It checked all verdicts, and an old cursor.

| release | what went on | outcome |
| --- | --- | --- |
| `647c8a0b` | folders, with replicated journals and with local ones | 10,896 verdicts each, all right |
| `e2d2d397` | a folder, and a backup | the same |
| `2ac8620d` | a folder, and a backup of local journals | the same |
| `e2d2d397` | a site was lost and recorded before the upgrade | 10,596, all right. The lost node's own open instances were `undecided`, and 300 with no deadline still wait for it |
| `2ac8620d` | a site was lost just after the first acknowledgement of this build | the same |
| `647c8a0b` | the same | **`lose-site` is refused**, since that release had put a partition's majority there ([W52](bugs/w52-a-lost-site.md)) |
| all three | 16,001 old verdicts, a changed rule, and open instances and a state whose epochs were trimmed | 4,020 new verdicts each, all right |

If a site does not come back from the stop that an upgrade needs, nothing is led until an operator runs `replace --give-up`, as after any cold start. Our first script expected otherwise.

With three million holds of a day at one node, of which 2,940,000 were open, everything was killed twice during the takeover:

| release | what went on | outcome |
| --- | --- | --- |
| `2ac8620d` | a folder, with default heaps. 1,895,649 holds were waiting for their turn | 3,003,996 verdicts, all right. A short rule was up to 26 epochs behind for the first 35, and then at most 1 |
| `2ac8620d` | a backup of the same | the same. The short rule was up to 46 behind for the first 50, and then at most 5, with another such run on the same cores |
| `647c8a0b` | a folder with 1,029,000 open | 1,053,996, all right |
| `e2d2d397` | a backup with as many | the same |

Those two releases cannot hold three million. They refused the ledger at 1.3 to 1.5 million, and the first did so with heaps of 9 GiB too.

## Wrong guesses

- Every run with local journals first hung. The new monitors drew the nonces of the recorded ones, in the same term, and were denied their leases. Real processes draw theirs at random.
- The late sale was `undecided` where we expected `broken`, which looked like trimmed epochs read as a gap. It was a true gap: an unpacked sample is a copied folder, and a source does not vouch for the time since.
- Holds that are spread over 32,000 epochs did not make the old core postpone any in 128 MiB, and in 64 MiB it had no room for a subscriber.
