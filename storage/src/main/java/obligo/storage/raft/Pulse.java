package obligo.storage.raft;

import obligo.formats.ByteReader;
import obligo.formats.ByteWriter;
import obligo.storage.ProcessHealth;

/**
 * How a replica's process is doing. It is both a request and its reply, and is answered on the
 * thread that reads the network, so it waits for no disk and no other request.
 *
 * @param slowdown see {@link ProcessHealth}
 * @param hasAmpleRoom see {@link ProcessHealth#hasAmpleRoom}
 * @param isReady whether it is warm, and does not {@linkplain LeaderStrain#isResting rest}. If not,
 *     it is handed only a lead that must go
 * @param termLed the term in which it leads, or 0
 */
record Pulse(int slowdown, boolean hasAmpleRoom, boolean isReady, long termLed) {
  /** This bounds the time for which a process that hangs can keep the lead. */
  static final int MOST_SLOWDOWN = 25;

  static Pulse read(ByteReader in) {
    return new Pulse(
        in.readBelow(MOST_SLOWDOWN + 1), in.readBool(), in.readBool(), in.readVarint());
  }

  void write(ByteWriter out) {
    out.writeVarint(slowdown);
    out.writeBool(hasAmpleRoom);
    out.writeBool(isReady);
    out.writeVarint(termLed);
  }

  boolean hasRoom() {
    return slowdown <= ProcessHealth.MOST_SLOWDOWN_WITH_ROOM;
  }
}
