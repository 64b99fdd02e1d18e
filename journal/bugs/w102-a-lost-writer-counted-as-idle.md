# W102: a lost writer counted as idle

**Found by** a model that tested sources at e2d2d397. A shipper that was down for 85 s made 72 of 100 paid sales `broken`.

**Cause.** `SteadyWriters` forgot a writer after `max_lateness`, and never knew one that paused for over 2 s.

**Fix.** Six posts make a writer known. Once it is lost, time goes on `max_lateness` behind, as gaps, until it returns, says `last=true`, or is given up. It stays known when it returns, even for one post. Waiting for ever was rejected: every writer that ends would stop all verdicts and fill the journals.

**Cost and limits.** In that case 87 sales are now `met` and 13 `undecided`. An idle writer looks like a lost one, so it must post `until`. One that has hardly spoken is still not waited for, so the guide now names its writer.

**Test.** `CoverageTest`.
