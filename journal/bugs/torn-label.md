# A label that was torn after its first line kept a process down

**Open.** The fault check's `amnesia` found it at 03ae19af, with the seed 84479.

A folder's file `owner` was cut at byte 30 of 197. The process exited with status 2, and blamed a build "whose formats had no versions". A label that is cut anywhere else is written anew. Nothing is lost. A way round: move the folder away, as the message says.

**Cause.** Before formats had versions, a label was that line alone, and such a folder must be refused and left as it is. To tell the two apart takes a look at the folder's other files. No fix was built.

**Test.** `FolderClaimTest.norIsOneThatIsTornJustAfterItsFirstLine` is expected to fail.
