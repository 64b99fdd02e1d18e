# P14: `status` went blank when very many instances waited

Found on real processes.

**How it showed.** With heaps of 3 GiB and a silent ledger, `status` gave `?` for the two nodes whose instances waited, and said that nothing waited on the silent one.

**Cause.** A monitor counted its waiting instances one by one, looking up each one's rule by name. With tens of millions in memory that took seconds. The report gave up after one,
and the monitor did nothing else meanwhile.

**Fix.** Instances are counted by the number of their rule, in an array, and each rule is named once. The same run now shows all 227 million that wait.

**Test.** `CostOfStatusTest` fails if counting makes an object for each instance.

**Cost.** None. The work still grows with the instances in memory, which the heap bounds.
