# Losing a site

**Problem.** Partitions spanned three sites, so no verdict went with one. But the rest could not go on for long. Journals are trimmed below one low watermark, which the lost nodes held still, and so did every instance that waited for them.
And any replica of the log that restarted waited at the gate for the lost one. [docs/runbook.md](../docs/runbook.md#a-site-is-lost) has what was built.

## Trimming

| option | why or why not |
| --- | --- |
| leave the lost nodes out of the minimum | not enough. The others' instances that wait for them hold it too, and pile up until their nodes are full |
| trim by age, and answer for trimmed epochs as for a gap | a node that was merely slow would get `undecided` |
| have each owner take a lost node for a gap | needs the same change in both cores' owners, routers and global rules, and a way to take it back |
| close the lost nodes | a close is for ever, and the site is to be replaced |
| **a stand-in: an ordinary monitor on a journal that is one growing gap** | chosen. Neither core changes. Lost local disks had already taught both what to do with a gap |

Only the last was built. A stand-in runs where the node's partition is led, under the addresses of that partition's seats. Those routes are numbered after all the others, so no other packet changes.
It follows the furthest of the other ledgers through the usual throttle, so one ledger's leap does not become its gap. Its cost with 50 stand-ins in a process has not been measured.

**The price** is that the lost ledgers cannot send those epochs later: the log has been told that they had no instances. Whoever wants that replaces the machines without `lose-site`.

**A wrong model.** The first `site.pml` had one process that leads the partition, and held. But each seat has its own deployment file, and one with the old file can come to lead after the successor has begun. Its stand-in would declare a gap over acknowledged events.
With two seats the model shows it. The successor now hears no lease until every seat has said that it stands in no more. The fault check had not found this, since its processes share one file.

## A gap is logged before it is told

A stand-in's gap was kept nowhere, yet its monitor told peers of it at once. If the successor took the lease before the record had committed, those epochs were open to the ledger again, and an instance had been `undecided` for a gap that never was.
The model had checked only that no acknowledged event lies in a *logged* gap.

| option | why or why not |
| --- | --- |
| hold back the stand-in's packets | those for its hub carry both the records and the answers |
| stop the settler at the last logged epoch | the old core's owner declares nothing that its settler has not read |
| each seat tells the successor how far it had got | a seat that restarts has forgotten |
| **declare the epochs first, and grow the journal once that has committed** | chosen. Both cores already cope with a log that is ahead of the journal |

It costs what needs a lost node one commit and up to 200 ms. `LostSiteTest` checks at every epoch that no stand-in has read further than it has logged.

## The gate

The record must work when the control log is itself at the gate, so `lose-site` tells every process as well, and each keeps it on its disk. To the links a lost process is one that has been replaced, so it stops if it wakes.
Calls to it fail at once, since a replica's chores would otherwise wait three seconds for each.

A follower of the control log used to answer 503 until somebody told its leader. `LostSiteTest` tells one process after another, and so hung when the last had won the election. A follower now passes the request on.

## One commit

A verdict was served once a second entry had committed its checksum, so that no other build could make another verdict of the same entry. Across sites that is a second round trip.

| option | why or why not |
| --- | --- |
| serve at once, and let a changed cursor be refused | takes back the earlier fix |
| a file at the leader with the last checksum | the other two could elect a leader that never hears of it |
| **serve once the second entry is on the leader's own disk** | chosen. Another build needs a restart, and the gate then backs nobody whose log is behind that disk |

That leaves a follower that already runs another build, agrees on every entry but the very last, and takes over within a round trip of it. The reader's cursor is then refused. The second entry is still written, so this saves delay and no processor time.
The simulator still counts 20 ms for it. This was [taken back](bugs/a-successor-of-another-build-replaced-a-verdict.md#the-second-commit-came-back) later.

## Runs

[A later page](fault-runs-before-the-last-check.md#what-a-site-costs) has the results. By itself, the single commit took the median delay from 406 ms to 341, and the longest wait of a warm cluster from 0.69 s to 0.48. That is one run of each, with one seed, on a machine that others used.

**The check was wrong once.** The ten-minute cut (seed 786627) first failed `others-on-time`, for 5 of 85,859 verdicts, by 50 to 140 ms. Each rested on an event in a batch that left its epoch open for 300 ms more, and the check had counted from that batch.
The contract counts from the seal. The check now does, and the same record holds. The run was not repeated.

**What is not good yet.** From `replace` until `accept-loss` nobody stands in, so what needs the lost nodes waited for up to 42 s in these runs. After the ten-minute cut, the site's own ledgers got 429 for up to 6.4 s while their monitors caught up.

`lose-site` could count as that acceptance. But the successor's only record that it has used it up is on its own disks, so a second loss of those would then pass as a gap with nobody's word.
Nor can the stand-in go on until then, since the successor needs the lease to learn what it has lost. [A record in the control log](bugs/verdicts-wait-while-a-lost-site-is-replaced.md) has since ended that wait.

**With the logged gap, and leases that wait for the control log,** two scenarios ran twice each on the new core, on four cores of a busy machine.

| scenario, seed | first run | second run, alone |
| --- | --- | --- |
| `site-lost`, 344764 | failed `recovers`, `on-time-again`, `undecided-in-time` and `subscribers-keep-up`. No verdict was wrong | held. The others were on time after 1.5 s |
| `site-cut-spanning`, 554660 | never became healthy | held. The others were on time after 1.8 s, and all 7.4 s after the return |

By mistake the two first runs overlapped on the same cores, from about the moment of the loss. That does not explain why `site-lost` had taken 120 s to start, against 22, with leaders that came and went every few seconds.
Other work on those cores is likely, but was not seen. One node logged nothing in that time, and the wait for the control log may have added to that.
