package obligo.storage.raft;

import obligo.formats.ByteReader;
import obligo.formats.ByteWriter;
import obligo.storage.ProcessHealth;

/**
 * How a replica's process is doing. It is both a request and its reply, and is answered on the
 * thread that reads the network, so it waits for no disk and no other request.
 *
 * @param slowdown see {@link ProcessHealth}
 * @param keepsUp whether it is {@linkplain LeaderStrain#isBehind behind} with none of its leads,
 *     and has not {@linkplain LeaderStrain#wasStarvedLately lately} given this one up for that
 * @param isReady whether it is warm, has no slow disk, and does not {@linkplain
 *     LeaderStrain#isResting rest}. If not, it is handed only a lead that must go
 * @param termLed the term in which it leads, or 0
 */
record Pulse(int slowdown, boolean keepsUp, boolean isReady, long termLed) {
  /** This bounds the time for which a process that hangs can keep the lead. */
  static final int MOST_SLOWDOWN = 25;

  /** Two processes on machines that are equally full can differ so many times in slowdown. */
  private static final int ALIKE = 2;

  static Pulse read(ByteReader in) {
    return new Pulse(
        in.readBelow(MOST_SLOWDOWN + 1), in.readBool(), in.readBool(), in.readVarint());
  }

  void write(ByteWriter out) {
    out.writeVarint(slowdown);
    out.writeBool(keepsUp);
    out.writeBool(isReady);
    out.writeVarint(termLed);
  }

  /**
   * Whether that process is so much less starved than one with this slowdown that no noise explains
   * it.
   */
  boolean isFarQuickerThan(int otherSlowdown) {
    return ALIKE * ALIKE * slowdown <= otherSlowdown;
  }

  boolean isAboutAsQuickAs(int otherSlowdown) {
    return slowdown <= ALIKE * otherSlowdown;
  }

  boolean isWarmAndHasRoom() {
    return isReady && hasRoom();
  }

  boolean hasRoom() {
    return slowdown <= ProcessHealth.MOST_SLOWDOWN_WITH_ROOM;
  }
}
