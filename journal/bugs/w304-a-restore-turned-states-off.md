# W304: a restore turned every state off at a source that had not yet served

Found by a model that tested restores at 67d68aa7.

**How it showed.** A node was added after a backup, or first posted to after it. Five users logged in. After the restore their requests were `broken`.

**Cause.** `"states": "off"` takes effect in the first epoch that a source watches whole. The restored journal was empty, so that was the epoch after the restore's gap. Exact writers had a cure of their own. `lost_until` had the same fault.

**Fix.** States are turned off only if the journal has forgotten no time since its first epoch. That is asked where the batch is made, so it holds for every cause of a loss.

A folder that was restored *before* a node was added had also passed for a restore of that node's journal. With this fix its states would never have begun, so a source that has not served now asks only about copies since its first epoch.

**Test.** `SourceSimulatorTest.noRestoreOrChangeMakesASealOrAStateFalse`, with `A_RESTORE_OF_AN_EMPTY_JOURNAL` and `EMPTY_DISKS_THAT_ARE_PUT_BACK`.

**Cost.** If the source had truly never served, its keys are unknown all the same. Nothing in a backup can tell that.
