package obligo.engine.catchup;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.function.Function;
import java.util.function.ObjLongConsumer;
import java.util.stream.Collectors;
import obligo.engine.owner.Handover;
import obligo.engine.owner.InstanceRoom;
import obligo.engine.owner.InstanceVisitor;
import obligo.engine.owner.SlowLanes;
import obligo.engine.owner.SlowLanes.Rule;
import obligo.engine.rules.Plans;
import obligo.model.Epochs;
import org.jspecify.annotations.Nullable;

/**
 * The instances of rules that have no time or no room for more. They are declared, but are opened
 * only once their rule's lane is empty and it has room. So they wait in the journal and the pending
 * set, take about a byte each here, and ask nothing of anybody.
 */
final class HeldRules {
  /** What each takes in the pending set, and the least that it takes here. */
  private static final int PENDING_BYTES = 4;

  private static final int LEAST_HELD_BYTES = 2;

  /** What an epoch takes in the pending set without its instances. */
  private static final int EPOCH_BYTES = 400;

  private static final int RELEASES_A_TURN = 8;

  /** A heavy rule waits for another that is at most so far behind, and has so lately moved. */
  private static final int NEAR_EPOCHS = 64;

  private static final int MOVING_MS = 8_000;

  /** Instances of one epoch that may be opened. Each has its entry above its rule. */
  record Released(long epoch, LongArrayList instances) {
    IntList entriesAndRules() {
      instances.sort(null);
      var pairs = new IntArrayList(2 * instances.size());
      for (int at = 0; at < instances.size(); at++) {
        pairs.add((int) (instances.getLong(at) >>> Integer.SIZE));
        pairs.add((int) instances.getLong(at));
      }
      return pairs;
    }
  }

  private static final class Queue {
    final ArrayDeque<HeldRun> runs = new ArrayDeque<>();

    /** When it began, or last released an instance. */
    long movedAtMs;

    Queue(long nowMs) {
      movedAtMs = nowMs;
    }
  }

  private final SlowLanes lanes;
  private final InstanceRoom room;

  /** The event type that triggers a rule. */
  private final Function<Rule, Integer> typeOf;

  /** The next to have a turn is first. A rule whose lane is overdue is here even if it has none. */
  private final SequencedMap<Rule, Queue> queues = new LinkedHashMap<>();

  private long nowMs;
  private long bytes;
  private long releases;

  /** The most that any one rule has lately had waiting. */
  private int epochs;

  HeldRules(SlowLanes lanes, InstanceRoom room, Function<Rule, Integer> typeOf) {
    this.typeOf = typeOf;
    this.lanes = lanes;
    this.room = room;
  }

  /** Begins to hold the rules whose lanes are overdue, and lets go of those that have caught up. */
  void review(long timeMs) {
    nowMs = timeMs;
    if (!lanes.isEmpty() || !queues.isEmpty()) {
      queues.values().removeIf(queue -> queue.runs.isEmpty());
      lanes.forEachOverdue((rule, _) -> queues.computeIfAbsent(rule, _ -> new Queue(nowMs)));
      epochs = queues.values().stream().mapToInt(queue -> queue.runs.size()).max().orElse(0);
    }
  }

  /** Forgets those that the durable path has taken. */
  void handOver(Handover durable) {
    queues.forEach(
        (rule, queue) -> {
          for (int left = queue.runs.size(); left > 0; left--) {
            HeldRun run = queue.runs.remove();
            HeldRun rest = leftBy(durable, run, rule.number());
            bytes += bytesOf(rest) - bytesOf(run);
            if (rest.size() > 0) {
              queue.runs.add(rest);
            }
          }
        });
  }

  private static HeldRun leftBy(Handover durable, HeldRun run, int rule) {
    if (!durable.has(run.epoch, 0, rule)) {
      return run;
    }
    var rest = new HeldRun(run.epoch);
    if (run.epoch == durable.before().epoch()) {
      run.forEach(
          entry -> {
            if (!durable.has(run.epoch, entry, rule)) {
              rest.add(entry);
            }
          });
    }
    return rest;
  }

  private static long bytesOf(HeldRun run) {
    return run.bytes() + (long) PENDING_BYTES * run.size();
  }

  /**
   * Whether instances wait here for room that the durable path would make. It would save no time
   * for a costly rule, which would no longer be late alone there.
   */
  boolean hasAnyFor(Handover durable, Plans plans) {
    return !queues.isEmpty()
        && withoutRoom().keySet().stream()
            .anyMatch(rule -> durable.takesSoon(plans.version(rule.version()).rule(rule.number())));
  }

  boolean isEmpty() {
    return queues.isEmpty();
  }

  /**
   * The heap that they take, here and in the pending set, as a part of the room for open instances.
   */
  double partOfTheRoom() {
    return room.partTakenBy(bytes + (long) EPOCH_BYTES * epochs);
  }

  double partTakenBy(long instances) {
    return room.partTakenBy(instances * (PENDING_BYTES + LEAST_HELD_BYTES));
  }

  boolean has(Rule rule) {
    return queues.containsKey(rule);
  }

  /** Whether a rule has had instances waiting since then, and has opened none of them. */
  boolean isStuckSince(Rule rule, long timeMs) {
    Queue queue = queues.get(rule);
    return queue != null && queue.movedAtMs <= timeMs && !lanes.isWaiting(rule);
  }

  /** Returns true if an instance may be opened now. Otherwise it keeps it. */
  boolean admit(int version, int rule, long epoch, int entry) {
    if ((queues.isEmpty() || !has(new Rule(version, rule))) && room.admit(version, rule)) {
      return true;
    }
    hold(new Rule(version, rule), epoch, entry);
    return false;
  }

  void hold(Rule rule, long epoch, int entry) {
    ArrayDeque<HeldRun> runs = queues.computeIfAbsent(rule, _ -> new Queue(nowMs)).runs;
    if (runs.isEmpty() || runs.getLast().epoch != epoch) {
      runs.add(new HeldRun(epoch));
      epochs = Math.max(epochs, runs.size());
    }
    HeldRun run = runs.getLast();
    bytes -= run.bytes();
    run.add(entry);
    bytes += run.bytes() + PENDING_BYTES;
  }

  /**
   * Up to so many instances of one epoch, of all the rules that wait there. Rules that are opened
   * together share their obligations, so the one that is furthest behind goes first until it has
   * joined the others. Now and then each has a turn, lest a long backlog hold up a short one.
   */
  @Nullable Released release(int most) {
    Map<Integer, Long> heavy = nextEpochsOfTheHeavy();
    List<Rule> ready =
        queues.keySet().stream()
            .filter(rule -> isReady(rule) && !isJustAheadOf(heavy, rule))
            .toList();
    if (ready.isEmpty()) {
      return null;
    }
    Rule first = ready.getFirst();
    if (++releases % RELEASES_A_TURN == 0) {
      queues.putLast(first, queueOf(first));
    } else {
      first = Collections.min(ready, Comparator.comparingLong(this::nextEpochOf));
    }
    var released = new Released(nextEpochOf(first), new LongArrayList());
    List<Rule> together =
        queues.keySet().stream()
            .filter(rule -> mayGoAlong(rule) && nextEpochOf(rule) == released.epoch)
            .toList();
    long waiting = together.stream().mapToLong(rule -> queueOf(rule).runs.getFirst().size()).sum();
    for (Rule rule : together) {
      // Each gives the same part of its own, so that an event's instances mostly stay together.
      long share = Math.ceilDiv((long) queueOf(rule).runs.getFirst().size() * most, waiting);
      // What has just overflowed the room together would do so again.
      if (!room.hasJustEvicted() || room.hasPlentyFor(rule)) {
        release(rule, released, released.instances.size() + share);
      }
    }
    return released;
  }

  /** By event type, the first epoch that waits of any rule that is heavy, and is getting on. */
  private Map<Integer, Long> nextEpochsOfTheHeavy() {
    return queues.keySet().stream()
        .filter(rule -> mayGoAlong(rule) && room.isHeavy(rule))
        .filter(rule -> queueOf(rule).movedAtMs > nowMs - MOVING_MS)
        .collect(Collectors.toMap(typeOf, this::nextEpochOf, Math::min));
  }

  /** If each took its room as that came free, heavy rules would stay apart for good. */
  private boolean isJustAheadOf(Map<Integer, Long> heavy, Rule rule) {
    long lead = nextEpochOf(rule) - heavy.getOrDefault(typeOf.apply(rule), Epochs.FOREVER);
    return lead > 0 && lead <= NEAR_EPOCHS && room.isHeavy(rule);
  }

  private long nextEpochOf(Rule rule) {
    return queueOf(rule).runs.getFirst().epoch;
  }

  private void release(Rule rule, Released released, long most) {
    Queue queue = queueOf(rule);
    HeldRun run = queue.runs.getFirst();
    bytes -= run.bytes();
    while (run.size() > 0
        && released.instances.size() < most
        && room.admit(rule.version(), rule.number())) {
      released.instances.add((long) run.take() << Integer.SIZE | rule.number());
      queue.movedAtMs = nowMs;
      bytes -= PENDING_BYTES;
    }
    bytes += run.bytes();
    if (run.size() == 0) {
      queue.runs.removeFirst();
    }
  }

  private boolean isReady(Rule rule) {
    return mayGoAlong(rule) && room.hasPlentyFor(rule);
  }

  private boolean mayGoAlong(Rule rule) {
    return !queueOf(rule).runs.isEmpty() && !lanes.isWaiting(rule);
  }

  private Queue queueOf(Rule rule) {
    return Objects.requireNonNull(queues.get(rule));
  }

  long firstEpoch() {
    return queues.values().stream()
        .flatMap(queue -> queue.runs.stream())
        .mapToLong(run -> run.epoch)
        .min()
        .orElse(Epochs.FOREVER);
  }

  /** The rules that wait for room, and not for time, each with the first epoch that waits. */
  Map<Rule, Long> withoutRoom() {
    Map<Rule, Long> firstEpochs = new HashMap<>();
    queues.forEach(
        (rule, queue) -> {
          if (!queue.runs.isEmpty() && !lanes.isWaiting(rule) && !room.hasPlentyFor(rule)) {
            firstEpochs.put(rule, queue.runs.getFirst().epoch);
          }
        });
    return firstEpochs;
  }

  void visit(InstanceVisitor visitor) {
    queues.forEach(
        (rule, queue) ->
            queue.runs.forEach(
                run -> run.forEach(entry -> visitor.visit(run.epoch, entry, rule.number()))));
  }

  void forEach(ObjLongConsumer<Rule> visitor) {
    queues.forEach((rule, queue) -> queue.runs.forEach(run -> visitor.accept(rule, run.size())));
  }
}
