# Faults and overload at full size

## The first question

At `2ac8620d` an unseen workload collapsed on 40 machines with no fault, and Meridian after a site's absence. Since then the control log batches its notes, processes warm up in three sites, and a backlog returns through the live path.
One machine cannot hold 424 processes under this load, nor starve them as forty full machines do. So: **which collapses are left at `dacec842`, and where does the processor time go when they happen?**
One run of each workload on the same 40 machines of five cores, with eight more for the drivers, answers it. It is also the figure that later runs are held against.
