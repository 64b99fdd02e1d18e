# Checking grants, sites and the store from outside

**The problem.** Grants, the single commit, the journals' recovery and the new core had been run only by their authors, and several tests had changed with them.
[earlier-fault-runs.md](earlier-fault-runs.md#from-aa824d61-to-eca768ac-8-january-2027) has the runs. There was time for a part of the suite, which was chosen by risk.

## The fault check hardly reached the store

The longest deadline of its payments was 300 epochs, and a rule needs 600 for its instances to be stored. Only the few instances with no deadline could get there. `--loans` adds four rules whose matches often fall just as an
instance moves to the store, or at its deadline. Every replica then had a store. After a log leader's kill, stored instances were up to 3.9 s late, and the others about 1 s.

## A test that had been loosened hid wrong verdicts

`RestoreTest.onePartitionFromAHistoryThatWasUndone` once required the copy to halt. When grants became short, the copy could be the longer history, and the control log halted instead. The new branch of the test sent no
more events. With events, the copy logged 50 `broken` verdicts by the undone rules. The control log answers a partition before its own halt is committed, and the cold hub took that answer for approval.

A hub now stays cold while it holds a grant that the control log has not made. One that is put back with its memory is never cold, and still uses up that grant. It cannot tell this case from a control log that was put back
alone. Reads are refused during the halt, so only `accept-loss` shows those verdicts. To stop every hub at a halt was not tried.

The other changed tests are as strict as their promises. To count a delay from the seal is what the contract says. `HaltedGroupTest` ended by sending a batch that it now saves at its start, so it sends the next one.

## Is catching up slower than in the first release?

`storm` 993347 failed by lateness. Its load and seed were run twice on each build, on five cores, to compare them. Only the first run counts in the manual.

| build | longest wait after the cold start | after the storm | result |
| --- | --- | --- | --- |
| cef1c14a | 4.8 s | 5.7 s | failed |
| 647c8a0b | 5.0 s | 0.5 s | held |
| cef1c14a | 6.4 s | 3.7 s | failed, in the cold start |
| 647c8a0b | 4.5 s | 5.5 s | failed |

After the first pair we suspected the control log. The second pair does not bear that out, and two runs each cannot rule it out. The backlog drained steadily, at 20,000 to 30,000 verdicts a second.

## Little slack between sites

With `journal: sites`, the new core's delay from the seal was 0.28 s at the median and 0.42 to 0.47 s at the 99th percentile, in stretches with no fault. So a change of rules on busy cores makes some verdicts late.
We guess that the wait for a hub's [round](rounds-and-thin-flows.md) is the part to cut. That was not measured.
