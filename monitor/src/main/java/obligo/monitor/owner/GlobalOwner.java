package obligo.monitor.owner;

import static obligo.model.Epochs.FOREVER;

import it.unimi.dsi.fastutil.HashCommon;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Predicate;
import obligo.formats.ByteReader;
import obligo.formats.ByteWriter;
import obligo.language.Rule;
import obligo.language.Rulebook;
import obligo.language.Trigger;
import obligo.monitor.logic.CoreFormula;
import obligo.monitor.logic.Reach;
import obligo.monitor.plan.Plan;
import obligo.monitor.plan.Plans;
import obligo.monitor.plan.RulePlan;
import obligo.verdicts.VerdictProducer;
import obligo.verdicts.pending.EpochInstances;
import obligo.verdicts.pending.PendingInstances;
import org.jspecify.annotations.Nullable;

/** Owns a hub's share of the rules of {@code on epoch} and {@code on start}. */
public final class GlobalOwner {
  private static final int MOST_EPOCHS_A_STEP = 256;

  /** So long before its first epoch a group of instances asks for what it will read. */
  private static final int ASK_AHEAD_EPOCHS = 12;

  /** A block is so many times as long as a node may lag. Longer ones are asked for less often. */
  private static final int LAGS_A_BLOCK = 8;

  private static final int LONGEST_BLOCK = 1 << 20;

  /** A group with its obligations, which it may drop while it waits. */
  private static final int BYTES_A_GROUP = 1_000;

  /** While no node is late a rule has fewer groups than this, and they always have room. */
  private static final int GROUPS_A_RULE = 8;

  /** This part of the room is for old epochs whose verdicts are on their way to the log. */
  private static final int OLD_VERDICTS_PART = 4;

  /** A rule with fewer runs of open instances is not blamed for a full log. */
  private static final int MANY_RUNS = 100;

  /** A group of instances: its rule, by version and number, and its first epoch. */
  private record Name(int version, int number, long anchor) {}

  private final Plans plans;
  private final PendingInstances pending;
  private final Predicate<Rule> isMine;
  private final InstanceEvaluator evaluator;
  private final HeavyGroups heavy;
  private final int shortestBlock;
  private final Map<Name, GlobalInstances> groups = new LinkedHashMap<>();

  /** After a restart, the groups that have yet to ask. The newest come first. */
  private final Deque<GlobalInstances> unopened = new ArrayDeque<>();

  /** The instances of {@code on start} that are declared, but may not be judged yet. */
  private final List<EpochInstances> starts = new ArrayList<>();

  private final OldVerdictWindow oldVerdicts = new OldVerdictWindow();

  private long mostGroups = Long.MAX_VALUE;
  private int versionsSeen;
  private long preparedThrough = -1;

  /** The start of the first version that gives this hub rules, once there is one. */
  private long firstOwnEpoch = FOREVER;

  /** Takes up what the pending set has open, from the residuals of a checkpoint if there is one. */
  public GlobalOwner(
      Plans plans,
      PendingInstances pending,
      Predicate<Rule> isMine,
      InstanceEvaluator evaluator,
      int lagEpochs,
      @Nullable ByteReader checkpoint) {
    this.plans = plans;
    this.pending = pending;
    this.isMine = isMine;
    this.evaluator = evaluator;
    this.heavy = new HeavyGroups(plans, evaluator, groups.values());
    this.shortestBlock = (int) Math.min((long) LAGS_A_BLOCK * lagEpochs, LONGEST_BLOCK);
    pending.forEachRun(this::adoptRun);
    for (EpochInstances epochInstances : pending.pendingEpochs()) {
      if (epochInstances.key() >= 0) {
        forEachOpen(epochInstances, group -> group.declared(epochInstances));
      } else {
        starts.add(epochInstances);
        forEachOpen(epochInstances, _ -> {});
      }
    }
    if (checkpoint != null) {
      load(checkpoint);
    }
    evaluator.advanceTo(pending.next() - 1);
  }

  /**
   * Starts the instances of epochs that have ended.
   *
   * @param ended the last epoch whose instances may be started
   * @param anyClosed whether any node has closed, which ends all its later epochs
   * @param hasRoom whether the log has room for another epoch
   * @return whether such epochs are left
   */
  public boolean declare(long ended, boolean anyClosed, BooleanSupplier hasRoom) {
    followVersions(ended);
    pending.skipTo(Math.min(firstOwnEpoch, ended + 1));
    long last = Math.min(ended, pending.next() + MOST_EPOCHS_A_STEP);
    if (isFull()) {
      groups.values().removeIf(each -> each.open == 0);
    }
    while (pending.next() <= last && hasRoom.getAsBoolean() && !isFull()) {
      EpochInstances epochInstances = pending.declareGlobal(pending.next());
      if (epochInstances != null) {
        adopt(epochInstances);
      }
    }
    evaluator.advanceTo(pending.next() - 1);
    declareStarts(anyClosed ? FOREVER : Math.max(ended, pending.next() - 1));
    askAhead();
    return pending.next() <= ended && hasRoom.getAsBoolean() && !isFull();
  }

  /**
   * Whether it has no room for more groups. Those that wait for a silent ledger pile up, though
   * their epochs are one run in the pending set.
   */
  public boolean isFull() {
    return groups.size() > mostGroups;
  }

  /** Takes the hub's share for open instances, and hears what the log has taken. */
  public void followRoom(long shareBytes, VerdictProducer producer) {
    long rules = pending.triggersAt(pending.next()).onEpoch(pending.next()).length;
    mostGroups = shareBytes / BYTES_A_GROUP + GROUPS_A_RULE * rules;
    oldVerdicts.update(producer, shareBytes / OLD_VERDICTS_PART, evaluator::wake);
  }

  /** Has some of the groups ask that have not yet. Returns whether any are left. */
  public boolean openSome(int most) {
    for (int left = most; left > 0 && !unopened.isEmpty(); left--) {
      evaluator.open(unopened.removeLast());
    }
    return !unopened.isEmpty();
  }

  /** See {@link HeavyGroups#fitIn}. */
  public void fitIn(long roomBytes, long nowMs) {
    heavy.fitIn(roomBytes, nowMs);
  }

  /** See {@link HeavyGroups#historyBytes}. */
  public long historyBytes() {
    return heavy.historyBytes();
  }

  /**
   * The rules that are late because of what they cost, or whose scattered instances fill the log,
   * each with the instances that wait.
   */
  public Map<String, Long> costlyRules(boolean logIsFull) {
    Map<String, Long> counts = evaluator.costlyRules();
    heavy.countWaits(counts);
    if (logIsFull) {
      Map<String, Long> scattered = new TreeMap<>();
      groups.values().stream()
          .filter(group -> group.openEpochs().runs() >= MANY_RUNS)
          .forEach(group -> group.countWaits(-1, FOREVER, scattered));
      counts.putAll(scattered);
    }
    return counts;
  }

  /**
   * Saves the residuals of the rules of {@code on start}.
   *
   * @return the first epoch that an owner recovering from this could ask any node about
   */
  public long save(ByteWriter out) {
    // Progress moves their windows on, and ends the blocks of versions that are over.
    groups.values().forEach(evaluator::wake);
    evaluator.progress(Long.MAX_VALUE);
    groups.values().removeIf(each -> each.open == 0);
    long lowWatermark = firstOwnEpoch == FOREVER ? FOREVER : plans.firstReadFrom(pending.next());
    for (GlobalInstances each : groups.values()) {
      lowWatermark = Math.min(lowWatermark, each.firstRead());
      if (each instanceof GlobalInstances.OnStart) {
        out.writeVarint(each.plan.version().number());
        out.writeVarint(each.number);
        Residuals.save(each.residual(0), each.plan, out);
      }
    }
    return lowWatermark;
  }

  private void followVersions(long ended) {
    long soon = Math.max(pending.next(), ended) + ASK_AHEAD_EPOCHS;
    // Until a version is about to start, it is not worth waiting for its plan.
    int newest = plans.rulebook().inForceAt(plans.areReady() ? FOREVER : soon).number();
    while (versionsSeen < newest) {
      Rulebook.Version version = plans.rulebook().version(++versionsSeen);
      if (firstOwnEpoch == FOREVER && version.ruleSet().rules().stream().anyMatch(this::owns)) {
        firstOwnEpoch = version.start();
      }
      preparedThrough = Math.min(preparedThrough, version.start() - 1);
      groups.values().forEach(evaluator::wake); // Some may have had their last chance.
    }
  }

  /**
   * Declares the rules of {@code on start} of every version that is known. Even an instance that is
   * true whatever happens is not judged before some node's ledger has left its epoch behind.
   */
  private void declareStarts(long ended) {
    while (pending.started() < versionsSeen) {
      EpochInstances declared = pending.declareStart();
      if (declared != null) {
        starts.add(declared);
      }
    }
    for (var waiting = starts.iterator(); waiting.hasNext(); ) {
      EpochInstances each = waiting.next();
      if (each.epoch() <= ended) {
        waiting.remove();
        adopt(each);
      }
    }
  }

  /** Makes the groups of the epochs that are about to end. */
  private void askAhead() {
    long last = pending.next() + ASK_AHEAD_EPOCHS;
    for (long epoch = Math.max(preparedThrough + 1, Math.max(pending.next(), firstOwnEpoch));
        epoch <= last;
        epoch++) {
      Rulebook.Version version = plans.rulebook().inForceAt(epoch);
      if (version.number() > versionsSeen) {
        return;
      }
      Plan plan = plans.version(version.number());
      for (int number : pending.triggersAt(epoch).onEpoch(epoch)) {
        groupOf(plan, number, epoch);
      }
      for (EpochInstances each : starts) {
        if (each.epoch() == epoch) {
          forEachOpen(each, _ -> {});
        }
      }
      preparedThrough = epoch;
    }
  }

  private void adopt(EpochInstances epochInstances) {
    forEachOpen(
        epochInstances,
        group -> {
          group.declared(epochInstances);
          // A scout may have read its epochs already.
          evaluator.withItsScouts(group).forEach(evaluator::wake);
        });
  }

  /** The epochs from the first up to {@code end} have the same instances open. */
  private void adoptRun(EpochInstances first, long end) {
    Plan plan = plans.inForceAt(first.epoch());
    for (int slot = 0; slot < first.slots(0); slot++) {
      long from = first.isOpen(0, slot) ? first.epoch() : end;
      while (from < end) {
        var block = (GlobalInstances.OnEpoch) groupOf(plan, first.rule(0, slot), from);
        long blockEnd = Math.min(end, block.anchor + block.span() + 1);
        block.declared(from, blockEnd);
        from = blockEnd;
      }
    }
  }

  private void forEachOpen(EpochInstances epochInstances, Consumer<GlobalInstances> visitor) {
    Plan plan = plans.inForceAt(epochInstances.epoch());
    int[] numbers = epochInstances.rules(0);
    for (int slot = 0; slot < numbers.length; slot++) {
      if (epochInstances.isOpen(0, slot)) {
        visitor.accept(groupOf(plan, numbers[slot], epochInstances.epoch()));
      }
    }
  }

  private GlobalInstances groupOf(Plan plan, int number, long epoch) {
    long ruleStart = plan.version().starts().of(number);
    boolean onStart = plan.written(number).trigger() instanceof Trigger.OnStart;
    // Blocks are staggered by their first join, so that not all ask at once and those alike can
    // share.
    RulePlan.Request[] requests = plan.rules().get(number).requests();
    int phase = requests.length == 0 ? 0 : HashCommon.mix(requests[0].join().id());
    int blockEpochs = blockEpochsOf(plan.rules().get(number).reach());
    long first = epoch - Math.floorMod(epoch + phase, blockEpochs);
    var name =
        new Name(plan.version().number(), number, onStart ? ruleStart : Math.max(first, ruleStart));
    GlobalInstances group = groups.get(name);
    if (group == null) {
      group =
          onStart
              ? new GlobalInstances.OnStart(plan, number, name.anchor, pending)
              : new GlobalInstances.OnEpoch(
                  plan, number, name.anchor, first + blockEpochs - 1, pending, oldVerdicts);
      groups.put(name, group);
      unopened.add(group);
    }
    return group;
  }

  /**
   * Each block is sent the matches of its whole window. One that is as long as the window overlaps
   * only its neighbours, where short ones would hold the same matches many times over.
   */
  private int blockEpochsOf(Reach reach) {
    long window =
        Math.min(Math.max(0, reach.last()), LONGEST_BLOCK)
            + Math.clamp(-reach.first(), 0, LONGEST_BLOCK);
    return window <= shortestBlock
        ? shortestBlock
        : (int) Math.min(HashCommon.nextPowerOfTwo(window), LONGEST_BLOCK);
  }

  private boolean owns(Rule rule) {
    return !(rule.trigger() instanceof Trigger.OnEvent) && isMine.test(rule);
  }

  private void load(ByteReader in) {
    while (in.hasMore()) {
      Plan plan = plans.version(in.readInt());
      var name = new Name(plan.version().number(), in.readInt(), plan.version().start());
      CoreFormula residual = Residuals.load(plan, in);
      if (groups.get(name) instanceof GlobalInstances.OnStart instance) {
        instance.setResidual(0, residual);
      }
    }
  }
}
