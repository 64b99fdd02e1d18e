# W45: `find` denied an added event at a node that had restarted

Found by a tester of the clients, on real processes.

**How it showed.** An added event was saved, the log lost its majority, and the node restarted. `find` said that no event had the value, with no note that anything was left out.

**Cause.** Until its monitor has heard from the log, a process knows only the events that the cluster started with. It took the others for undeclared ones, which a search passes over.

**Fix.** Until then it answers no inquiry about that journal, so `find` and `explain` note that no answer came from the node.
A second tester cut a running monitor off while an event was added, which its process then took on the word of the log. So it also answers none while it knows more events than its monitors.

**Test.** `NewEventsTest.aRestartedNodeDoesNotDenyItWhileTheLogIsAway`, and the case after it.

**Cost.** Such a node's other events cannot be found meanwhile either, nor those of a node whose monitor cannot start. No format changed.
