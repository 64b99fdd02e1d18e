package obligo.verdicts;

import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import obligo.control.Backoff;

/**
 * Makes sure that each owner of a partition has every version of the rules. It polls the owners
 * that may lack one, and sends a version only to an owner that has just answered.
 */
final class VersionDistributor {
  private record Holder(int replica, long fencingToken, int version) {}

  private final List<Message.Version> versions;
  private final VerdictLogServer.Listener listener;
  private final Map<Integer, Holder> holders = new TreeMap<>();
  private final Backoff backoff = new Backoff();

  /** The owners that have yet to answer the last {@link #poll}, and those that have. */
  private final Set<Integer> unanswered = new HashSet<>();

  private final Set<Integer> answered = new HashSet<>();
  private long dueMs = Long.MAX_VALUE;

  /** The list holds the versions after the first, and grows. */
  VersionDistributor(List<Message.Version> versions, VerdictLogServer.Listener listener) {
    this.versions = versions;
    this.listener = listener;
  }

  void leased(int owner, int replica, long fencingToken) {
    Holder known = holders.get(owner);
    if (known == null || known.fencingToken < fencingToken) {
      holders.put(owner, new Holder(replica, fencingToken, 1));
      announce();
    }
  }

  void announce() {
    dueMs = 0;
  }

  /** Asks every owner for its version, before there is a new one. */
  void poll() {
    answered.clear();
    unanswered.addAll(holders.keySet());
    holders.forEach(this::query);
  }

  boolean haveAllAnswered() {
    return unanswered.isEmpty();
  }

  void receive(int owner, int replica, Message.VersionAck knows, long nowMs) {
    if (unanswered.remove(owner)) {
      answered.add(owner);
    }
    holders.computeIfPresent(
        owner,
        (_, holder) ->
            holder.fencingToken == knows.fencingToken() && holder.version < knows.version()
                ? new Holder(holder.replica, holder.fencingToken, knows.version())
                : holder);
    sendNext(owner, new Holder(replica, knows.fencingToken(), knows.version()), nowMs);
  }

  /** Returns when to call again. */
  long step(long nowMs) {
    if (nowMs >= dueMs) {
      dueMs = Long.MAX_VALUE;
      holders.forEach(
          (owner, holder) -> {
            if (holder.version <= versions.size()) {
              if (answered.remove(owner)) {
                sendNext(owner, holder, nowMs);
              } else {
                query(owner, holder);
              }
              dueMs = nowMs + Outbox.RESEND_MS;
            }
          });
    }
    return dueMs;
  }

  private void query(int owner, Holder holder) {
    listener.send(owner, holder.replica, new Message.VersionQuery().toBytes(), true);
  }

  private void sendNext(int owner, Holder holder, long nowMs) {
    if (holder.version >= 1 && holder.version <= versions.size()) {
      Message.Version next = versions.get(holder.version - 1);
      long what = holder.fencingToken << 32 | next.number();
      if (backoff.allows(owner, what, next.text().length, nowMs)) {
        listener.send(owner, holder.replica, next.toBytes(), true);
      }
    }
  }
}
