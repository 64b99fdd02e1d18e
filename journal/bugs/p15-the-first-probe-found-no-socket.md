# P15: a link's first probe could be sent before its socket was open

Found in a test that failed now and then.

**How it showed.** On busy cores `DatagramsTest.whenDatagramsVanishTcpCarriesEverything` failed in about one run of twenty: the link had given up on datagrams without having sent one.

**Cause.** A datagram session began as soon as it had its keys, but its socket opens one turn of the port's thread later. A frame that came in between set off the probe, which was dropped and then taken for lost.
The link stayed on TCP for a rest, at the cost of more packets. No frame was lost.

**Fix.** The session begins once the socket has opened. If it cannot, the link stays on TCP.

**Test.** `DatagramsTest.theFirstProbeWaitsForItsSocket` sends a frame at every turn of the thread. Without the fix it fails in most runs.
`UdpPathTest` shows that a session whose socket failed to open does not begin.

**Cost.** None.
