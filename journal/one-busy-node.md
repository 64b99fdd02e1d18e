# How much one node can take

**Problem.** At full size, `one-settler` puts 1,000,000 events a second through one node. It had run at that rate only in the simulator, where
time is virtual. So we ran it on real processes, with few nodes, so that one quiet 32-core machine could hold them.

```sh
./obligo bench --workload one-settler --nodes 12 --rate RATE --rules 5000 --seconds 20 --warmup EPOCHS
```

These are all the runs, at `0ac0ee1`, with replicated journals. Half of the rate goes through the settlement node. The figures are steady ones, in ms.

| rate | warm-up | verdicts | wrong | byte / message / total / lean share, % | delay p50 / p99 / p99.9 / max | ack p99 | driver's lag p99 | cores | largest RSS, MiB |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 2,000,000 | 40 | 124 M | 0 | 7.1 / 0.07 / 69.4 / 15.4 | 39,231 / 46,047 / 50,815 / 52,991 | 23,583 | 20,111 | 20.1 | 3,897 |
| 2,000,000 | 240 | 176 M | 0 | 7.6 / 0.06 / 66.9 / 16.4 | 51,839 / 56,575 / 56,735 / 56,799 | 30,959 | 27,711 | 21.0 | 4,424 |
| 1,000,000 | 40 | 62 M | 0 | 4.3 / 0.15 / 112.5 / 9.3 | 1,495 / 3,831 / 3,935 / 4,011 | 421 | 122 | 13.8 | 1,379 |
| 1,000,000 | 240 | 88 M | 0 | 4.0 / 0.13 / 108.1 / 8.6 | 289 / 690 / 827 / 962 | 111 | 77 | 9.3 | 1,181 |

- **At the full rate it does not keep up**, and a longer warm-up does not help. Every verdict still came, and was right. Those runs' shares
  mean little, since much of their traffic came after the time that is measured.
- **At half the rate it keeps up, but misses 500 ms** for 9% of the verdicts. After the default warm-up it takes 20 s to work off its backlog.
- **Which part gives way was not found out.** The median batch was acknowledged within about a second, but the slowest were handed over 20 s or more late,
  which fits one ledger being held back. But each region here takes about 90,000 events a second, eighteen times its mean at full size, and the driver shares the machine.
  So this is no measure of the settlement node alone. [delay-tail.md](delay-tail.md) has half the rate on separate machines.
