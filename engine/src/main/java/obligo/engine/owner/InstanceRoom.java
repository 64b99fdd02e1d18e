package obligo.engine.owner;

import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.function.Supplier;
import obligo.engine.owner.SlowLanes.Rule;

/**
 * Keeps a node's open instances, with their triggers and answers, within a number of bytes. A rule
 * may open an instance while it holds less than is still free. So however many rules are greedy,
 * some is left for the others.
 *
 * <p>No rule can be refused while under a third is taken. Until then only a running total is kept.
 */
public final class InstanceRoom {
  /** An instance with a few obligations, without its trigger's fields and its matches. */
  public static final int INSTANCE_BYTES = 256;

  /** A rule that holds much, or mostly old instances, must leave one part in so many to others. */
  private static final int RESERVED_PART = 4;

  /** All is counted again once one part in so many has changed. */
  private static final int STALE_PART = 16;

  /** To count so many takes about a millisecond. */
  private static final int MANY_INSTANCES = 1 << 15;

  private static final class Use {
    long instances;
    long oldInstances;
    long bytes;

    /** What each took when the room last overflowed. It is expected of the next ones too. */
    long bytesEach = INSTANCE_BYTES;
  }

  private final LongSupplier share;
  private long limit;
  private Map<Rule, Use> uses = new HashMap<>();

  /** Those of the last count, and all that has been added since. */
  private long bytes;

  private long instances;
  private long countedBytes;
  private long countedAtMs;
  private long evictedAtMs = Long.MIN_VALUE;
  private boolean hasJustEvicted;

  /** Those that have just lost instances hold little for that reason alone. */
  private final Set<Rule> evictedRules = new HashSet<>();

  /** Its share may change, as when the process comes to lead another node. */
  public InstanceRoom(LongSupplier share) {
    this.share = share;
    limit = limitNow();
  }

  /** Instances are admitted by estimate, and what fills the room must not overflow it at once. */
  private long limitNow() {
    return share.getAsLong() / 8 * 7;
  }

  /** How many instances it could hold. */
  public long capacity() {
    return 1 + limit / INSTANCE_BYTES;
  }

  /** Whether a {@link #review} could change anything. */
  public boolean needsReview() {
    return isShort() || limit != limitNow();
  }

  /** By estimate, of a trigger or of what a match reports. */
  public static long bytesOf(long[] words, String[] texts) {
    long bytes = 48 + (long) Long.BYTES * words.length;
    for (String text : texts) {
      bytes += text == null ? 4 : 40L + text.length();
    }
    return bytes;
  }

  public double partTakenBy(long some) {
    return (double) some / (double) limit;
  }

  /** Notes heap that open instances have taken. */
  public void grow(long more) {
    bytes += more;
  }

  public boolean hasGrownMuch() {
    return bytes - countedBytes > limit / STALE_PART;
  }

  /** How so many matches compare with what an oversized instance should read at a time. */
  public double partOfASpan(int matches) {
    return partTakenBy((long) STALE_PART * KeptMatches.MATCH_BYTES * matches);
  }

  /** Whether a count would take long, and most of what was free at the last one still is. */
  public boolean hasSlack() {
    long free = limit - limit / RESERVED_PART - countedBytes;
    return instances > MANY_INSTANCES
        && limit == limitNow()
        && !hasJustEvicted
        && bytes - countedBytes < free / 2;
  }

  public boolean hasJustEvicted() {
    return hasJustEvicted;
  }

  /** By the last count. */
  public boolean isHalfFull() {
    return countedBytes > limit / 2;
  }

  /** Whether some rule may have to wait. */
  private boolean isShort() {
    return bytes > limit / 3 || !uses.isEmpty();
  }

  /** Takes room for one instance and returns true, if its rule may have that. */
  public boolean admit(int version, int rule) {
    long more = INSTANCE_BYTES;
    if (isShort()) {
      var own = new Rule(version, rule);
      Use use = uses.computeIfAbsent(own, _ -> new Use());
      if (use.instances > 0 && use.bytes >= freeFor(own, use)) {
        return false;
      }
      more = use.bytesEach;
      use.instances++;
      use.bytes += more;
    }
    instances++;
    bytes += more;
    return true;
  }

  /** Whether a rule may open enough instances to be worth reading their epoch for. */
  public boolean hasPlentyFor(Rule rule) {
    Use use = uses.get(rule);
    return use == null
        || (use.instances == 0 && !hasJustEvicted)
        || Math.max(use.bytesEach, use.bytes + use.bytes / 2) < freeFor(rule, use);
  }

  private long freeFor(Rule rule, Use use) {
    boolean leavesSome = isHeavy(use) || evictedRules.contains(rule);
    return limit - bytes - (leavesSome ? limit / RESERVED_PART : 0);
  }

  /** Whether a rule takes much of the room, or has mostly old instances there. */
  public boolean isHeavy(Rule rule) {
    Use use = uses.get(rule);
    return use != null && isHeavy(use);
  }

  private boolean isHeavy(Use use) {
    return use.bytes > limit / RESERVED_PART / 2 || 2 * use.oldInstances > use.instances;
  }

  /**
   * Counts what the holders take if that has changed much, and empties the largest while they take
   * more than the room.
   *
   * @param ageMs holders are old after so long, and so is the last count
   * @param isHeld whether a rule has instances that wait to be opened
   * @param oversized takes each holder that is far too large, but has no instances to spare
   */
  public void review(
      Supplier<List<InstanceHolder>> open,
      long nowMs,
      long ageMs,
      Predicate<Rule> isHeld,
      Consumer<OpenInstance> evicted,
      Consumer<InstanceHolder> oversized) {
    List<InstanceHolder> holders = open.get();
    long left = instances - holders.stream().mapToLong(InstanceHolder::open).sum();
    long oldByMs = nowMs - ageMs;
    hasJustEvicted = evictedAtMs > oldByMs;
    if (!hasJustEvicted) {
      evictedRules.clear();
    }
    long fewLeft = countedAtMs <= oldByMs ? 0 : instances / STALE_PART;
    if (limit == limitNow() && left <= fewLeft && !hasGrownMuch()) {
      return;
    }
    limit = limitNow();
    holders.stream().filter(each -> each.bytes() > 2 * bytesOf(each)).forEach(oversized);
    holders = open.get();
    long taken = holders.stream().mapToLong(this::bytesOf).sum();
    if (taken > limit / RESERVED_PART || uses.keySet().stream().anyMatch(isHeld)) {
      count(holders, oldByMs);
      long ofHeavyRules =
          uses.values().stream().filter(this::isHeavy).mapToLong(use -> use.bytes).sum();
      if (taken > share.getAsLong()
          || Math.min(taken, ofHeavyRules) > limit - limit / RESERVED_PART / 2) {
        evict(holders, taken, evicted);
        evictedAtMs = nowMs;
        hasJustEvicted = true;
        count(holders, oldByMs);
      }
    } else {
      uses.clear();
      instances = holders.stream().mapToLong(InstanceHolder::open).sum();
      bytes = taken;
    }
    countedBytes = bytes;
    countedAtMs = nowMs;
  }

  /**
   * One with a single instance of each rule would only be opened again, so it never counts as
   * large.
   */
  private long bytesOf(InstanceHolder holder) {
    long bytes = holder.bytes();
    long large = limit / RESERVED_PART / 2;
    var rules = new BitSet();
    if (bytes > large) {
      holder.forEachOpen((rule, _) -> rules.set(rule));
    }
    return rules.cardinality() == holder.open() ? Math.min(bytes, large) : bytes;
  }

  private void evict(List<InstanceHolder> holders, long taken, Consumer<OpenInstance> evicted) {
    for (Use use : uses.values()) {
      use.bytesEach = Math.max(use.bytesEach, use.bytes / Math.max(1, use.instances));
      // Those that are evicted have not ended.
      use.instances = 0;
    }
    long excess = taken - (limit - limit / RESERVED_PART);
    for (InstanceHolder largest :
        holders.reversed().stream()
            .sorted(Comparator.<InstanceHolder>comparingLong(this::bytesOf).reversed())
            .toList()) {
      if (excess > 0) {
        excess -= bytesOf(largest);
        largest.forEachOpen((rule, _) -> evictedRules.add(new Rule(largest.version(), rule)));
        largest.evict(InstanceState.HELD, evicted);
      }
    }
  }

  private void count(List<InstanceHolder> holders, long oldByMs) {
    Map<Rule, Use> before = uses;
    uses = new HashMap<>();
    Census.take(
        holders,
        this::bytesOf,
        (holder, rule, open, taken) -> {
          Use use = uses.computeIfAbsent(new Rule(holder.version(), rule), _ -> new Use());
          use.instances += open;
          use.oldInstances += holder.startedMs() <= oldByMs ? open : 0;
          use.bytes += taken;
        });
    before.forEach(
        (rule, was) -> {
          // Each instance that has ended makes it likelier that the next ones are smaller.
          Use use = uses.computeIfAbsent(rule, _ -> new Use());
          long ended = Math.max(0, was.instances - use.instances);
          long relief = was.bytesEach * ended / (4 * Math.max(1, was.instances));
          use.bytesEach = Math.max(INSTANCE_BYTES, was.bytesEach - relief);
          use.bytes = Math.max(use.bytes, use.instances * use.bytesEach);
        });
    instances = uses.values().stream().mapToLong(use -> use.instances).sum();
    bytes = uses.values().stream().mapToLong(use -> use.bytes).sum();
  }
}
