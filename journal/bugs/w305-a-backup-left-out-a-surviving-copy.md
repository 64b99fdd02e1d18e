# W305: a backup left out the copy that had survived a lost site

Found by a model that tested backups at 67d68aa7.

**How it showed.** Two replicas of a journal were lost with their site, and the cluster went on judging by the third. A backup was called whole. After its restore, ten acknowledged holds had no `met`, though five had had it.

**Cause.** Only leaders gave images. A journal that had lost *most* of its seats was excused, as if it had lost all.

**Fix.** The last replica of a journal gives its whole log and its state store, which is what the stand-in reads. Its log cannot change until a seat is replaced, and the pin fails if it does. Only a journal with no seat left is excused. While the survivor's process is down, a backup is partial.

**Test.** `SurvivorBackupTest`.

**Cost.** None. A backup that an earlier release made after `lose-site` still lacks that copy.
