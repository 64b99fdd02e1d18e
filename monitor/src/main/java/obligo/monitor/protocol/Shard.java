package obligo.monitor.protocol;

import static java.util.Objects.requireNonNull;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import obligo.engine.Tuning;
import obligo.model.BadInput;
import obligo.monitor.obligation.GapTable;
import obligo.monitor.plan.Plans;
import obligo.monitor.time.FlushPolicy;
import org.jspecify.annotations.Nullable;

/**
 * A part of a hub that has sessions of its own, and so can work on a thread of its own. The hub's
 * main thread posts it messages and collects those that it has written, but never while {@link
 * #read} or {@link #write} is running. Those two touch nothing outside the shard.
 */
public final class Shard {
  /** The number that stands for a monitor's main thread. */
  public static final int MAIN = 0;

  public static final int LAST = Tuning.MOST_ROUTER_THREADS;

  private record Posted(int peer, byte[] message) {}

  private final int number;
  private final Sessions main;
  private final Sessions sessions;
  private final List<Posted> inbox = new ArrayList<>();

  /** At most one message for each peer, so that a slow peer holds up its session. */
  private final byte[] @Nullable [] outbox;

  private final IntArrayList written = new IntArrayList();

  /** The peers that sent a malformed message, each with what was wrong. */
  private final Map<Integer, String> spoiled = new TreeMap<>();

  private long postedBytes;
  private long dueMs = Long.MAX_VALUE;

  /** The plans, the policy and the gaps must be its own. */
  public Shard(
      int number,
      Sessions main,
      Plans plans,
      FlushPolicy policy,
      GapTable gaps,
      Sessions.Handlers handlers) {
    this.number = number;
    this.main = main;
    sessions = new Sessions(main, plans, policy, gaps, handlers, this::sendBy);
    outbox = new byte[main.participants()][];
  }

  public int number() {
    return number;
  }

  public Session with(int peer) {
    return sessions.with(peer);
  }

  /** See {@link Sessions#work}. */
  public long work() {
    return sessions.work();
  }

  /** The size of the messages that it has yet to read. */
  public long postedBytes() {
    return postedBytes;
  }

  /** When it must next read or write. */
  public long dueMs() {
    return inbox.isEmpty() ? dueMs : Long.MIN_VALUE;
  }

  /** Acts on what has been posted, until it has answers that must leave first. */
  public void read() {
    long callsToWrite = sessions.callsToWrite();
    int taken = 0;
    while (taken < inbox.size() && sessions.callsToWrite() == callsToWrite) {
      Posted each = inbox.get(taken++);
      postedBytes -= each.message.length;
      try {
        if (!spoiled.containsKey(each.peer)) {
          sessions.with(each.peer).read(each.message);
        }
      } catch (BadInput malformed) {
        spoiled.put(each.peer, String.valueOf(malformed.getMessage()));
      }
    }
    inbox.subList(0, taken).clear();
    sessions.sweepIfDue();
  }

  /** Writes the messages that are due. */
  public void write() {
    long nowMs = sessions.policy().nowMs();
    if (dueMs > nowMs) {
      return;
    }
    dueMs = Long.MAX_VALUE;
    for (int i = 0; i < sessions.all().size(); i++) {
      Session session = sessions.all().get(i);
      int peer = session.peer();
      if (hasMessage(peer) || !session.hasMessage()) {
        continue;
      }
      if (session.dueMs() <= nowMs || peer == main.self()) {
        outbox[peer] = session.write();
        written.add(peer);
      }
      dueMs = Math.min(dueMs, session.dueMs());
    }
  }

  /** Has the main thread send what has been written. */
  public void collect() {
    if (spoiled.containsKey(main.self())) {
      // No stream carries a hub's messages to itself, so only a new monitor can begin them again.
      throw new BadInput("A message of its own was malformed: " + spoiled.get(main.self()));
    }
    spoiled.forEach((peer, fault) -> main.transport().spoil(peer, fault, main.policy().nowMs()));
    for (int i = 0; i < written.size(); i++) {
      int peer = written.getInt(i);
      if (peer == main.self()) {
        main.with(peer, number).read(takeMessage(peer));
      } else {
        main.transport().sendBy(peer, main.policy().nowMs());
      }
    }
    written.clear();
  }

  Sessions sessions() {
    return sessions;
  }

  void post(int peer, byte[] message) {
    inbox.add(new Posted(peer, message));
    postedBytes += message.length;
  }

  boolean hasMessage(int peer) {
    return outbox[peer] != null;
  }

  byte[] takeMessage(int peer) {
    byte[] message = requireNonNull(outbox[peer]);
    outbox[peer] = null;
    if (sessions.with(peer).hasMessage()) {
      sendBy(peer, sessions.with(peer).dueMs());
    }
    return message;
  }

  void restarted(int peer) {
    inbox.removeIf(each -> each.peer == peer);
    postedBytes = inbox.stream().mapToLong(each -> each.message.length).sum();
    outbox[peer] = null;
    spoiled.remove(peer);
    sessions.restarted(peer);
  }

  private void sendBy(int peer, long timeMs) {
    dueMs = Math.min(dueMs, peer == main.self() ? Long.MIN_VALUE : timeMs);
  }
}
