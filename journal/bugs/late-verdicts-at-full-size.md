# Some verdicts are late at full size

**Still open.** With 400 nodes on 200 virtual cores, about one verdict in 120 misses five epochs, on either core, by up to 2 s. After a site returns, a few take far more than 30 s to catch up.
Give the machines more cores, and keep other work off them. No test shows it, since one machine cannot hold such a cluster.

[The runs](../the-new-core-at-full-size.md) have the figures, and the causes of the much longer stalls that were mended.
