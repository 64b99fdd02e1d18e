# W307: the node stopped waiting while producers still hung at a frozen broker

**Found by.** A model that tested Kafka sources at 67d68aa7.

**How it showed.** A partition's leader froze, and had a successor after 9 s. With the guide's settings, 20 paid sales were `broken` in two runs of four.

**Cause.** The wait for producers followed from the outage's length. But a request to a silent broker ends only by its own timeout, however soon another broker leads.

| client | its defaults |
| --- | --- |
| Kafka's Java producer | `request.timeout.ms` is 30 s, and a new connection may take 10 s to 30 s more |
| librdkafka, and so `kcat` | `socket.timeout.ms` is 60 s |
| both | ask who leads every 5 minutes, or after an error |

**Fix.** If a leader has changed in an outage, the node waits a full minute from its end. That is not saved, so a successor takes any trouble that is still waited for to have changed one. Other outages keep the shorter wait, since the same leaders answer again.

**A mistake on the way.** At first any trouble had the long waits. Then the death of a mere follower kept verdicts a minute behind for minutes, and W106's reproduction gave up waiting.

**The same elsewhere.** A producer that was idle in the outage still takes the frozen broker for the leader, and its next record hangs there minutes later. So while a broker with a replica is out of service, a source without `"ticks": true` stays a minute behind, until five and a half minutes after such an outage.

**Also considered.** A killed broker refuses connections, and holds up no producer. But the connector does not learn the address of a broker that is out of service, and a dead host can refuse new connections while old ones hang. So both are waited for alike.

**Tests.** `DroppedRecordsTest.aProducerThatHangsAtAFailedBrokerIsWaitedForUntilItsRequestTimesOut`, and the one after it. The simulator of sources has the fault `FREEZE_A_BROKER`.

**Cost.** After a leading broker fails, verdicts come back a minute after Kafka does. A clean handover that takes under a second costs nothing.
