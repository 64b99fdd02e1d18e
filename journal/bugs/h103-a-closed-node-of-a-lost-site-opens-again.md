# H103: a closed node of a lost site opened again

Found by a model that tested the loss of a site at e2d2d397.

**How it showed.** After `replace` and `accept-loss`, instances that read the node waited for ever. On the old core they waited after `lose-site` too.

**Cause.** Only the node's journal recorded its close, so both its stand-in and its successor were open.

**Fix.** A closed journal's leader has the control log record the close. The stand-in closes at that epoch, and the successor after its gap. A record in the verdict log was the other choice, but both cores would have had to write it.

**Test.** `LostSiteTest.aClosedNodeStaysClosedWhileItsSiteIsLostAndOnceThatIsReplaced`.

**Cost.** A new record in the format `control-log`. [Two ways to lose a close](a-close-was-lost-with-its-journal.md) were fixed later.
