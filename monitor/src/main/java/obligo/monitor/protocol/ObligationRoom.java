package obligo.monitor.protocol;

import it.unimi.dsi.fastutil.ints.Int2LongMap;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.ToLongFunction;
import obligo.engine.heap.HeapShare;
import obligo.monitor.Budget;
import obligo.monitor.obligation.IncomingObligation;
import obligo.monitor.plan.Subformula;

/**
 * Bounds what other monitors' obligations take of this one's heap. An obligation is never turned
 * away, since its event is saved. Instead the owners that have asked the most are told to stop, and
 * a hub passes that on from a settler to the owners whose obligations it has forwarded there. Until
 * that word arrives, each asker's {@link Credit} bounds what can come.
 */
public final class ObligationRoom implements Credit.Grants {
  /** About what one takes, until that can be measured. */
  private static final int USUAL_BYTES = 300;

  /** Mostly the odds of its two coders. */
  private static final int BYTES_A_SESSION = 32 << 10;

  private static final long LEAST_BYTES = 64 << 10;

  /** An owner with fewer obligations than this is never told to stop. */
  private static final int FEW = 32;

  private static final int REVIEW_EVERY_MS = 500;
  private static final int LEAST_BETWEEN_REVIEWS_MS = 100;

  /** An asker's credit may grow to so many times what it has here. */
  private static final int CREDIT_GROWTH = 8;

  /** What is held is counted again once this part of what was free may have been taken. */
  private static final int RECOUNT_PART = 16;

  /** It is overfull once it holds this part more than its room. */
  private static final int OVERFULL_PART = 8;

  /** A monitor that has no room for this one's obligations, or that speaks for one. */
  public record Crowded(int participant, Crowding crowding) {}

  /** What a settler or a hub keeps for obligations. */
  public interface Holdings {
    /** Charges its budget for so many that its sessions hold, and returns the bytes. */
    long charge(long incoming, long outgoing);

    long roomBytes();

    /** The part of the charge that is for judging those that are formulas. */
    long subformulaBytes();

    /** Lets go of those that are over. */
    void sweep();
  }

  private final Sessions main;
  private final Budget budget;
  private final Holdings holdings;
  private long reviewedMs = Long.MIN_VALUE;

  // As they were last counted, in obligations.
  private long free;
  private long held;
  private int askers;
  private long readWhenCounted;
  private boolean isOverfull;

  /** The subformulas that need other nodes. Only a review that finds little room counts them. */
  private long chains;

  /** At a hub, whether a node has yet to take what has been passed on to it. */
  private boolean awaitsANode;

  public ObligationRoom(Sessions main, Budget budget, Holdings holdings) {
    this.main = main;
    this.budget = budget;
    this.holdings = holdings;
    free = roomBytes() / USUAL_BYTES;
    main.limitCredit(this, Math.max(Credit.LEAST, equalCredit()));
  }

  /** Keeps credit in step with what has been asked. Call it between reading and writing. */
  public void follow() {
    long read = 0;
    awaitsANode = false;
    for (Sessions each : main.withShards()) {
      read += each.obligationsRead();
      awaitsANode |= !main.isNode(main.self()) && each.awaitCredit();
    }
    boolean hadRoom = free > 0;
    if (read - readWhenCounted > Math.max(0, free) / RECOUNT_PART) {
      readWhenCounted = read;
      if (count(main.withThoseOfShards()) == Crowding.FULL && hadRoom) {
        reviewUnlessWithin(LEAST_BETWEEN_REVIEWS_MS);
      }
    }
  }

  /** Tells the owners that must stop. They go on when they are told so no longer. */
  public void review() {
    reviewUnlessWithin(REVIEW_EVERY_MS);
  }

  private void reviewUnlessWithin(int ms) {
    if (main.policy().nowMs() < reviewedMs + ms) {
      return;
    }
    reviewedMs = main.policy().nowMs();
    List<Session> sessions = main.withThoseOfShards();
    budget.charge(HeapShare.SESSIONS, (long) BYTES_A_SESSION * sessions.size());
    long subformulaBytes = holdings.subformulaBytes();
    chains = 0;
    Crowding own = count(sessions);
    if (own != Crowding.NONE) {
      // The tables also count obligations that are over.
      for (Session session : sessions) {
        session.answerer().sweep();
        session.asker().sweep();
      }
      holdings.sweep();
      chains = sessions.stream().mapToLong(ObligationRoom::chainsOf).sum();
      own = count(sessions);
    }
    Map<Integer, Crowding> byOwner = new HashMap<>();
    if (own != Crowding.NONE) {
      long formulas = sessions.stream().mapToLong(ObligationRoom::formulasOf).sum();
      long weight = subformulaBytes / Math.max(1, formulas) / USUAL_BYTES;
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

  /**
   * Whether its owner must start no epochs. A peer that has stalled does not stop it: what there is
   * no credit for is withheld, until the owner is so far ahead that it asks no more.
   */
  public boolean mustWaitForAPeer() {
    return main.all().stream()
        .anyMatch(each -> each.heardCrowding() == Crowding.FULL && !each.isPeerStalled());
  }

  /**
   * Half of what is free is divided equally, and half by what the askers have here already. When
   * nothing is, those that have little still go on.
   */
  @Override
  public long roomFor(Session session) {
    long has = Math.max(session.answerer().size(), session.unacknowledged());
    if (awaitsANode && session.peerHasBacklog()) {
      return 0;
    }
    if (free <= 0) {
      return isMuch(has, askers, held) ? 0 : Credit.LEAST;
    }
    long byUse = (long) (free / 2.0 * has / Math.max(1, Math.max(has, held)));
    return 1 + equalCredit() + Math.min(CREDIT_GROWTH * has, byUse);
  }

  @Override
  public boolean isFull() {
    return free <= 0;
  }

  /**
   * Chains do not count. They wait for what their settler asks of others, so two that are full of
   * them could stop each other for good.
   */
  @Override
  public boolean isOverfull() {
    return isOverfull;
  }

  private long equalCredit() {
    return free / 2 / main.participants();
  }

  private long roomBytes() {
    return Math.max(LEAST_BYTES, holdings.roomBytes());
  }

  /** Whether a count is at least half the average of so many. */
  private static boolean isMuch(long count, int counts, long total) {
    return 2 * count * counts >= total;
  }

  private static long formulasOf(Session session) {
    return session.answerer().count(IncomingObligation::isFormula);
  }

  private static long chainsOf(Session session) {
    return session.answerer().count(ObligationRoom::isChain);
  }

  private static boolean isChain(IncomingObligation asked) {
    Subformula part = asked.template().formula();
    return part != null && part.settlerAsksOthers();
  }

  private Crowding count(List<Session> sessions) {
    long outgoing = 0;
    held = 0;
    askers = 0;
    for (Session session : sessions) {
      held += session.answerer().size();
      askers += session.answerer().size() >= FEW ? 1 : 0;
      outgoing += session.asker().size();
    }
    long bytes = holdings.charge(held, outgoing);
    long roomBytes = roomBytes();
    double withoutChains =
        chains == 0
            ? bytes
            : (bytes - holdings.subformulaBytes()) * (1 - (double) chains / Math.max(1, held));
    isOverfull = withoutChains > roomBytes + roomBytes / OVERFULL_PART;
    free = (roomBytes - bytes) / Math.max(USUAL_BYTES, held < FEW ? 0 : bytes / held);
    return bytes > roomBytes
        ? Crowding.FULL
        : bytes > roomBytes / 4 * 3 ? Crowding.TIGHT : Crowding.NONE;
  }

  /** A node that has stalled must not stop the owners, so it passes for tight. */
  private void passOn(List<Session> sessions, Crowding crowding, Map<Integer, Crowding> byOwner) {
    List<Integer> settlers = new ArrayList<>();
    for (Session session : sessions) {
      Crowding heard = session.isPeerStalled() ? Crowding.TIGHT : session.heardCrowding();
      if (session.peerIsNode() && heard == crowding) {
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
      if (isMuch(each.getLongValue(), counts.size(), total)) {
        byOwner.merge(each.getIntKey(), crowding, (a, b) -> a.compareTo(b) > 0 ? a : b);
      }
    }
  }
}
