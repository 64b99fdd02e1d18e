# Running the tests side by side

`./verify` had grown to 30 minutes, with most cores idle. Maven's `-T` starts a module only when those that it depends on are done, tests included, and the modules form
almost a chain. Each module ran its tests in one JVM.

It now builds and checks everything once, and then runs each module's tests by a Maven of its own that compiles nothing, with several JVMs for each. Both numbers follow the cores,
and on two cores both are 1, as before: tests of real clusters miss their moments when they are starved. No test changed.

On 32 cores, about half of them busy with other work, it took 9 min 27 s. The classes that ran were compared with the files named `*Test.java`, and were the same.
A module that has tests and runs none fails the build, so a profile that stops matching cannot pass in silence.

In the second run a test timed out, and its failed handshakes showed another cluster on its ports. Each JVM takes free ports upwards from a random start, and a process that a test has stopped leaves its ports looking free.
Two `./obligo up` at once had the same race. Whoever chooses a process's ports now holds a fourth as a sign (`PortClaims`).
A sign goes with the program that chose it, and one full run still found a port of `StoredClustersTest` taken, probably by a cluster that was resumed. Where it may, `./verify` now gives each JVM of tests a network namespace.
