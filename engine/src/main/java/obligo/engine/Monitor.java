package obligo.engine;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import obligo.transport.Address;

/**
 * One participant's monitor, for as long as its replica leads. One thread makes all calls. A
 * monitor that has thrown must be replaced by a new one, which recovers from what is saved.
 */
public interface Monitor {
  /**
   * Takes a packet. The caller has made sure who sent it.
   *
   * @throws obligo.model.BadInput if the packet is malformed; the monitor can still be used
   */
  void receive(Address from, byte[] packet);

  /**
   * Does a bounded amount of work. Call it after packets, saved batches or replies from the log.
   *
   * @param nowMs from a clock that never goes back; it times packets, and never affects a verdict
   * @return when to call again if nothing else happens; {@code nowMs} if work is left
   */
  long step(long nowMs);

  MonitorStatus status();

  /** The same, but it may leave out the waits and costly rules, and so walk no instances. */
  default MonitorStatus briefStatus() {
    return status();
  }

  /** Whether it holds its lease, without which it judges nothing and answers nobody. */
  default boolean hasLease() {
    return true;
  }

  /**
   * Whether it has lately worked on a backlog of its own, or heard from an owner that has one. A
   * successor would have much of that work to do again.
   */
  default boolean isCatchingUp() {
    return false;
  }

  /** Whether its node should take no events, because the log's disks are short of room. */
  default boolean logIsShortOfDisk() {
    return false;
  }

  /** Whether it starts no instances because the log has no room for them. */
  default boolean logIsFull() {
    return false;
  }

  /**
   * Whether instances with no deadline wait in its journal, for want of room in its pending set.
   */
  default boolean postponesInstances() {
    return false;
  }

  /**
   * The rules of a hub whose old instances stay open until they are abandoned, since a restore has
   * opened them again and the journals have dropped what they read.
   */
  default List<String> rulesWithoutThePast() {
    return List.of();
  }

  /** Why a hub has logged nothing for some seconds for want of the control log, for an operator. */
  default Optional<String> whyTheLogWaits() {
    return Optional.empty();
  }

  /**
   * A running count of the work done so far: roughly one unit for each event, obligation, match and
   * instance that was handled. It depends only on what the monitor was given, so the simulator can
   * turn it into processor time and still repeat a run exactly.
   */
  long workDone();

  /** The part of {@link #workDone} that took no time, since workers did it beside other work. */
  default long workOverlapped() {
    return 0;
  }

  /**
   * The participants that sent a malformed message, each with what was wrong. Nothing more is read
   * from one for some seconds. Their session then starts afresh, as after a restart.
   */
  Map<Integer, String> spoiled();
}
