# The owner that seemed stuck

## The problem

[On 40 machines](faults-at-full-size.md#the-third-question), some verdicts of r011 came 200 s late. They were due while a site was away, and came only after a later power cut. We took that for a question that had been lost, and suspected the new relays between hubs.

## What the run's records say

The drivers had kept each owner's latest verdict of every second, and each process's events, bytes and processor time. We had read only the worst delay. The site went at second 121, and the power at 181.

| second | what happened |
| --- | --- |
| about 137 | the site is back |
| 148 | the settler s11, of that site, takes events in its own process again. Its ledger's backlog comes at two to three times the usual rate, until about 160 |
| 157 and 164 | two hubs' leads go back to that site, so their answers are void and are asked again |
| 162 | the global rules have all their verdicts of the absence, so every node answers the hubs |
| 166 to 177 | s11 takes 1.3 to 1.6 cores and sends up to six times its usual bytes. Its own late verdicts come at 174 to 177 |
| 170 to 180 | **379 of the 401 owners give their last verdicts of the absence**, mostly on holds |
| 179 and 180 | r011 gives nearly all of its own. Those of six seconds are left |

So r011 was not alone, and was not stuck. It is the largest of the regions whose home is s11, and was working through its backlog in the second in which the power went. The other 145 s were the cluster's restart.
That s11 was what the others waited for is inferred from these times. The processes' logs of that minute were lost with the power.

**What is wrong is the 40 s that all owners took after the return.** The lead's return, the ledger's backlog and the owners' backlog came one after another at one settler. That is not cured.

## The relays

We looked for a lost question anyway, and found none.

- A relay that has no credit hands its batch back, and the asker asks for the rest. That had no test, and now has one, which passed at once.
- The simulator's usual seeds have three to nine nodes, whose rules mostly read groups, so their hubs seldom relay. The mode `relayed` has 12 to 16 nodes, of which only hubs read groups. Besides the usual faults, sites are cut off with their hubs, whose leads move away and back.
  It is now one seed in eight of a campaign. Hubs relayed in each of 640 runs, and every invariant held.
