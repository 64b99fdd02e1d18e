# `explain` and `find` denied a logged instance

Found by a model that tested the core at 32e096cd.

**How it showed.** After a gap had replaced lost epochs, `explain` gave 404 for a broken instance of one of them, and `find` gave nothing.

**Cause.** Both asked the log only about epochs that were trimmed or not reached, and so took a journal's other epochs for complete.

**Fix.** `explain` asks the log before it denies an instance, and `find` always searches the log too.

**Tests.** `LostJournalTest.aLoggedInstanceIsFoundAndExplainedThoughAGapHasReplacedItsEvent` fails without the fix.

**Cost.** Each `find` reads the log's index.
