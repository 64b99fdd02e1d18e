# W45: `find` denied an added event at a node that had restarted

Found by a tester of the clients, on real processes.

**How it showed.** An added event was saved, the log lost its majority, and the node restarted. `find` said that no event had the value, with no note that anything was left out.

**Cause.** Until its monitor has heard from the log, a process knows only the events that the cluster started with. It took the others for undeclared ones, which a search passes over.

**Fix.** Until then it answers no inquiry about that journal, so `find` and `explain` note that no answer came from the node.

**Test.** `NewEventsTest.aRestartedNodeDoesNotDenyItWhileTheLogIsAway`.

**Cost.** Such a node's other events cannot be found meanwhile either, nor those of a node whose monitor cannot start. No format changed.
