# K10: a node that has not heard of a changed source seals by the old settings

Recorded by a model that [attacked changed sources](../attacking-changes-and-mappings.md#a-node-that-hears-late-of-a-new-entry). Another weighed it again at 67d68aa7.

**How it showed.** A writer goes over to a form that only the new settings read, while its node still goes by the old ones. The node passes those records over and seals their epochs, so a rule in force can be falsely `broken`.

**Why no design mends all of it.** Take a writer that switches just before the change is made. Its node sees the same as in a run with no change, in which those records are rightly passed over. So writers need a moment from which they may switch, and the only question is how they learn of it.

That moment was when `rules apply` returned, since each node's journal then says that it goes by the new settings. A program that posted the change itself got its answer earlier.

| option, weighed by reading | trouble |
| --- | --- |
| Seal nothing without the control log's recent word | Every source stops while that log is away |
| Pass records over only on a recent word that names the newest change of sources, and answer the change once older words have expired | It only moves the moment to 6 s after the change, when `apply` has mostly returned. A record that is misread, and not passed over, escapes it |
| Turn the epochs since the change into gaps once the node hears | They are sealed, and other nodes have judged by them |

None of these was built. Only a switch *before* the change is beyond any design.

**Fix.** The node's journal [promises to stop its source](../promises-to-a-change.md) before the change is proposed, and goes on only by the settings that the control log then names. So writers may switch from the commit on. That page has the cost.

**Tests.** `ChangePromisesTest.noRecordIsReadByTheOldSettingsOnceTheChangeIsCommitted` posts the new form from the moment of the commit.
`SourceTermTest.aRecordThatFitsOnlySettingsWhichTheNodeHasYetToHearOfIsNotSealedOver` gave the node no sign of the change, which is the switch before it. It now has the promise first, and the same assertion. It does not show that the *next* term waits: with `mayBeChanged()` taken out of `mustWait()` it passes, while the test above and `ChangePromisesTest.aPromiseOutlastsARestartAndEndsOnceTheControlLogIsBack` fail.
`ChangedSourcesTest.aRuleWaitsForTheNodeThatHasNotHeardOfItsEventsEntry` changed the source of a node that was down. It now expects that to be refused, and keeps the node's promise open until it has stopped the node, so that the node surely misses the change.
