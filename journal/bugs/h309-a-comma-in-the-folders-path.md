# H309: a cluster whose folder had a comma in its path never served

**Fixed.** A model found it at 67d68aa7, with a folder called `Meridian, Inc`.

**How it showed.** `up` started the processes. Every replica then failed with a stack trace, again and again, and no message spoke of the comma.

**Cause.** Ratis keeps its settings as text. It splits the folder's path at commas, and replaces `${name}` in it with a system property. With the latter a replica wrote its log outside its folder.

**Fix.** `RatisProperties` hands Ratis the folder as a file, so nothing parses it.

**The same elsewhere.** Spaces, quotes, `%`, `:`, `;`, `=`, `#`, `*`, `\` and letters beyond ASCII were tried, and work. One more kind does not: RocksDB's Java binding encodes a character beyond U+FFFF, such as an emoji, as two others, and then finds no folder. That showed only once a rule first stored an instance, or a backup with a state store was verified. The binding takes no path as bytes, and a link in the temporary folder could be cleaned away under a running store. So such a path is now refused at a process's start, with status 2 and the cause.

**Cost.** A cluster in such a folder, which ran as long as it stored no instance, must be moved.

**Test.** `OddFolderTest`.
