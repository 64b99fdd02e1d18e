package obligo.engine.global;

import static obligo.model.Epochs.FOREVER;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;

/**
 * Has rules of {@code on epoch} take turns while their facts do not fit together. One that waits
 * holds no facts, and asks for them again in its turn. A rule that keeps within an equal part of
 * the room never waits, and one of the others always runs, however large it is. Rules that a late
 * node holds up give way first.
 */
final class RuleQueue {
  private static final long TURN_MS = 500;

  /** A rule that gets no further for so long gives way, since a node may be silent. */
  private static final long PATIENCE_MS = 2_000;

  /**
   * That doubles, up to so often, with each turn in which the rule's oldest instance stays open.
   */
  private static final int MOST_DOUBLINGS = 5;

  /** How a rule stood when it gave way. */
  private record Standing(long bytes, boolean isHeldUp) {
    Standing(GlobalRule rule) {
      this(rule.bytes(), rule.isHeldUp());
    }
  }

  private final SequencedMap<GlobalRule, Standing> waiting = new LinkedHashMap<>();

  /** Those whose turn it is, in the order in which they had waited. */
  private final List<GlobalRule> served = new ArrayList<>();

  /** The epoch of the oldest instance that each of them had when the turn began. */
  private final Map<GlobalRule, Long> oldestOfTurn = new HashMap<>();

  private final Map<GlobalRule, Integer> fruitlessTurns = new HashMap<>();
  private long patienceMs;
  private long epochsRead;
  private long turnBeganMs;
  private long epochOfTurn;
  private long askedMs;

  /** Until then the turn waits for late nodes. Unknown while the others have yet to answer. */
  private long graceEndsMs = FOREVER;

  /** An abandoned rule needs no facts, and so does not wait. */
  boolean has(GlobalRule rule) {
    return waiting.containsKey(rule) && !rule.isAbandoned();
  }

  boolean isTurnOver(long nowMs) {
    long lastedMs = nowMs - turnBeganMs;
    return !waiting.isEmpty()
        && lastedMs >= TURN_MS
        && (lastedMs >= patienceMs
            || (haveAllJudged() && (nowMs >= graceEndsMs || haveAllSettled())));
  }

  private boolean haveAllJudged() {
    return served.stream().allMatch(rule -> rule.isOver() || rule.hasJudged(epochOfTurn));
  }

  private boolean haveAllSettled() {
    return served.stream().allMatch(rule -> rule.isOver() || rule.settled() >= epochOfTurn);
  }

  /**
   * Late nodes get as long again as the others took. Where packets are lost, some node is late in
   * nearly every turn, and a rule that gave way at once would throw away all that it has read.
   */
  private void beginGrace(long nowMs) {
    if (graceEndsMs == FOREVER && haveAllJudged()) {
      graceEndsMs = nowMs + (nowMs - askedMs);
    }
  }

  /** Call this after the rules have been judged, with the last epoch that has instances. */
  void review(Collection<GlobalRule> rules, long roomBytes, long epoch, long nowMs) {
    long bytes = rules.stream().mapToLong(GlobalRule::bytes).sum();
    waiting.keySet().removeIf(GlobalRule::isAbandoned);
    extendTurnWhileReading(nowMs);
    beginGrace(nowMs);
    boolean isTurnOver = isTurnOver(nowMs);
    if (bytes <= roomBytes && !isTurnOver) {
      return;
    }
    List<GlobalRule> large =
        rules.stream()
            .filter(rule -> rule instanceof EpochRule && rule.bytes() > roomBytes / rules.size())
            .sorted(
                Comparator.comparing(
                        (GlobalRule rule) -> rule.isHeldUp() && served.indexOf(rule) != 0)
                    .thenComparingInt(this::rank)
                    .thenComparingLong(GlobalRule::bytes))
            .toList();
    if (isTurnOver) {
      boolean areAllHeldUp = waiting.values().stream().allMatch(Standing::isHeldUp);
      for (GlobalRule rule : large) {
        if (rule.isHeldUp() || !areAllHeldUp) {
          bytes -= rule.bytes();
          waiting.putLast(rule, new Standing(rule));
          rule.forgetFacts();
        }
      }
      beginTurn(roomBytes - bytes, epoch, nowMs);
      return;
    }
    for (int last = large.size() - 1; last > 0 && bytes > roomBytes; last--) {
      GlobalRule rule = large.get(last);
      bytes -= rule.bytes();
      if (served.remove(rule)) {
        waiting.putFirst(rule, new Standing(rule));
      } else {
        waiting.putLast(rule, new Standing(rule));
      }
      rule.forgetFacts();
    }
  }

  /**
   * A turn does not count while a rule gets on with reading the past for its oldest instance. Cut
   * short, it would begin again in each turn, and never give a verdict. It may then go on for as
   * long again.
   */
  private void extendTurnWhileReading(long nowMs) {
    long read = 0;
    for (var each : oldestOfTurn.entrySet()) {
      boolean isDecided = each.getKey().oldest().epoch() > each.getValue();
      read += isDecided ? epochOfTurn : Math.min(each.getKey().settled(), epochOfTurn);
    }
    if (read > epochsRead) {
      epochsRead = read;
      patienceMs += nowMs - turnBeganMs;
      turnBeganMs = nowMs;
    }
  }

  /** The lowest keeps its place longest. */
  private int rank(GlobalRule rule) {
    return served.contains(rule) ? served.indexOf(rule) : served.size();
  }

  private void beginTurn(long freeBytes, long epoch, long nowMs) {
    turnBeganMs = nowMs;
    askedMs = nowMs;
    graceEndsMs = FOREVER;
    epochOfTurn = epoch;
    served.clear();
    oldestOfTurn.forEach(
        (rule, oldest) -> {
          int turns = Math.min(fruitlessTurns.getOrDefault(rule, 0) + 1, MOST_DOUBLINGS);
          fruitlessTurns.put(rule, rule.oldest().epoch() > oldest ? 0 : turns);
        });
    fruitlessTurns.keySet().removeIf(GlobalRule::isOver);
    oldestOfTurn.clear();
    patienceMs = PATIENCE_MS;
    epochsRead = 0;
    long left = freeBytes;
    while (!waiting.isEmpty()
        && (served.isEmpty() || waiting.firstEntry().getValue().bytes() <= left)) {
      var next = waiting.pollFirstEntry();
      left -= next.getValue().bytes();
      served.add(next.getKey());
      oldestOfTurn.put(next.getKey(), next.getKey().oldest().epoch());
      patienceMs =
          Math.max(patienceMs, PATIENCE_MS << fruitlessTurns.getOrDefault(next.getKey(), 0));
      next.getKey().wake();
    }
  }
}
