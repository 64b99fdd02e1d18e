# How a ledger notices that its node has moved

**Problem.** A dead process refuses connections, but a paused or cut-off one just says nothing, and so does a healthy one
whose disk is slow. Failover must fit in 3 s, of which the election takes about one.

**Options.** A timeout of about a second would fit, but under overload it sends every slow request again, to a node
that is already behind. It was not built for ledgers. Instead the request stays in flight, and every 200 ms the ledger asks
the other replicas for the node's position, which only a leader answers with 200. It moves on evidence, and a slow leader
gets each batch once (`LedgerTest.staysWithALeaderThatIsOnlySlow`). A subscriber does use a timeout: the server sends
keep-alives, and starting again from a cursor is cheap.

**Measured** on five real processes on one busy machine, with one ledger sealing an epoch every 100 ms. The node's leader
was paused three times and killed three times, and the figure is the slowest acknowledgement of each round. This is ingest
alone: the monitors did no work yet.

| fault | slowest acknowledgement, ms |
| --- | --- |
| none | 18 |
| SIGSTOP for 4.5 s | 901, 1,426, 1,032 |
| SIGKILL | 1,266, 1,429, 1,756 |

In one more run, with the monitors at work and the machine overloaded, a subscriber followed the log while one log process was
paused for 5 s and the two others were killed in turn. It got each of 25,002 verdicts once, in the order of a later reading.
Its longest wait between two verdicts was 2.8 s.

**CPU.** The JDK's HTTP client, against a server that only acknowledges, for 15 s after 20 s of warming up, whole process:

| load | % of a core |
| --- | --- |
| 4 ledgers of 130,000 events a second | 11.3 |
| 40 ledgers of 5,000 | 15.1, 16.1, 17.1 |
| the same, with the client's default thread pool in place of running its steps inline | 21.3, 23.5 |

Small ledgers cost about 0.4 ms a request. That is light enough, so no other HTTP library was tried.
