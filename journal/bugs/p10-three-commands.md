# P10: `fmt`, `up` and `feed`

Found by the review of `79f4c43`.

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| `fmt` left a file truncated when its write failed | it wrote into the file itself | it writes a draft with the same mode, and renames that | `CommandsTest.fmtNeverWritesIntoTheOnlyCopyOfAFile` |
| `up` would not resume a cluster while the user's folder had a typo | it compiled that folder first, though a cluster resumes with its own rules | it prints the mistake, and resumes | `CommandsTest.upGoesOnToResumeAClusterWhoseFolderHasAMistake` |
| `feed` could not be run again once epoch 0 was trimmed | the node refuses a batch that it cannot compare with what it saved | on that refusal it says so, and goes on from the node's position | `FeedTest` |

**Cost.** `fmt` needs to write in the file's folder, and parts a file from its hard links. The fix of `feed` brought [W25](w25-feed-left-out-a-restate.md).
