# P101: two copies of a journal in one place

Found by a model that tested sites and moves at e2d2d397.

**How it showed.** A node stopped when another site than its own was lost. After `move --spread-log`, one stopped with a single machine.

**Cause.** A journal that borrowed machines did not care which sites those were in. The spread looked only at the log's groups, and skipped the check that other moves have.

**Fix.** Placed and added nodes share one order of sites. The spread first looks for sites that weaken no journal, avoids machines that hold a peer, and is refused if a group would be on fewer machines. `move` keeps journals of the kind `sites` in three. `status --data` names each journal that has such a layout already.

**Tests.** `MovesTest.spreadingTheLogWeakensNoJournal` and `noOtherSiteGetsTwoCopiesOfAJournalAndOneThatHasThemIsNamed`.

**Cost.** A spread may ask for another machine. If no choice of sites spares every journal, the log comes first, and `status` names the journal.
