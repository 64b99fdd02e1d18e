# Cheaper handshakes

## The problem

[At full size](faults-at-full-size.md), handshakes took 13 cores when 348 members turned to the 16 keepers of their group, and 10 cores after a site's return. The threads' samples show no single culprit: nearly every process spent 20 to 100 ms a second on them.

We timed both ends in one JVM, by the thread's own clock, for 60 peers. These are means of 20, after the first 20.

| | processor time | of which on the thread for certificates | bytes |
| --- | --- | --- | --- |
| TLS, with a new peer | 4.7 to 6.2 ms | 2.1 to 2.9 | 2,536 |
| TLS again, as it was | 4.1 to 4.3 | 2.0 to 2.1 | 2,536 |
| TLS again, resumed | 1.4 to 2.1 | 0.2 to 0.3 | 2,225 |
| DTLS, for datagrams | 7 to 11 | | |

So of the handshake threads' time, about four fifths went to keys for datagrams, which only save bytes. The 5,568 links of the keepers come to some 70 s of it, or more in processes that have made few.

## What changed

- **A link that was lost resumes its TLS session**, for up to a day, and checks no certificate. Any change of a process's identity or trust makes new contexts, so a revoked peer cannot resume.
- **A process takes part in 16 handshakes for datagrams at once, and then in four a second** (`HandshakeQueue`), whichever end begins. Links with hubs are exempt, since they must be ready when the load begins.
  The keepers so set the pace for their whole group. By arithmetic that is 64 a second, or under one core, and a keeper's links stay on TCP for up to 90 s.
- **A node probes only the known replica of a silent node**, for 30 s, since its hub tells it when a lead moves. It used to call all three after a second. So each keeper that was late, and each peer across an absence, cost two more links, which had no session to resume.
  How many of the handshakes were those is not known.

None of these has been run on many machines.

## Not taken

- **DTLS without the client's certificate**, since its flights travel inside TLS anyway. It saved only 30%.
- **To keep TCP connections through an absence.** Their retries back off, so a site would be heard up to as long again after its return.
- **To send the keepers' traffic through hubs.** Owners write to keepers too, so whole sessions would have to be relayed, and every packet would be sent twice. Hubs were that workload's bottleneck already.

## Left

A member holds 16 links for a group of any size, but **a keeper still holds one to each member**. Their first TLS handshakes come together, and take about 30 s of processor time in all. Their packets doubled that workload's bytes, which nothing here changes.
