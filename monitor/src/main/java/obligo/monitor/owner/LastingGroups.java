package obligo.monitor.owner;

import java.util.List;
import java.util.Map;
import obligo.monitor.owner.Turns.Turn;
import obligo.monitor.plan.Plan;
import obligo.monitor.plan.RulePlan;
import obligo.verdicts.pending.EpochInstances;
import org.jspecify.annotations.Nullable;

/**
 * The groups whose open instances all have a distant deadline, or none. If they filled an owner's
 * room they would hold up its ledger and its other rules for days, or for good. Instead they leave
 * memory, and come back in turns. Each turn asks about what has happened since the last, if their
 * {@link KeptResiduals} have found room, and otherwise since they began.
 *
 * <p>Of the room that other groups leave, turns have half. The oldest keep an eighth, since their
 * deadlines come first and answers often come in order. The newest keep at least as much, since
 * most answers come soon. Before all these, rules that have a deadline and few instances keep up to
 * an eighth, since they have not filled the room.
 */
public final class LastingGroups {
  /** Room that is freed within so many epochs is better waited for. */
  private static final int DISTANT_EPOCHS = 600;

  /** News that comes later than this prolongs a turn whose work would be lost. */
  private static final int FIRST_ANSWERS_MS = 2_000;

  private static final int ROUND_PART = 2;
  private static final int OLDEST_PART = 8;
  private static final int SMALL_RULES_PART = 8;

  /** They have this part of the room whatever else wants it. With less, they are not to blame. */
  private static final int LEAST_PART = 4;

  /** Taking out so many takes some tens of milliseconds. */
  private static final int MOST_AT_ONCE = 10_000;

  private static final int CENSUS_EVERY_MS = 250;

  private final EventOwner owner;
  private final InstanceEvaluator evaluator;
  private final WaitingEntries waiting = new WaitingEntries();
  private final Turns round;

  /** Their turns are renewed for as long as no older one waits. */
  private final Turns oldest;

  /** These would have had to leave. */
  private final Turns ofSmallRules;

  private long nowMs;
  private long limitBytes;
  private boolean mayEndlessWait;
  private Census census = new Census(0, 0);
  private long censusAtMs = Long.MIN_VALUE;
  private long otherBytes;

  /** What the next is feared to take: as much as the last that left. */
  private long guessedBytes;

  private long halveGuessAtMs;

  // Those that have left lately, and what they took.
  private long leavers;
  private long leaversBytes;

  LastingGroups(EventOwner owner, InstanceEvaluator evaluator) {
    this.owner = owner;
    this.evaluator = evaluator;
    round = new Turns(evaluator);
    oldest = new Turns(evaluator);
    ofSmallRules = new Turns(evaluator);
  }

  /** Whether any are out of memory. */
  public boolean areWaiting() {
    return !waiting.isEmpty();
  }

  /** Whether some of those may have no deadline. */
  public boolean mayEndlessWait() {
    return mayEndlessWait && areWaiting();
  }

  /** How many instances are out of memory, by the name of their rule. */
  public Map<String, Long> waitingByRule() {
    return waiting.instancesByRule();
  }

  /** How many in memory have no deadline. It visits every group that may be one. */
  public long countEndlessInMemory() {
    return owner.loadedEpochs().stream()
        .filter(loadedEpoch -> !loadedEpoch.plan.bounded())
        .flatMap(loadedEpoch -> loadedEpoch.all().stream())
        .filter(TriggerInstances::isEndless)
        .count();
  }

  /** Whether they take so much of this node's memory that their leaving makes room. */
  public boolean fillTheirOwner() {
    return census().partOfBytes() * evaluator.bytes() * LEAST_PART > limitBytes;
  }

  /** The same for what this node has asked of others. */
  public boolean fillPeers() {
    return census().partOfAsks() * LEAST_PART > 1;
  }

  /**
   * Takes out those whose turn is over. Once none waits, the others may stay.
   *
   * @param limitBytes what all the evaluator's groups may take from now on
   * @return whether more turns may be over
   */
  public boolean endTurns(long limitBytes, long nowMs) {
    this.limitBytes = limitBytes;
    this.nowMs = nowMs;
    mayEndlessWait &= areWaiting();
    reviewGuess();
    for (int left = MOST_AT_ONCE; left > 0; left--) {
      Turn ofRound = round.takeEnded(nowMs);
      Turn renewable = ofRound == null ? takeRenewable() : null;
      if (ofRound != null) {
        end(ofRound);
      } else if (renewable == null) {
        return false;
      } else if (areWaiting()) {
        var _ = keepIfOldest(renewable.group());
      }
    }
    return true;
  }

  /**
   * Takes out the oldest that are not having a turn, until a quarter of their room is free. Returns
   * whether it has stopped early, and should be called again.
   */
  public boolean makeRoom(long limitBytes) {
    this.limitBytes = limitBytes;
    long room = roomBytes();
    long mostBytes = otherBytes + room / 4 * 3;
    cutShort(round, room / ROUND_PART, 1);
    cutShort(oldest, room / OLDEST_PART, 0);
    cutShort(ofSmallRules, room / SMALL_RULES_PART, 0);
    boolean noneWaited = !areWaiting();
    int left = MOST_AT_ONCE;
    for (EventOwner.LoadedEpoch loadedEpoch : owner.loadedEpochs()) {
      for (TriggerInstances group : loadedEpoch.all()) {
        if (evaluator.bytes() <= mostBytes || left == 0) {
          return left == 0;
        }
        if (group.isLive
            && !group.hasTurn
            && group.isLasting()
            && !keepIfOldest(group)
            && !((noneWaited || isDeferred(group)) && keep(group, round, ROUND_PART))
            && !isBeingJudged(group)) {
          takeOut(group);
          left--;
        }
      }
    }
    return false;
  }

  /**
   * Gives the next group its turn. Returns its work, or 0 if none waits or there is no room.
   *
   * @param evictsAtBytes beyond this it would have newer groups evicted, which might then never be
   *     judged
   */
  public long beginTurn(long evictsAtBytes) {
    if (!areWaiting()
        || (owner.hasGroupsInMemory() && evaluator.bytes() + guessedBytes > evictsAtBytes)) {
      return 0;
    }
    long room = roomBytes();
    long eachBytes = leaversBytes / Math.max(1, leavers) + Turns.BYTES_A_TURN;
    long freeBytes = limitBytes - evaluator.bytes();
    if (freeBytes > 0 && leavers > 0 && oldest.bytes() + eachBytes <= room / OLDEST_PART) {
      return begin(waiting.takeOldest(), oldest, eachBytes);
    }
    boolean allFit = waiting.size() * eachBytes < freeBytes - limitBytes / 16;
    long mostBytes = (freeBytes > 0 ? room : limitBytes / LEAST_PART) / ROUND_PART;
    return round.bytes() <= (allFit ? room : mostBytes)
        ? begin(waiting.takeNext(), round, eachBytes)
        : 0;
  }

  static boolean lasts(RulePlan rule) {
    return rule.reach().last() > DISTANT_EPOCHS;
  }

  /** Has an entry that is not in memory wait for a turn. */
  void add(EpochInstances epochInstances, int entry, Plan plan) {
    waiting.add(epochInstances.epoch(), entry);
    count(epochInstances, entry, plan, 1);
  }

  /** A group has left the evaluator, for whatever reason. */
  void forget(TriggerInstances group) {
    if (group.hasTurn) {
      round.remove(group);
      oldest.remove(group);
      ofSmallRules.remove(group);
    }
  }

  WaitingEntries waiting() {
    return waiting;
  }

  private void count(EpochInstances epochInstances, int entry, Plan plan, int change) {
    for (int slot = 0; slot < epochInstances.slots(entry); slot++) {
      if (epochInstances.isOpen(entry, slot)) {
        int rule = epochInstances.rule(entry, slot);
        waiting.count(plan.written(rule).name(), change);
        mayEndlessWait |= !plan.rules().get(rule).reach().bounded();
      }
    }
  }

  private Census census() {
    if (nowMs >= censusAtMs) {
      censusAtMs = nowMs + CENSUS_EVERY_MS;
      census = Census.of(owner.loadedEpochs(), evaluator, owner.node());
      otherBytes = (long) (evaluator.bytes() * (1 - census.partOfBytes())) + ofSmallRules.bytes();
    }
    return census;
  }

  /** What the other groups leave them. */
  private long roomBytes() {
    var _ = census();
    return Math.max(limitBytes / LEAST_PART, limitBytes - otherBytes);
  }

  private long begin(WaitingEntries.Place place, Turns turns, long usualBytes) {
    return owner.openAgain(
        place.epoch(),
        place.entry(),
        (epochInstances, plan) -> count(epochInstances, place.entry(), plan, -1),
        group ->
            turns.add(turnOf(group, Math.max(usualBytes, bytesOf(group)), 0, turns.equals(round))));
  }

  private void end(Turn turn) {
    if (needsMoreTime(turn)) {
      round.add(turnOf(turn.group(), turn.bytes(), turn.prolonged() + 1, false));
    } else if (areWaiting()) {
      takeOut(turn.group());
    }
  }

  private @Nullable Turn takeRenewable() {
    Turn ended = oldest.takeEnded(nowMs);
    return ended == null ? ofSmallRules.takeEnded(nowMs) : ended;
  }

  /** A rule is small if few of those that wait are its own, and all of these could be kept. */
  private boolean keepIfOfASmallRule(TriggerInstances group) {
    long few =
        Math.ceilDiv(Math.min(waiting.size(), roomBytes() / bytesOf(group)), SMALL_RULES_PART);
    return group.hasADeadlineOf(rule -> waitingByRule().getOrDefault(rule, 0L) < few)
        && keep(group, ofSmallRules, SMALL_RULES_PART);
  }

  private boolean keepIfOldest(TriggerInstances group) {
    return group.epoch() <= waiting.firstEpoch() && keep(group, oldest, OLDEST_PART);
  }

  /** Gives a turn to a group that is in memory, if it fits in that part of the room. */
  private boolean keep(TriggerInstances group, Turns turns, int part) {
    long bytes = bytesOf(group);
    boolean fits = turns.bytes() + bytes <= roomBytes() / part;
    if (fits) {
      turns.add(turnOf(group, bytes, 0, false));
    }
    return fits;
  }

  /** Ends the latest turns if they take far more than they now may. So many always go on. */
  private void cutShort(Turns turns, long mostBytes, int spared) {
    if (turns.bytes() > mostBytes + mostBytes / 4) {
      List<Turn> all = turns.longestFirst();
      for (int i = all.size() - 1; i >= spared && turns.bytes() > mostBytes; i--) {
        TriggerInstances group = all.get(i).group();
        if (group.isLive && !isBeingJudged(group)) {
          takeOut(group);
          if (all.get(i).isInOrder()) {
            waiting.goBackTo(group.epoch(), group.entry);
          }
        }
      }
    }
  }

  private Turn turnOf(TriggerInstances group, long bytes, int prolonged, boolean isInOrder) {
    return new Turn(
        group, nowMs, bytes, messagesOf(group), group.firstRead(), prolonged, isInOrder);
  }

  private long bytesOf(TriggerInstances group) {
    return evaluator.shareOf(group) + Turns.BYTES_A_TURN;
  }

  /**
   * Only the end of a turn corrects the guess, so one that keeps turns from beginning must fade.
   */
  private void reviewGuess() {
    if (!round.areAllOverdue()) {
      halveGuessAtMs = nowMs + Turns.TURN_MS;
    } else if (nowMs >= halveGuessAtMs) {
      guessedBytes /= 2;
      halveGuessAtMs = nowMs + Turns.TURN_MS;
    }
  }

  /** One of a small rule gets another turn instead. */
  private void takeOut(TriggerInstances group) {
    forget(group);
    if (group.isLive && keepIfOfASmallRule(group)) {
      return;
    }
    evaluator.moveOn(group);
    if (!group.isLive) {
      return;
    }
    add(group.loadedEpoch.epochInstances, group.entry, group.plan);
    leaversBytes += evaluator.shareOf(group);
    if (++leavers % 2 == 0 && leaversBytes > limitBytes) {
      leavers /= 2;
      leaversBytes /= 2;
    }
    long before = evaluator.bytes();
    evaluator.close(group);
    guessedBytes = before - evaluator.bytes();
  }

  private boolean needsMoreTime(Turn turn) {
    TriggerInstances group = turn.group();
    boolean hasNews = group.originMs > turn.sinceMs() + FIRST_ANSWERS_MS;
    boolean keepsAGain = group.firstRead() > turn.firstRead() && owner.keepsResidualsOf(group);
    return isBeingJudged(group)
        || isDeferred(group)
        || (messagesOf(group) != turn.messages()
            && !evaluator.hasCaughtUpInSlices(evaluator.frontOf(group)))
        || (hasNews && !keepsAGain && turn.prolonged() < Turns.MOST_PROLONGED);
  }

  private static boolean isBeingJudged(TriggerInstances group) {
    return group.isWoken || (group.queued != null && !group.queued.isEmpty());
  }

  private long messagesOf(TriggerInstances group) {
    long sum = 0;
    for (Dependency each = evaluator.frontOf(group).dependencies;
        each != null;
        each = each.nextOfGroup) {
      sum += each.obligation.message();
    }
    return sum;
  }

  private static boolean isDeferred(TriggerInstances group) {
    for (Dependency each = group.dependencies; each != null; each = each.nextOfGroup) {
      if (!each.isReleased && (each.obligation.isDeferred() || each.obligation.expectsCredit())) {
        return true;
      }
    }
    return false;
  }
}
