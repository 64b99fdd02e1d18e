# Seeds that are late or slow

Found by the simulator, which a model ran on 41,100 fresh crossed seeds and on every other mode while backlogs were redesigned. **Still open, in part.** None has a false verdict.

| seeds | how it shows | what is known |
| --- | --- | --- |
| 76113838, 76126606, 76231125 | A rule has ended, and its open instances become `undecided` later than the audit allows: by 46 s in the last | **Fixed.** The instance shared an obligation with a rule that read further, and awaited all of that, with an alarm for an epoch that had passed. It now awaits nothing beyond its rule's end |
| 76109945, 76117375 | The same, by 9 and 3 s | **Fixed.** Both rules have an `always` with no window that reads no atom without end. Monitors and explanations went by the plan, and so took them for rules with a deadline. They now go by the rule as it is written, as the manual does. The cost is that a later epoch can no longer decide such an instance |
| 76231875 | Three stored instances have no verdict within the run's limit. They get it if the run has 900 s | Traced: no search goes round in circles, as we had suspected. A feed searches eight pieces at a time, which here are 64 matches, and each search takes 1 to 2 s. So a row or two are included at a time. With the usual limits those are 131,072 matches |
| 76117590 | Half a verdict a second, with pieces of eight rows | The same at `8652565d` |
| 88130546 | With a heap for one event at a time, 40 verdicts are missing at the limit of 100 s | All come if the run has longer: it takes about 105 s, and took about 85 s at `c0e0b436`. It came with `54336b73`, since when a router has only what the hub's global rules and other routers leave of its room, which here is tiny. The last verdict comes at 104.1 s of the run before that commit, at 123.2 s with it, and at 126.4 s at `3f7c3af6`. It is 104.1 s again if that commit's `HubRooms` gives a router its whole room. That is no fix, since the bound keeps a hub within its heap |
| 76119680 | One verdict takes 547 ms | The same at `8652565d` |
| 4 of 24 in the mode `hostile`, and 8 of 24 in `loaded` | They break the mode's checks | The six that were compared fail at `8652565d` too. Seven of `loaded` pass without the simulator's tiny limits. Those of `hostile` are not traced |

At `9c80cfb8`, 4 of the 24 `hostile` seeds from 10,000,000,200 failed. All four are [hot keys](a-costly-rule-can-delay-others-on-the-new-core.md), beside which a verdict took 512 to 565 ms. Seed 10,000,000,216 no longer leaves instances open after its rule's removal, though no fix was aimed at that.
Of the 24 `loaded` seeds from 1,000, ten failed: eight did not end, and two lacked verdicts. [Those verdicts are only late](the-new-core-under-load-and-loss.md#the-24-seeds-from-1000), as at `c0e0b436`, and all 24 pass once the slow ones have the usual thresholds.

**Tests.** `CrossedTest` has 76231125 and 76117375, which pass, and 76231875 with `slow search`. That one may pass: it ends so close to its limit that quicker leases tipped it, and its cause is not fixed.

## Two of 10,000 further seeds

A model ran 10,000 crossed seeds from 89000000 at `3f7c3af6`. Two failed, and both fail in the same way at `c0e0b436`. Neither gives a false `met` or `broken`, and **neither has been traced.** `CrossedTest` has both, marked.

| seed | what happens |
| --- | --- |
| 89004709 | An instance of `eventually[0,10] live(...)` at a group is logged as `undecided`, though its own epoch shows it to be met |
| 89009913 | An instance that is met has no verdict before the nodes close |
