# Seeds that are late or slow

Found by the simulator, which a model ran on 41,100 fresh crossed seeds and on every other mode while backlogs were redesigned. **Still open.** None has a false verdict, and no fix has been tried.

| seeds | how it shows | what is known |
| --- | --- | --- |
| 76109945, 76113838, 76117375, 76126606, 76231125 | A rule has ended, and its open instances become `undecided` later than the audit allows: by 46 s in the last | They fail at `8652565d` too. The cause is not traced |
| 76231875 | Three stored instances have no verdict within the run's limit. They get it if the run has 900 s | It passes at `8652565d`. We suspect [the smaller limit of a search that begins again](a-search-began-again-for-ever.md), whose older form could go on for ever |
| 76117590 | Half a verdict a second, with pieces of eight rows | The same at `8652565d` |
| 76119680 | One verdict takes 547 ms | The same at `8652565d` |
| 4 of 24 in the mode `hostile`, and 8 of 24 in `loaded` | They break the mode's checks | The six that were compared fail at `8652565d` too. Seven of `loaded` pass without the simulator's tiny limits. Those of `hostile` are not traced |

**Tests.** `CrossedTest` has 76231125 with the mark `overdue undecided`, and 76231875 with `slow search`.
