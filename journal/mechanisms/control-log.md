# The control log

These notes describe commit `718aee42`. The [manual](../../README.md#the-manual) describes the present.

The control log says which rules hold in which epochs, and vouches that no partition of the verdict log has lost anything. It is the
`control` module, and one more Raft group. [changing-rules.md](../../docs/changing-rules.md) is the operator's view.

Its three seats are log processes: the first in each of three sites, in the order in which the deployment file lists the partitions' seats. With fewer sites, the
first of the others fill the rest. So never change the `site` of a log process. Its messages use the `copy` port.

## Records

Each command names the digest of all records before it. A record's number and digest are its **mark**.

| record | says |
| --- | --- |
| founded | the nodes, all seats, the [format level](../../docs/formats.md), and the **incarnation**, a number that tells this log from any other |
| rules changed | a version of the rules, with the events, fields, states and nodes that it adds |
| granted | a partition may log the epochs before a limit |
| confirmed | a partition has committed so many commands |
| site lost | these processes are [gone for good](../../docs/runbook.md#a-site-is-lost). Every process keeps a copy, in its folder `replaced/`, since this log may itself be waiting for one of them |
| halted | this log has lost records |
| loss accepted | a partition [goes on from a cut](#accepting-a-loss) |
| reopened, inherited | this log goes on after its own loss; a partition keeps a grant from the lost records |

## Grants

**A partition logs only epochs that it has been granted, and a new version begins after all that is granted.** A grant is never taken back, so it holds in any copy of the partition. No partition waits for another.

Each hub reports once a second, and asks for five to six seconds of epochs beyond its furthest owner, or for none until an epoch has ended. The leader keeps its answer back until it has news or the second is over. A partition takes
a grant once, and only when it has the version that was newest when the grant was made. It holds back, unacknowledged, any record that goes beyond its limit.

A change of rules takes three steps.

1. The leader announces it, and each partition logs that it expects one. One that seems idle first polls its owners, for up to 150 ms. An owner
   that has just begun answers with a record. The others start no epoch until the version comes, for up to 500 ms.
2. Once all have answered, or after three seconds, the leader logs the version. Its [notice](verdict-records.md#versions) is the highest limit that is granted or asked for. That is the decision.
3. The partitions get the version with new grants. From there on, each logs the instances that the version abandons as `undecided`, whatever their owners say.

| what is away | what happens |
| --- | --- |
| a partition | the others go on, and a change starts as soon as ever |
| the control log's leader | its successor grants more before the partitions run short |
| the control log's majority | verdicts go on for five seconds' worth of epochs, and then wait. `status` says why. The rules cannot be read or changed. A process that starts meanwhile takes events, but gives no verdicts |

## Finding a log that has gone back

Three replicas that are all emptied or put back agree with each other. So somebody outside each group remembers how far it had come.

| the group | is found out by |
| --- | --- |
| a partition | the control log, by the commands that it has confirmed and the mark of its grant; and each of its running nodes, by its lease |
| the control log | each partition, by the mark of its grant; and every process, which keeps the last mark that it has seen in its file `control-position` |

A group that is found out logs that it has **halted**, and serves nothing from then on. [operating.md](../../docs/runbook.md#a-journal-or-the-log-has-lost-data) says what to do.

A hub starts **cold** unless its process has seen the partition at work. It then gives no lease, takes no record and serves no reader until the control log has answered, and its nodes have
too or two seconds have passed. The monitors of a process that has started hear nothing until the control log has shown that it has the process's mark.

A process asks a replica of the control log at each read of verdicts, waits up to 250 ms, and refuses the read if that log has halted. A halt, or the end of one, is believed only from a replica whose
leader has just confirmed it. Each partition's leader refuses reads too while it knows of a halt, and tells each read of its own cut. A read that follows is cut short if it learns of a loss that its header did not name.

The control log's leader acts on a command only after a **roll call**: two processes on other machines compare their marks with it, and save the new one. One will do after 200 ms, and none after half a second, or 1.5 s
for a new leader. So a control log that has gone back halts before it grants anything. A cold hub also waits until a command of its own is confirmed, so a copy that was made while the log was stopped is found out if it lacks even one verdict.

[promises.md](../../docs/promises.md#what-is-assumed) lists the cases that no process can tell from a legal run.

## Accepting a loss

`accept-loss` gives each halted partition a **cut**: the limit of its last grant. Any instance of an earlier epoch may have had its verdict, so the partition drops all that are open, ends all leases, and has every owner go on from the cut.

A halted control log is founded again, as a new incarnation, with the newest versions that any partition has. A partition that holds one of its lost grants has outlived the loss, and keeps everything. Any other gets a cut
beyond every epoch that a node has ended. `accept-loss` refuses if two partitions, or one and the control log, have other rules for the same epoch. If journals were lost too, an epoch that only their ledgers had reached can then be judged twice.

## The first start

A new control log is founded once every partition has reported. Partitions of format level 1 have versions of their own, which it copies first. Each step is a committed
command, so a crash at any point loses nothing.

## The models

`control/models/` has models for the [Spin](https://spinroot.com) checker. `grant.pml` is the protocol above. `loss.pml` is the acceptance of a partition's loss, but not of the control log's.
`site.pml` is the handover from a lost node's stand-in, and `gate.pml` says when a replica may go on without another.
Each has variants that drop one precaution, and must then fail. `ModelsTest` runs them all if `spin` and `gcc` are installed.
