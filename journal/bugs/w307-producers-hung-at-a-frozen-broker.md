# W307: the node stopped waiting while producers still hung at a frozen broker

**Found by.** A model that tested Kafka sources at 67d68aa7.

**How it showed.** A partition's leader froze, and had a successor after 9 s. With the guide's settings, 20 paid sales were `broken` in two runs of four.

**Cause.** The wait for producers followed from the outage's length. But a request to a silent broker ends only by its own timeout, however soon another broker leads.

| client | its defaults |
| --- | --- |
| Kafka's Java producer | `request.timeout.ms` is 30 s, and a new connection may take 10 s to 30 s more |
| librdkafka, and so `kcat` | `socket.timeout.ms` is 60 s |
| both | ask who leads every 5 minutes, or after an error |

**Fix.** If trouble was seen in an outage, or a leader has changed, the node waits a full minute from its end. A successor knows that from what was already saved. A time in which nobody looked, and no leader changed, keeps the shorter wait. So a restart of the connector costs no minute.

**The same elsewhere.** A producer that was idle in the outage still takes the frozen broker for the leader, and its next record hangs there minutes later. So while a broker with a replica is out of service, a source without `"ticks": true` stays a minute behind, until five and a half minutes after the outage.

**Also considered.** A killed broker refuses connections, and holds up no producer. But the connector does not learn the address of a broker that is out of service, and a dead host can refuse new connections while old ones hang. So both are waited for alike.

**Tests.** `DroppedRecordsTest.aProducerThatHangsAtAFailedBrokerIsWaitedForUntilItsRequestTimesOut`, and the one after it. The simulator of sources has the fault `FREEZE_A_BROKER`.

**Cost.** After a broker fails, verdicts come back a minute after Kafka does. A clean handover that takes under a second costs nothing.
