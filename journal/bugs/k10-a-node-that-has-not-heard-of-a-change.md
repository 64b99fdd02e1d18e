# K10: a node that has not heard of a changed source seals by the old settings

Recorded by a model that [attacked changed sources](../attacking-changes-and-mappings.md#a-node-that-hears-late-of-a-new-entry). Another weighed it again at 67d68aa7. **It is open.**

**How it shows.** A writer goes over to a form that only the new settings read, while its node still goes by the old ones. The node passes those records over and seals their epochs, so a rule in force can be falsely `broken`.

**Why no design mends all of it.** Take a writer that switches just before the change is made. Its node sees the same as in a run with no change, in which those records are rightly passed over. So writers need a moment from which they may switch, and the only question is how they learn of it.

`rules apply` returns at that moment: each node's journal then says that it goes by the new settings, and no later leader goes back. A program that posts the change itself got its answer earlier, and was not told so. The description of `POST /v1/rules` now says what to wait for.

| option, weighed by reading | trouble |
| --- | --- |
| Seal nothing without the control log's recent word | Every source stops while that log is away |
| Pass records over only on a recent word that names the newest change of sources, and answer the change once older words have expired | It only moves the moment to 6 s after the change, when `apply` has mostly returned. A record that is misread, and not passed over, escapes it |
| Turn the epochs since the change into gaps once the node hears | They are sealed, and other nodes have judged by them |

None of these has been built. It was listed as an assumption for a while, but only a switch *before* the change is beyond any design. One between the change and the node's hearing of it is a bug, so it is a known issue. The first option is the one to try: [all verdicts stop without the control log](limits-that-only-the-journal-had.md#the-control-log) anyway, so it costs less than it seems. The change would then have to be answered only once older words have expired.

**Test.** `SourceTermTest.aRecordThatFitsOnlySettingsWhichTheNodeHasYetToHearOfIsNotSealedOver`, marked `unheard-source`.
