# X6: one `find` over large texts killed the node's process

Found by the review of `79f4c43`.

**How it showed.** 200 events each had a text of a million characters. `find --limit 200` for their account filled a heap of 3 GiB.

**Cause.** A search counted its hits and not their bytes, and each hit held its event whole. The process that gathered the nodes' answers also kept every hit of every node until the last had come.

**Fix.** Hits have their long texts cut, as evidence does. A node stops at 1 MiB of hits, and the gathering process keeps only the newest as answers come. To tell which rules a hit triggers, the texts in their tests are cut in the same way. So an event of over 1 MiB now shows its instances too, which it did not before.

**Test.** `CostOfRequestsTest.aSearchCutsLongTextsAndStillKnowsWhatTheyTrigger`.

**Cost.** `find` shows 200 characters of a long text, with its length and digest. `explain` shows its trigger whole, and cuts the events that it quotes.

## The other inquiries

**How it showed.** 150 requests at once for one event of 13 MB, at `/v1/inquiries/event`, filled a heap of 1.5 GiB. And an answer at `/v1/inquiries/matches`, which `explain` gets from every node that it reads, could hold such an event 16 times.

**Cause.** One thread read the events, but each answer was then written out, side by side with the others, before its memory was counted. An answer that did not fit needed only 256 KiB of its token's share,
which each refused request gave back. And each node quoted 16 matching events whole.

**Fix.** The thread that reads a journal also writes the answer out and counts it, before it reads the next. An answer that does not fit needs an eighth of the memory for requests, or gets 429. Quoted events have their long texts cut.

**Tests.** `LargeEventsTest`, `RequestTest.whatARefusedRequestGivesBackDoesNotLetAnotherHugeAnswerIn` and `CostOfRequestsTest.theMatchesOfAnInquiryAreQuotedWithLongTextsCut`.

**Cost.** A large answer gets 429 sooner while its token has other requests under way. So does an inquiry for an event that has waited two seconds for its turn: without that, 150 of them kept all other inquiries waiting until they timed out. `InquiryQueueTest` shows that, and the same now goes for an inquiry for matches. One for subformulas that has waited as long no longer asks the monitor.

## Answers that are passed on

**How it showed.** By reading. A process that passed on an inquiry, an `explain` or a request for the rules read the leader's answer whole, and only then counted it. So did `explain` with its trigger.

**Fix.** The answer is counted by its `Content-Length` before any of its body is read (`PeerAnswer`).

Two more faults were found on the way. The call to a paused seat kept its thread and socket for up to 25 s after another seat had answered; now it is hung up on (`FirstAnswer`).
And any number of answers as large as the rules could be made at once, uncounted, at `/v1/rules/N`, `/v1/catalog`, `/v1/schema` and `/metrics`; now four of each are (`AnswerLimit`).

**Tests.** `PassedOnTest` and `RequestTest`. No test floods those four routes.

**Cost.** A request for one of those four gets 429 if it has waited 5 s for its turn.
