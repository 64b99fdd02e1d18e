# A copy that outlived its site stranded its unsealed events

**Found by.** A model that tested the operator's tools at 00813cf4.

**How it showed.** Two of a Kafka source's three replicas were lost with their site, and replaced as the runbook says. With a lateness of 20 s, 74 of 369 sales got no verdict. With all three lost, every sale got one.

**Cause.** The survivor had saved those events, and their offsets and ids, but had not sealed them. The stand-in's gap then ended their epochs with no events, and nothing read them again. A source over HTTP lost its unsealed posts in the same way.

**Fix.** A source whose journal reaches beyond its own last seal first has `StrandedEvents` save those events again, as late ones. It marks them, so a successor goes on where that was cut short. Forgetting the offsets would have mended only topics, and was not built.
In this layout a source without named writers also did not wait for `skip`. It does now; that was found by reading.

**Test.** `LostSiteTest.aMessageThatASurvivingCopyHadYetToSealIsJudged`, and `StrandedEventsTest` for a failover in the middle. The run above then gave 278 verdicts for 278 sales, and on the new core 275 for 276.

**Cost.** The epochs that take those events are gaps too, since no entry says which of them change a state.

**Still open.** An event that the survivor had sealed, and that the verdict log had not heard of when the site was lost, gets no verdict. `LostSiteTest.soIsOneThatItHadSealedBeforeTheLogHeardOfIt` is marked for it.
In three of four more runs on the new core, the seals were two epochs ahead of the log, and one sale had no verdict. In the fourth they were level, and every sale had one.
Such an event counts as a match where it is, so saving it again would count it twice, and could give a false `broken`. A fix would have the log take instances for epochs that the stand-in has ended. Neither was built.

Nor is an event by `"arrival"` saved again, since it has no time to be late for. That was found by reading.
