# Verdicts are late at full size

**Still open.** With 400 nodes on 200 virtual cores, Meridian misses five epochs for more than one verdict in a hundred, and recovers slowly from the absence of a site and from a power cut. After a site's absence of 15 s, [all owners took 40 s more](../the-owner-that-seemed-stuck.md) to clear their backlog.
A workload whose rules search a group of 348 nodes overloaded the eight hubs that `place` gives it, and fell minutes behind. With [lanes](../lanes-of-a-hub.md) it keeps up in the simulator, though over 1% of its verdicts are late. [On machines](../faults-at-full-size.md#the-fourth-question) it filled nine tenths of the cores, and fell behind again.
Give the machines more cores, and keep other work off them. No test shows it, since one machine cannot hold such a cluster.

[The latest runs](../faults-at-full-size.md) have the figures. [Earlier ones](../the-new-core-at-full-size.md) have the causes of stalls that were mended.
