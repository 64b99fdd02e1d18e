package obligo.verdicts;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Sees to it that each owner of a partition has every edition. It asks those that may lack one
 * until they say otherwise, and sends an edition only to an owner that has just answered.
 */
final class Herald {
  private record Holder(int seat, int incarnation, int version) {}

  private final List<Message.Edition> editions;
  private final Registrar.Listener listener;
  private final Map<Integer, Holder> holders = new TreeMap<>();
  private final Backoff backoff = new Backoff();
  private long dueMs = Long.MAX_VALUE;

  /** The list holds the editions after the first, and grows. */
  Herald(List<Message.Edition> editions, Registrar.Listener listener) {
    this.editions = editions;
    this.listener = listener;
  }

  void leased(int owner, int seat, int incarnation) {
    Holder known = holders.get(owner);
    if (known == null || known.incarnation < incarnation) {
      holders.put(owner, new Holder(seat, incarnation, 1));
      announce();
    }
  }

  void announce() {
    dueMs = 0;
  }

  void hear(int owner, int seat, Message.Knows knows, long nowMs) {
    holders.computeIfPresent(
        owner,
        (_, holder) ->
            holder.incarnation == knows.incarnation() && holder.version < knows.version()
                ? new Holder(holder.seat, holder.incarnation, knows.version())
                : holder);
    if (knows.version() >= 1 && knows.version() <= editions.size()) {
      Message.Edition next = editions.get(knows.version() - 1);
      long what = (long) knows.incarnation() << 32 | next.version();
      if (backoff.allows(owner, what, next.text().length, nowMs)) {
        listener.send(owner, seat, next.toBytes(), true);
      }
    }
  }

  /** Returns when to call again. */
  long step(long nowMs) {
    if (nowMs >= dueMs) {
      dueMs = Long.MAX_VALUE;
      holders.forEach(
          (owner, holder) -> {
            if (holder.version <= editions.size()) {
              listener.send(owner, holder.seat, new Message.Inquiry().toBytes(), true);
              dueMs = nowMs + Outbox.RESEND_MS;
            }
          });
    }
    return dueMs;
  }
}
