# The release at full size

## The questions

One machine cannot hold 424 processes under the full load, and has no distance between its sites. So these need forty.

1. **Does a workload that searches groups still give every verdict?** Since [it last ran](full-size-after-0-3-0.md), rules that outgrow a hub's room have come to wait, and the heaps' shares and the rules for moving a lead have changed. No smaller run fills a hub's room with a backlog.
2. **Does the program that is released give every verdict of Meridian rightly, and what does it cost?**
