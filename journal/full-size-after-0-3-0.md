# Full size after 0.3.0

## The questions

One machine cannot hold 424 processes under the full load, and has no distance between its sites. So these need forty.

1. **Before the work on backlogs: what do the busiest processes do under Meridian, `orders` and a searching workload, and during a start?** The last runs of `orders` have no profile.
2. **With a window at owners and one frontier for a group, does a searching workload give every verdict, and how soon after its load?** The simulator has no handshakes, collectors or starved machines.
3. **What do the cheaper saves, the shorter waits and the quicker start gain, on the same machines?**
