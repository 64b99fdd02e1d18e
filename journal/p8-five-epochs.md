# P8: verdicts miss five epochs on real processes

**Open.**

**How it showed.** At `79f4c43`: up to 2.3 s just after a start, 608 ms later on, and 1.2 to 145 s at full size.

**Causes.** H8, H19 and W3 were part of it, and are fixed. Another part is want of processor time: a node's monitor has one thread, and a new process is slow until its code is compiled. Each late verdict has yet to be traced to its cause, so other defects may remain.

The fault check found two more cases. After a cold start, 16 verdicts took up to 0.87 s (`calm`, seed 688040, at `7318a02`). After a storm, on cores that were 98% busy, verdicts waited 5.5 s
(`storm-routers`, seed 172997, at `97b008b`). The node whose lead was handed back to seat 0 during the catching up finished last, so it may help not to hand a lead back while its monitor is behind.

**Test.** `DelayAndTrafficTest.verdictsAreOnTimeThroughABurstThatFillsANodesThread` is expected to fail. It shows only the want of processor time.
