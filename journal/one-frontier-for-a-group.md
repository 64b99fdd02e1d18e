# One frontier for a group

## The problem

[At full size](where-the-time-goes.md#a-searching-workload), with a group of 348, nodes spent 55 to 61% of their time on stored instances, above all once the load had ended. A model read the code and profiled it, and found the group's size as a factor in six places.

1. **A judgement** went through all members for their epochs, and again for each keeper's gaps. To count nodes then compared each gap with each late node.
2. **One closed member made all the others late,** since it has answered for ever. An instance that tells nodes apart then set a deadline for each member.
3. **Each close had all rows reviewed,** and a keeper told each at once, with every member's epoch.
4. **A keeper asked each closed member by itself** about the past of each new batch, and looked at all those questions in every step.
5. **An owner went through all its sources** six times in each step.
6. **Each owner that was behind had the journal read again** for it alone.

The generated workloads hid most of this in the simulator, since at a low rate an owner stores only a few instances. So we wrote small scenarios with many, which are now tests.

## Options for the judgement

| option | why or why not |
| --- | --- |
| Give plain counts only the least epoch and the union of the gaps | It is a list of forms, as that behind [W301](bugs/w301-order-at-a-group.md) was. Nor would it help `nodes` and order, which cost most |
| Share a list of gaps, as the late nodes already were | Counts of nodes, reasons and stand-ins would still walk it |
| **Share sets of nodes** | Chosen. `LateNodes` has a set for each epoch that members stand at, and `NodeGaps` one for each stretch in which the same members have a gap. Nothing is left out, so no form needs to be known |

`GroupFrontier` holds both, and is made once after each answer. Rows that were told different things, such as those for which a member was left out, get different ones. A batch in the heap shares its gaps in the same way.
A reader that overlooked a stretch's set would take the gap to be at every node, and never at none.

## The other changes

- **One deadline serves a group.** It stays until the last member has passed it, and is read whenever any does (`Crossings`). A new monitor reads all that any member has passed, so nothing new is stored.
- **Closes are told and reviewed together.** A member's gap waits 110 ms at its keeper, as silence does. Reviews begin at least 200 ms apart, and end one lap after their last cause. A burst of a second so costs about five reviews, however many nodes close.
- **The hubs answer for closed members** if most are closed, or if the windows end before the open members' epoch. A keeper turns to single members only once the hubs have answered some member through the epoch that all have fed. Before, a slow hub was enough.
- **A step goes through only the sources that have been stirred,** and a search is looked at again only after an answer.
- **The owner that is furthest behind gathers the others.** The foremost still go first. At a keeper only the two foremost streams and the last ask the member.

## Results

Each figure is from one run on a busy machine, in virtual time with no limit on cores. One owner has 2,000 instances, a third of the members are one or two epochs behind, and then all close within a second.
The times are processor time for the closes, in ms, of the whole cluster. An idle one of 350 nodes takes about 400 of those. Verdicts and reasons were the same before and after.

| the rule | 35 members: before; after | 350: before; after |
| --- | --- | --- |
| stored, `eventually` | 434; 126 | 13,565; 483 |
| stored, `always not ... after` | 1,302; 360 | 180,558; 606 |
| stored, `always nodes(...) <= 1` | 7,254; 418 | not waited for; 928 |
| stored, at the node that the trigger names | 139; 101 | 571; 454 |
| in the heap, `eventually` | 98; 107 | 583; 474 |
| in the heap, `always not ... after` | 204; 175 | 1,063; 392 |
| in the heap, `always nodes(...) <= 1` | 682; 359 | 7,403; 682 |

What each change gained by itself:

| change | method | before | after |
| --- | --- | --- | --- |
| shared sets, one deadline, and gaps that wait | `random` 91006 with 400 nodes, 10,000 events a second, only rules with triggers, and an age of 2 epochs: the closes | 41 s | 7 s |
| shared gaps in the heap | 19,000 instances of `nodes` at 350 members: the closes | 43 s | 3.1 s |
| reviews 200 ms apart | 19,000 instances, each at one of 350 nodes: work for the closes | 1,907,000 | 264,000 |
| stirred sources and searches | 91006 at 3,000 events a second, with deadlines 600 epochs longer: samples in the durable path, of about 3,900 at nodes | 1,080 | 757 |
| gathering, at a settler | `LaggingOwnersTest`: work for 16 owners, where one takes 42,000 | 489,000 | 77,000 |
| gathering, at a member | the same, where one takes 2.6 million | 21.2 million | 6.1 million |
| hubs for closed members | `SearchOfAGroupsPastTest`: batches asked of single members | 290 | 0 |

The patience with slow hubs has no measurement, and no test of its own.

**At full size,** with `random` 91006 on 320 cores, the durable path's part of the profiled nodes' steps fell from 25% to 2% under load, and from 77% to 1% after it. The first run had only the shared sets. The second also stored far fewer instances, by another change, so this does not say which did more. Neither run finished.

**The cost.** In a burst of gaps, an `undecided` can come up to 310 ms later. A deadline of a decided instance is read a few times, where it was read once. If most of a group is closed for good, each search of its past waits 700 ms longer.

## What went wrong on the way

- We wrote the search through the hubs, and took it out again as something that no workload would show. A run at full size then spent over half of the nodes' time there. With all members closed, each search had a question for each.
- A fix for [a member that returns for a moment](bugs/a-member-that-returns-for-a-moment.md) lost verdicts, and was undone.

## What is left

- [A gap still costs each stored instance of a state a match](bugs/states-of-a-group.md).
- Owners that return one after another still have a journal read once each, if the last has caught up before the next comes.
- A keeper still advances a frontier for each owner and member, and a settler looks at each owner in each step.
- A division of a group is still for good.
