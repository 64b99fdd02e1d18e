# A quick command line

**Problem.** `verdicts --since` should give its first line within a second. The log answers in a small part of that ([An index of the log](an-index-of-the-log.md)), but the command took a second even on a tiny log.
`-Xlog:class+load` showed why: 4,040 classes, spread over picocli, Jackson and the JDK's HTTP client, with no one step to cut.

Seconds to the first line, from a log of a few verdicts. The options were alternated seven times, on three cores that also ran the cluster, in a busy machine.

| option | median | range | verdict |
| --- | --- | --- | --- |
| as it was | 1.02 | 0.85 to 1.28 | |
| the serial collector | 1.02 | 0.86 to 1.28 | no gain |
| the quick compiler alone | 0.80 | 0.64 to 1.00 | no: a long read would lose the optimising compiler |
| an AOT cache, trained on a real read | 0.58 | 0.39 to 0.65 | no: that needs a cluster, and makes the first read take 5 s |
| as it was, in a second series | 0.97 | 0.92 to 1.01 | |
| **an AOT cache, trained on all that comes before the first request** | 0.66 | 0.65 to 0.74 | built |

`-XX:+AutoCreateSharedArchive` gained about as much, but prints errors about the launcher's module options, and needs a base archive that a release's runtime lacks.

`up`, `demo` and `machine` make the cache once for each build, in a few seconds. It takes 38 MB beside the jars. Where that folder is read-only, or no cluster has been started from it, commands start as slowly as before.

**A wrong guess.** The whole command takes 0.33 s more than its first line, whatever the option. So the first timings, of whole commands, made every option look useless.
