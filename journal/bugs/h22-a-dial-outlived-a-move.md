# H22: a dial that was under way outlived its peer's move

Found by the build, in a test that failed now and then.

**How it showed.** `DeposedLeaderTest` cuts a leader off by giving it other ports. In about one run of fifty the leader stayed, and no successor came.

**Cause.** When the deployment file moved a process, its peers hung up the connection that they had. A dial that had begun just before went on to the old address, and was then kept for good.
So a process could go on talking to the old place of a peer, and never try the new one, for as long as the old place answered.

**Fix.** `Link` notes that the peer has moved since it dialled, and closes that connection as soon as it is made. The next dial goes to the new address.

**Test.** `LinksTest.aDialThatIsUnderWayWhenItsPeerMovesIsGivenUp` holds the handshake until the move is known. `DeposedLeaderTest` is unchanged.

**Cost.** One more dial, after a move.
