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

## Still open

A retired node holds back all journals until it closes, and a source has no way to close. Leaving retired nodes out of the low watermark would not do:
their own open instances still read the others. A retired node's owner should announce that it needs nothing once those have ended, but a node can also be listed again.
