# 1,200 processes on separate machines

**This has not been run.** It needs about 300 machines. On the day, four requests for 36 to 132 machines were refused, and 132 were then granted once, which went to the full-size runs.

What is known:

- `./obligo bench plan` for 1,200 nodes, 6,000,000 events a second and 15,000 rules, on 312 machines in four sites, takes 5.5 s and writes 8 MiB. It puts 24 log
  processes on machines of their own, and at most five nodes on any other.
- Five nodes and a driver are too much for the slowest two-core machines even at 100 nodes ([delay-tail.md](delay-tail.md)). Plan for four.
- A driver could not prepare more than about 600,000 events a second for one node: an epoch of 100,000 took 24 ms to generate, 35 to judge and 95 to weigh, on one
  thread. Those are now on different threads.
