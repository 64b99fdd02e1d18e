# Starting many small JVMs

A cluster on one machine is one JVM for each node, so start-up and memory are paid hundreds of times. But any replica may take
over from a busy node, so no process can be given a small heap limit.

Each row is `./obligo up` with 27 nodes and one rule (30 processes), held to 8 cores of a machine that was busy with other work.
That makes the times rough; CPU and memory are steadier. Figures are means for a process at the moment when all serve, and
several in a cell are separate runs. PSS shares each page out among the processes that map it.

| compiler | start-up cache | all serve, s | CPU, s | RSS, MiB | PSS, MiB |
| --- | --- | --- | --- | --- | --- |
| C1 and C2 | none | 23.0 | 5.5 | 148 | 126 |
| C1 and C2 | at a fixed address | 12.2 | 2.8 | 157 | 101 |
| C1 | none | 12.8, 17.8 | 2.7, 3.1 | 115, 116 | 95, 97 |
| C1 | relocated, the JVM's default | 7.7 | 1.5 | 139 | 108 |
| **C1** | **at a fixed address** | 9.3, 9.0 | 1.8, 1.7 | 139 | 85 |
| C1, with G1 for the serial collector | at a fixed address | 8.7 | 1.7 | 149 | 95 |

- The cache (an AOT cache of 66 MiB, from a run of a two-node cluster in one JVM) saves about 1.2 s of CPU for each process.
- Left to its defaults it **costs** memory: the JVM maps it at a random address and patches its pointers, so no page stays
  shared. `-XX:ArchiveRelocationMode=0` turns that loss of 12 MiB into a gain of 11, and gives up the random address.
- It raises RSS either way, since RSS counts shared pages in full. Keep that in mind when reading `max_rss_mib`.
- Making it took about 10 s. Our first threshold, 24 processes, was a guess, and made a first run on 8 cores slower (19.5 s). It is now
  made only from 8 processes to a core, which is about where one run repays it, and used whenever it is there.
- C2 costs 1 to 2.5 s of CPU and 16 to 30 MiB for each process just to start. So a process runs on C1 alone where there are two or
  more to a core, unless the deployment marks it as busy. What C1 costs under load was not measured here.

The heap starts at 48 MiB (256 if busy) and may grow to half the machine's memory, but at least 3 GiB and at most 8.
