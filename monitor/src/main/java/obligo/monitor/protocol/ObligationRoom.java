package obligo.monitor.protocol;

import it.unimi.dsi.fastutil.ints.Int2LongMap;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.ToLongFunction;
import obligo.monitor.Budget;
import obligo.monitor.HeapShare;
import obligo.monitor.obligation.IncomingObligation;

/**
 * Bounds what other monitors' obligations take of this one's heap. An obligation is never turned
 * away, since its event is saved. Instead the owners that have asked the most are told to stop, and
 * a hub passes that on from a settler to the owners whose obligations it has forwarded there.
 */
public final class ObligationRoom {
  // About what each takes of the heap, with its share of the tables.
  private static final int BYTES_AN_INCOMING = 200;
  private static final int BYTES_A_FORWARDED = 150;

  private static final long LEAST_BYTES = 64 << 10;

  /** An owner with fewer obligations than this is never told to stop. */
  private static final int FEW = 32;

  private static final int REVIEW_EVERY_MS = 500;

  /** A monitor that has no room for this one's obligations, or that speaks for one. */
  public record Crowded(int participant, Crowding crowding) {}

  private final Sessions main;
  private final Budget budget;
  private final HeapShare share;
  private long reviewAtMs = Long.MIN_VALUE;

  public ObligationRoom(Sessions main, Budget budget, HeapShare share) {
    this.main = main;
    this.budget = budget;
    this.share = share;
  }

  /**
   * Tells the owners that must stop. They go on when they are told so no longer.
   *
   * @param subformulaBytes what judging those that are formulas takes of this room
   */
  public void review(long subformulaBytes) {
    if (main.policy().nowMs() < reviewAtMs) {
      return;
    }
    reviewAtMs = main.policy().nowMs() + REVIEW_EVERY_MS;
    List<Session> sessions = main.withThoseOfShards();
    Crowding own = crowdingOf(sessions, subformulaBytes);
    if (own != Crowding.NONE) {
      // The tables also count obligations that are over.
      for (Session session : sessions) {
        session.answerer().sweep();
        session.asker().sweep();
      }
      own = crowdingOf(sessions, subformulaBytes);
    }
    Map<Integer, Crowding> byOwner = new HashMap<>();
    if (own != Crowding.NONE) {
      long formulas = sessions.stream().mapToLong(ObligationRoom::formulasOf).sum();
      long weight = subformulaBytes / Math.max(1, formulas) / BYTES_AN_INCOMING;
      blame(sessions, each -> each.answerer().size() + weight * formulasOf(each), own, byOwner);
    }
    if (subformulaBytes > 0) {
      blame(sessions, ObligationRoom::formulasOf, Crowding.NO_SUBFORMULAS, byOwner);
    }
    if (!main.isNode(main.self())) {
      passOn(sessions, Crowding.NO_SUBFORMULAS, byOwner);
      passOn(sessions, Crowding.TIGHT, byOwner);
      passOn(sessions, Crowding.FULL, byOwner);
    }
    sessions.forEach(each -> each.tell(byOwner.getOrDefault(each.peer(), Crowding.NONE)));
  }

  /** The worst that any peer has lately said. */
  public Crowded worstHeard() {
    var worst = new Crowded(main.self(), Crowding.NONE);
    for (Session session : main.all()) {
      if (session.heardCrowding().compareTo(worst.crowding) > 0) {
        worst = new Crowded(session.peer(), session.heardCrowding());
      }
    }
    return worst;
  }

  private static long formulasOf(Session session) {
    return session.answerer().count(IncomingObligation::isFormula);
  }

  private Crowding crowdingOf(List<Session> sessions, long subformulaBytes) {
    long bytesAnOutgoing = main.isNode(main.self()) ? 0 : BYTES_A_FORWARDED;
    long bytes = subformulaBytes;
    for (Session session : sessions) {
      bytes += (long) BYTES_AN_INCOMING * session.answerer().size();
      bytes += bytesAnOutgoing * session.asker().size();
    }
    budget.charge(share, bytes);
    long roomBytes = Math.max(LEAST_BYTES, budget.bytesFor(share));
    return bytes > roomBytes
        ? Crowding.FULL
        : bytes > roomBytes / 4 * 3 ? Crowding.TIGHT : Crowding.NONE;
  }

  private void passOn(List<Session> sessions, Crowding crowding, Map<Integer, Crowding> byOwner) {
    List<Integer> settlers = new ArrayList<>();
    for (Session session : sessions) {
      if (session.peerIsNode() && session.heardCrowding() == crowding) {
        settlers.add(session.peer());
      }
    }
    for (int settler : settlers.stream().distinct().toList()) {
      blame(
          sessions,
          session -> session.answerer().count(each -> each.nodes().contains(settler)),
          crowding,
          byOwner);
    }
  }

  /**
   * Chooses the peers that have at least half the average. So one that asks little is left alone,
   * and all such peers together cannot make the total more than double.
   */
  private static void blame(
      List<Session> sessions,
      ToLongFunction<Session> count,
      Crowding crowding,
      Map<Integer, Crowding> byOwner) {
    var counts = new Int2LongOpenHashMap();
    for (Session session : sessions) {
      long asked = count.applyAsLong(session);
      if (asked >= FEW) {
        counts.addTo(session.peer(), asked);
      }
    }
    long total = counts.values().longStream().sum();
    for (Int2LongMap.Entry each : counts.int2LongEntrySet()) {
      if (2 * each.getLongValue() * counts.size() >= total) {
        byOwner.merge(each.getIntKey(), crowding, (a, b) -> a.compareTo(b) > 0 ? a : b);
      }
    }
  }
}
