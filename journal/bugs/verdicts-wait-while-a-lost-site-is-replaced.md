# Verdicts wait while a lost site is replaced

**Still open.** After a site is lost, nobody stands in for its nodes from `replace` until `accept-loss`, so verdicts that need them wait. That took up to 42 s in the fault check. A way round: run the two close together.

[Losing a site](../losing-a-site.md) has the background.
