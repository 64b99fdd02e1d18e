# An interrupted `lose-site` was half made, and acknowledged events were never judged

Found by a model that tested the operator's tools at 67d68aa7.

**How it showed.** `lose-site` reached some processes, but not the control log's leader. A stand-in logged the node's epochs as a gap, and `status` said to replace the site. The new journal then gave position 0, and 20 of the 40 holds that it acknowledged got no verdict.

**Cause.** A process acts on the operator's word at once, since the control log itself may be waiting for the lost site. But a successor learns only from that log that a stand-in has run, and nothing brought the word there later.

**Fix.** A stand-in already records where its gap begins before it logs any. That call now names the lost processes, and the control log records them first. Making the stand-in wait for the record was rejected: it would not mend a control log that has lost the record since.

**Test.** `LostSiteTest.aLossThatOnlyTheStandInsProcessHasHeardOfReachesTheSuccessor`.

**Cost.** A few bytes at the end of a rare call, which earlier releases ignore.
