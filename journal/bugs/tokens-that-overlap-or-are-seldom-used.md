# The rest of W310: tokens that overlap, or are seldom used

Both were found by a model that attacked the fix of [W310](w310-a-revocation-left-no-gap.md).

| how it showed | cause | fix |
| --- | --- | --- |
| A writer went over to a new token in a rolling restart, and the old one was then revoked. No post was refused, but every later epoch was a gap | The old copy's last post had put its token in use again, and the new token was no longer new | A revocation alone locks out no writer that has a good token in use too. A refusal of the old one still does |
| A shipper was locked out, and a job at its address posted with the token that it had always had. The gap ended, and 44 of 344 paid sales were `broken` | A token was forgotten after a minute, and then passed for a new one | It is kept as idle while its writer has another in use, and replaces none |

**Tests.** `TokenWatchTest.aWriterThatHasAGoodTokenTooIsLockedOutOnlyByARefusal` and `aNeighbourThatPostsSeldomReplacesNoLostToken`.

**Cost.** Version 13 of `journal` has a further standing of a token. A writer that is locked out and goes back to a token of its past leaves a gap until `skip`.

**What is left.** The first post that the node remembers of a neighbour looks like the writer's return. Names in `?writer=` tell them apart.

## An address that has been quiet (late-3)

Found by a model that attacked the second fix above.

**How it showed.** A job posted, and nothing came from its host for 63 s. A shipper there then posted and lost its token. The job's next post ended the gap, and 47 of 116 paid sales were `broken`.

**Cause.** An idle token was kept only while its address had another in use.

**Fix.** It is kept until it is revoked. Each seal holds them all, and addresses may come and go, so only the 200 latest pairs of a quiet writer and a token are kept.
Asking whether the token was issued after the other was lost would need no memory. But a new token is best issued before the old one is revoked, so that does not tell either.

**Tests.** `TokenWatchTest.norDoesOneWhoseAddressHasBeenQuietSince` and `ofManyQuietAddressesTheLatestAreRememberedUntilTheirTokenIsRevoked`.

**Cost.** Up to about 10 KB more in each seal of a source by arrival whose addresses keep changing, as counted from the keys' lengths. No format changes.

**What is left.** A neighbour is forgotten once 200 others have gone quiet after it.
