package obligo.engine.durable.keeper;

import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import obligo.engine.durable.rows.DurableContext;
import obligo.model.BadInput;
import obligo.protocol.Lasting;
import obligo.protocol.Lasting.Filter.Change;
import org.jspecify.annotations.Nullable;

/**
 * Brings the versions of a share's filter to its members.
 *
 * <p><b>The invariant.</b> Once a version is <b>in force</b>, no stream begins a stretch with an
 * answer that an earlier version has filtered. Only then may the past of a new row be searched,
 * since that search ends where the streams are.
 *
 * <p>A version is in force once each member has either confirmed it, and been looked up through the
 * epoch in which it did, or has taken too long. The answers of such a member are thrown away, and
 * it is asked again only behind the version, in the same session. So no absent member holds up a
 * row.
 */
final class FilterRollout {
  private static final int LEAST_PATIENCE_MS = 1_000;
  private static final int MOST_PATIENCE_MS = 64_000;

  /** A large filter is sent to all members at this pace, so that its copies fill no heap. */
  private static final int CELLS_A_MS = 8_192;

  private static final int BURST_MS = 250;
  private static final long NONE = -1;

  private record Waiter(long version, Runnable action) {}

  private static final class Member {
    final int node;
    final List<MemberStream> streams;

    /** The last version that this session has had. No other is sent until that is confirmed. */
    long sent = NONE;

    long sentAtMs;
    boolean hasConfirmed = true;

    /** No later epoch was filtered by an earlier version than the one that it has confirmed. */
    long staleThrough;

    /** It is asked for keys only once it has been sent this version. */
    long needed;

    /** It doubles whenever answers are thrown away, or a slow member might never get further. */
    int patienceMs = LEAST_PATIENCE_MS;

    Member(int node, List<MemberStream> streams) {
      this.node = node;
      this.streams = streams;
    }
  }

  private final DurableContext context;
  private final int number;
  private final Int2ObjectMap<Member> members = new Int2ObjectLinkedOpenHashMap<>();
  private final List<Member> awaited = new ArrayList<>();
  private final Deque<Waiter> waiters = new ArrayDeque<>();

  /** Null while every key is wanted. */
  private @Nullable CellList cells = new CellList();

  /** The version that had none of those cells. Each of them makes another. */
  private long base;

  private long target = NONE;
  private long inForce = NONE;
  private long beganAtMs;
  private long sendAtMs = Long.MIN_VALUE;
  private boolean maySend;

  FilterRollout(DurableContext context, int number) {
    this.context = context;
    this.number = number;
  }

  /** The list is the keeper's own, and changes. */
  void addMember(int node, List<MemberStream> streams) {
    members.put(node, new Member(node, streams));
  }

  int number() {
    return number;
  }

  /** The caller may add to them. */
  @Nullable CellList cells() {
    return cells;
  }

  void replace(@Nullable CellList next) {
    base = version() + 1;
    cells = next;
  }

  private long version() {
    return base + (cells == null ? 0 : cells.size());
  }

  /** Whether a stretch that begins now has every key. */
  boolean withholdsNothing() {
    return cells == null && inForce == base;
  }

  boolean mayAsk(int node) {
    Member member = members.get(node);
    return member.sent >= member.needed;
  }

  /** Actions run in order, each once the version of its time is in force. */
  void whenInForce(Runnable action) {
    waiters.add(new Waiter(version(), action));
  }

  void confirm(int node, long epoch) {
    Member member = members.get(node);
    if (member == null || member.hasConfirmed) {
      throw new BadInput("A node confirms a filter that it was not sent");
    }
    member.hasConfirmed = true;
    // Its predecessor may have been further, if it has lost its journal.
    member.staleThrough =
        member.streams.stream().mapToLong(MemberStream::fedThrough).reduce(epoch, Math::max);
    maySend |= member.sent < target;
  }

  void restarted(int node) {
    Member member = members.get(node);
    if (member != null) {
      member.sent = NONE;
      member.hasConfirmed = true;
      maySend = true;
    }
  }

  void step(long nowMs) {
    if (inForce == target && target < version()) {
      target = version();
      beganAtMs = nowMs;
      awaited.addAll(members.values());
      maySend = true;
    }
    if (maySend) {
      maySend = false;
      members.values().forEach(member -> sendIfDue(member, nowMs));
    }
    awaited.removeIf(member -> isUpToDate(member) || giveUpOn(member, nowMs));
    inForce = awaited.isEmpty() ? target : inForce;
    while (!waiters.isEmpty() && waiters.getFirst().version() <= inForce) {
      waiters.remove().action().run();
    }
  }

  private void sendIfDue(Member member, long nowMs) {
    if (!member.hasConfirmed || member.sent >= target) {
      return;
    } else if (sendAtMs > nowMs) {
      maySend = true;
      return;
    }
    Change change = cells == null ? Change.DROP : member.sent < base ? Change.REPLACE : Change.ADD;
    IntList lacked =
        cells == null ? IntList.of() : cells.sortedAfter((int) Math.max(0, member.sent - base));
    context.sender().accept(new Lasting.Filter(number, change, lacked), member.node);
    sendAtMs = Math.max(sendAtMs, nowMs - BURST_MS) + lacked.size() / CELLS_A_MS;
    member.sent = version();
    member.sentAtMs = nowMs;
    member.hasConfirmed = false;
  }

  private boolean isUpToDate(Member member) {
    if (!member.hasConfirmed || member.sent < target) {
      return false;
    }
    for (MemberStream stream : member.streams) {
      if (stream.isFedKeys() && stream.lookedUp() < member.staleThrough) {
        return false;
      }
    }
    member.patienceMs = Math.max(LEAST_PATIENCE_MS, member.patienceMs / 2);
    return true;
  }

  /** Returns false if it is too soon for that. */
  private boolean giveUpOn(Member member, long nowMs) {
    if (member.sent >= member.needed) {
      long sinceMs = member.hasConfirmed ? beganAtMs : Math.min(beganAtMs, member.sentAtMs);
      if (nowMs - sinceMs < member.patienceMs) {
        return false;
      }
      member.patienceMs = Math.min(MOST_PATIENCE_MS, 2 * member.patienceMs);
    }
    member.streams.forEach(MemberStream::forgetFedKeys);
    member.needed = target;
    return true;
  }
}
