# Datagrams between monitors

**Problem.** By TCP a packet costs 129 bytes beyond its payload ([link-bytes.md](link-bytes.md)). At 20,000 packets a second that was
2.5 points of a byte share of 9.6%.

## Options

Only the one in bold was built; the rest is arithmetic. All include 28 bytes of IP and UDP, and 2 for the route and the receipt.

| | bytes a packet | why not |
| --- | --- | --- |
| QUIC datagrams | about 54, and about 55 more for each ACK | an ACK is held for tens of ms, and our replies come after 100 or 200 |
| DTLS 1.2 with AES-GCM | 67 | 8 bytes of nonce in each record |
| DTLS 1.2 with ChaCha20-Poly1305 | 59 | |
| **the same, sending 1 of the header's 13 bytes** | **47** | |
| a cipher of the JDK, with keys sent over TLS | 47 | no second handshake, but a cryptographic protocol of our own |

The receiver rebuilds the header, and the JDK's engine authenticates all of it. That engine has no window against replays, and buffers
unauthenticated records of a later epoch. Taking each number once, and rebuilding the header, close both.

In one JVM with C1 only, both ends together: the first handshake takes 65 ms of CPU and later ones 7 to 18, and has 2,240 bytes. Sealing and
opening take 6 µs for 100 bytes and 23 for 1,400. An end holds 7 KB.

## Choices

- **In order and once, like the connection.** The layers above then need not know. DTLS's record number is the sequence number, and a
  repeat is the same sealed record, by TCP.
- **Any loss sends the lane back to TCP**, for a second or more, so there is no congestion control of our own. A probe, which no packet
  waits for, ends the rest.
- **Datagrams as long as TCP's segments.** A fixed 1,200 bytes would cost more than TCP from three datagrams on, where the MTU is large.
- **A socket for each link**, so that a hub's hundreds of peers do not share one buffer. No run overflowed one.
- **A receipt waits 230 ms for a ride.** With 150 ms, 17% of packets drew a bare one (10 nodes). With 230, the simulator counts none at 40
  nodes, and real runs had 5 to 7% more messages between monitors than by TCP. The price: a lost last datagram goes again after
  280 ms and a round trip, where TCP takes 200.
- **Not for copies.** By arithmetic the verdict log's would save 0.1 to 0.3 points of the total share.

## Measured

Real processes in a network namespace with an MTU of 1,500, `meridian`, replicated journals, 60 s, no wrong verdict. **The machine was
overloaded by other work throughout** (a load of 40 to 140 on 32 cores), so bytes are sound, CPU is rough, and the tail of the delay says little.
Shares are byte / message / total / lean.

| 40 nodes, 200,000 events a second, `bb80db7` | shares % | p50 / p99, ms | kB/s once settled | cores, last 40 s | RSS median / largest, MiB |
| --- | --- | --- | --- | --- | --- |
| TCP | 6.3 / 1.51 / 114.9 / 13.4 | 179 / 395 | 625 | 5.6 | 315 / 837 |
| datagrams | 5.1 / 1.50 / 113.8 / 11.0 | 149 / 375 | 505 | 5.8 | 326 / 831 |
| datagrams, after a start that stalled for 6 s | 5.9 / 1.58 / 119.1 / 12.6 | 167 / 3,279 | 504 | 6.0 | 344 / 907 |

The kernel's count was 0.990 to 0.999 of the program's. The simulator, at this size, gave 6.7% and 5.4% (`2001a0a`).

| 10 nodes, 20,000 a second, both at the same time | TCP: shares % | p50 / p99 | datagrams: shares % | p50 / p99 |
| --- | --- | --- | --- | --- |
| no loss (50 s; receipts waited 150 ms) | 8.5 / 4.03 / 119.5 / 17.8 | 160 / 519 | 6.6 / 4.24 / 117.4 / 13.8 | 163 / 548 |
| 1% lost on the monitoring port | 8.8 / 4.34 / 120.3 / 18.4 | 202 / 590 | 6.9 / 4.59 / 118.1 / 14.6 | 201 / 478 |

A pair at 0.1%, and a second at 1%, were swamped by the machine's load (p99 of 1 to 18 s, worse with datagrams), though no verdict was wrong.
In one run all UDP was dropped for 5 s, and later rejected for 5 s. Each time the worst delay was about 1 s, for a second or two, and 12 s after
the cure datagrams flowed as before.

The links' thread works harder: 274 to 290 ms a second against 259 at 40 nodes, and 143 against 90 at 10, where the code hardly gets warm.

**Not settled: the start.** All four 40-node runs with datagrams began 4 to 7 s late, and one of three without (9 s). Four rounds of 8 nodes,
with datagrams, without them, and without the benchmark's counter, side by side, stalled or did not all together. On 34 separate machines a
start with datagrams was late for two seconds, by 1.1 s at most. So it is probably the load, but it wants a quiet machine.

## What failed

- **An end that only receives never probed**, so all its receipts went by TCP, 40 a second at 10 nodes. In a pair at 16 nodes the bytes
  were the same as without datagrams. A bare receipt now brings a probe with it.
- **Waiting until a handshake had paid for itself**, at 32 to 64 packets, left links on TCP for 10 to 20 s. They live for hours, so they begin at 10 to 20.
- **Counting UDP from the kernel's totals**, less TCP's, was rejected by arithmetic: ingest is some 80 times as large, and the readings are
  not simultaneous. The benchmark uses a counter in nftables, and says "not available" without one.
