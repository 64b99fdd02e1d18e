# A label that was torn after its first line kept a process down

The fault check's `amnesia` found it at 03ae19af, with the seed 84479.

A folder's file `owner` was cut at byte 30 of 197. The process exited with status 2, and blamed a build "whose formats had no versions". A label that is cut anywhere else was written anew. Nothing was lost.

**Cause.** Before formats had versions, a label was that line alone, and such a folder must be refused and left as it is.

**Fix.** Each folder has a second copy, `owner-spare`. A first line alone counts as torn if that is there, or `control-position`, which only builds with versions write. The spare also says whose folder it is, where a torn label used to be replaced unchecked.

**Test.** `FolderClaimTest.norIsOneThatIsTornJustAfterItsFirstLine`, and the two after it.
