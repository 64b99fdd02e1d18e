# The release at full size

## The questions

One machine cannot hold 424 processes under the full load, and has no distance between its sites. So these need forty.

1. **Does a workload that searches groups still give every verdict?** Since [it last ran](full-size-after-0-3-0.md), rules that outgrow a hub's room have come to wait, and the heaps' shares and the rules for moving a lead have changed. No smaller run fills a hub's room with a backlog.
2. **Does the program that is released give every verdict of Meridian rightly, and what does it cost?**

The method is that of [the earlier table](where-the-time-goes.md#method). **Each figure is from one run.**

## A search of groups

`random` 91006 ran at `b7d53136`, on 40 machines of eight cores. The last verdict came 99 s after the load's end, where it had taken 109 s on other machines, and the target is 15. Seven of the eight drivers had all theirs within 52 s.
They counted 246,025,557 `met` and 143,895 `broken`, which are the independent evaluator's numbers. No process logged an error. **The checksum and the delays were not worked out,** since the cluster was given back before we saw that one driver's files had not been fetched.
