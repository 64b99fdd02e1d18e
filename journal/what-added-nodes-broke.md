# What added nodes and states broke

A second reader added a node to running clusters, killed and paused processes, retired another node, and then restored a backup from the middle of the run.
The rules were random ones of the whole language, and lasting ones. Each version's verdicts were compared with a central evaluation of the same trace.

| what went wrong | why | found by |
| --- | --- | --- |
| A monitor failed for good when the event of a `some` or an `every` named a node that its rule's version did not have | the step looked up the node's name in that version's list | the first run |
| No lasting obligation at an added node was answered | the durable settler took every number above the first nodes for nonsense | searching for `layout().nodes()`, and then a run |
| An added state could read as off or on where it was unknown, which makes a wrong verdict | a settler that had shed the past of its states replayed a new one from the journal's start, and saved that in its checkpoint. `explain` did the same before the first checkpoint | reading |
| `up` refused a folder with a node added before a source's, and copied a `sources.json` that the processes would misread | it compared nodes by their places in two different lists | reading |
| No node could be added once a rule of `all` read an added field | the dry run waited for the new node to say that it saves the field, and the node was started only after the dry run | a run |
| A process's report failed once after a field was added | the estimate of central forwarding weighed an earlier batch by the newest declarations | an error in the log of a test that passed |

The second and third each lay between two changes that were made at the same time, and passed the tests of both.
The first hid because `at q.peer` of a trigger needs no name, and no test had a second step.

## A retired node that falls silent

It held back all journals until it closed, and a source had no way to close. So retiring a service, and then stopping it, filled every disk.

| option | why or why not |
| --- | --- |
| leave retired nodes out of the low watermark | their own open instances still read the others. And the others' instances that wait for the silent node hold the journals just as well |
| close it at the version's first epoch, or after the longest window | the first makes open instances `undecided` that its ledger was about to decide. The second is never reached by a node that is silent already |
| end its epochs as gaps, again and again | it could be listed again, but it would page as stalled for ever |
| **close it once it has been silent for `journal_retention_epochs`** | built. That is ten minutes by default, and is already how long a ledger may take to send a batch again. A node that still sends holds nothing back, so it is left alone |

The journal's leader counts the silence, and only while it could take events. A new leader, or a refusal that asks for a retry, starts the count again. A source's lateness is not silence.
A ledger's close is an ordinary batch at the saved position, so a batch that overtakes it wins. A source first stops taking posts, and ends the epochs of all that it has acknowledged as gaps. Nothing new is stored.

The price: a retired ledger that is cut off for ten minutes finds its node closed, and the instances that waited for it are `undecided`. `apply` refuses to list a closed node again.
`RetiringTest` shows both kinds of node on real processes.
