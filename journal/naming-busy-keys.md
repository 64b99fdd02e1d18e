# Naming busy keys

## The problem

A hub has two routes for obligations about a group's state: to copy each to every member, or to have the members feed it every change. In `HubRecoveryTest`, each of 16 members changes 200 keys in every epoch, and the owners ask about 64 others. Both routes are dear. After a minute's absence the hub sent 993,000 copies, where the test allows 38,400.

## The design

A feed can name a key as busy, once it has changed six times in 24 epochs. It then says no more of that key, and the hub asks that member about it.

A window may span the moment, and so have its values from both routes. A member's answer takes a key to be off unless it says otherwise. So **a key is named only at a change before which it was off**, and the hub ignores the feed for a row and a member once it has asked. No value is ever taken back.
`CoverageInvariantTest.theyAlsoDoIfAFeedNamesBusyKeys` checks that under restarts, gaps, restatements and shed pasts.

The hub begins with a plain feed. Only if that proves too dear does it sample one that names keys, and it changes over if that costs under half. A busy key is often the one that most obligations ask about, and those would otherwise all be copied. Keepers never ask for names.

| | rows a member and epoch | copies after the absence |
| --- | --- | --- |
| before: the feed was given up | 200 | 993,000 |
| named, but the hub kept each key's earlier changes | 1 | 97,472 |
| named, and those are dropped | 1 | under 38,400 |

In the second row the five earlier changes of each key filled the hub's room for feeds, so it forgot the backlog's epochs. A new row now asks the member about its whole window.

## What is left

A key that is never off is never named. Nor is one that changes less often, however many such keys there are. The hub then copies obligations, as before.
