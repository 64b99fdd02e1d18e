# P8: verdicts miss five epochs on real processes

**Open.**

**How it showed.** At `79f4c43`: up to 2.3 s just after a start, 608 ms later on, and 1.2 to 145 s at full size.

**Causes.** H8, H19 and W3 were part of it, and are fixed. Another part is want of processor time: a node's monitor has one thread, and a new process is slow until its code is compiled. The delays have not been measured again since those fixes, so other defects may remain.

**Test.** `DelayAndTrafficTest.verdictsAreOnTimeThroughABurstThatFillsANodesThread` is expected to fail. It shows only the want of processor time.
