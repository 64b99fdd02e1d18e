# The new core at full size, on separate machines

## The question

On one machine of 32 cores, 40 real nodes run Meridian on the new core with no late verdict, in 8.8 cores. The simulator has 400 on time, but it has no threads, TLS, Raft or real packets.
One machine cannot hold 400 processes of a GiB each. So: **do 400 real nodes in four sites start, keep up and give every verdict (U2), with the control log and with partitions that span sites? How many cores do they take?**

The smallest cluster that holds them has 40 machines of 20 GiB, which come with five cores each. One run of Meridian answers it.
