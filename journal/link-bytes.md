# What a packet costs on the wire

**Problem.** Thin flows send packets of a few hundred bytes, so what surrounds a packet weighs about as much as what is in it. The byte
share counts IP packets, with TLS, acknowledgements and handshakes.

**How it was measured.** Two ends in a network namespace of their own, 200-byte packets every 100 ms for 10 s, with the program's meter
beside the kernel's `IpExt OutOctets`. The table gives bytes beyond the payload, for each packet.

| traffic | segments a packet | JDK TLS | BoringSSL | BoringSSL, `TCP_QUICKACK` off after every read and write |
| --- | --- | --- | --- | --- |
| one way | 2.0 | 145 | 129 | 129 |
| both ways, 5 ms apart | 1.5 | 119 | 103 | 103 |
| both ways, 30 ms apart | 1.5 | 119 | 103 | 103 |
| both ways, 50 ms apart | 2.0 | 145 | 129 | 129 |

129 is 52 of IP and TCP, 22 of TLS, 3 of framing, and 52 for a bare acknowledgement.

**Choices.**

- **BoringSSL.** The JDK's records are 16 bytes longer. The test process was also smaller with it (99 MiB against 105). Netty falls back on
  the JDK where the library does not load.
- **X25519 only.** BoringSSL's default key exchange is a post-quantum hybrid: a connection and its first packet took 5,627 bytes, against
  2,954 with the JDK and 3,313 with X25519 alone. That gives up protection against a future quantum attacker who has recorded the links.
- **No socket option for acknowledgements.** The guess was that Linux would have to be told again and again to delay them. It made no
  difference (built in 8dc3b33, removed in 2e723b6). Linux holds one for about 40 ms, and a packet that goes back within that time carries it.
  So the saving lies with the monitors, in when they send. The links only make it possible, by using one connection in both directions.
- **A route in place of addresses.** Both ends know each other's seats, so one byte says from which and to which. A process then has no way
  even to write down a seat that is not its own.
- **No keep-alives.** `TCP_USER_TIMEOUT` drops a connection whose data goes unacknowledged for 4 s. An idle one costs nothing.

**The meter.** Netty's view of `TCP_INFO` ends before the segment counters, so the meter reads the raw structure. In all 15 steady runs it
equalled the kernel to the byte; over a handshake it was 68 bytes short. Under real load, one process counted 2,928,620 copy bytes where
`ss -ti` gave 2,924,020 for the connections that were still open. It counts segments as they would cross a wire, so for large messages a
count taken before segmentation offload shows fewer headers.

**Since then** busy links between monitors use datagrams, at 47 bytes: see [datagrams.md](datagrams.md).
