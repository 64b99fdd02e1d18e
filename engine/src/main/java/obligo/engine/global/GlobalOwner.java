package obligo.engine.global;

import static obligo.model.Epochs.FOREVER;

import java.util.Arrays;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.function.BooleanSupplier;
import obligo.engine.owner.Waits;
import obligo.engine.rules.JournalReach;
import obligo.engine.rules.PlanCache;
import obligo.engine.rules.Plans;
import obligo.formats.ByteReader;
import obligo.formats.ByteWriter;
import obligo.language.Rulebook;
import obligo.language.Trigger;
import obligo.logic.Formula;
import obligo.logic.Residual;
import obligo.migration.OldResiduals;
import obligo.model.Layout;
import obligo.model.PerNode;
import obligo.model.Topology;
import obligo.planner.Plan;
import obligo.planner.ResidualCodec;
import obligo.planner.RulePlan;
import obligo.protocol.Peers;
import obligo.verdicts.pending.EpochInstances;
import obligo.verdicts.pending.PendingInstances;
import org.jspecify.annotations.Nullable;

/** Owns a hub's share of the rules of {@code on epoch} and {@code on start}. */
public final class GlobalOwner {
  private static final int EPOCHS_A_STEP = 256;
  private static final int VERDICTS_A_TURN = 512;
  private static final int VERDICTS_A_SHORT_TURN = 4;

  /** An epoch takes some 800 bytes once it leaves its run, and ten turns' may be unlogged. */
  private static final int ROOM_FOR_A_VERDICT = 8_000;

  /** Each failure takes some 100 bytes until it is logged. After so many, turns are short. */
  private static final int FAILURES_A_STEP = 1_024;

  private static final int WORK_A_STEP = 50_000;

  /** For the {@link KeptPast} of all rules. One that does not fit holds the journals back. */
  private static final int MOST_PAST_BYTES = 4 << 20;

  private static final int PAST_FOLLOWS = 0;

  private record Name(int version, int number) {}

  private record Declaration(long ended, boolean anyClosed, int version) {}

  private final Layout layout;
  private final int self;
  private final Plans plans;
  private final PendingInstances pending;
  private final long pastEpochs;
  private final Asker asker;

  /** A rule that has had its turn goes to the back, so a costly one holds up no other for long. */
  private final SequencedMap<Name, GlobalRule> rules = new LinkedHashMap<>();

  private final RuleQueue queue = new RuleQueue();
  private final OutgrownRules outgrown;
  private @Nullable Declaration lastAsked;
  private LogsRoom logsRoom = LogsRoom.PLENTY;
  private boolean hasNews;
  private int versionsSeen;
  private long workDone;

  /** When the first of the outgrown rules may try again. */
  private long retryAtMs = Long.MAX_VALUE;

  /** Takes up what the pending set has open. */
  public GlobalOwner(
      Layout layout,
      int self,
      Plans plans,
      PlanCache cache,
      PendingInstances pending,
      Peers peers,
      long judgementBytes) {
    outgrown = new OutgrownRules(judgementBytes);
    this.layout = layout;
    this.self = self;
    this.plans = plans;
    this.pending = pending;
    pastEpochs = cache.pastEpochs();
    asker = new Asker(peers, self, cache.digestSecret());
    followVersions();
    pending.forEachRun((first, end) -> adopt(first, end - 1));
    pending.pendingEpochs().forEach(each -> adopt(each, each.epoch()));
  }

  /**
   * Starts the instances of epochs that have ended, and returns whether more could be started now.
   *
   * @param ended the last epoch whose instances may be started
   * @param anyClosed whether any node has closed, which ends all its later epochs
   * @param hasRoom whether the log has room for another epoch
   */
  public boolean declare(long ended, boolean anyClosed, BooleanSupplier hasRoom) {
    var asked = new Declaration(ended, anyClosed, plans.rulebook().version());
    if (asked.equals(lastAsked) && pending.next() > ended) {
      return false;
    }
    lastAsked = asked;
    followVersions();
    pending.skipTo(Math.min(firstEpochWithInstances(), ended + 1));
    long last = Math.min(ended, pending.next() + EPOCHS_A_STEP);
    while (pending.next() <= last && hasRoom.getAsBoolean()) {
      EpochInstances declared = pending.declareGlobal(pending.next());
      if (declared != null) {
        adopt(declared, declared.epoch());
      }
    }
    while (pending.started() < versionsSeen) {
      EpochInstances declared = pending.declareStart();
      if (declared != null) {
        adopt(declared, declared.epoch());
      }
    }
    for (GlobalRule rule : rules.values()) {
      if (rule instanceof StartRule start) {
        start.noteEnded(anyClosed ? FOREVER : Math.max(ended, pending.next() - 1));
      }
    }
    return pending.next() <= ended && hasRoom.getAsBoolean();
  }

  private long firstEpochWithInstances() {
    return rules.values().stream()
        .filter(rule -> rule instanceof EpochRule && !rule.isOver())
        .mapToLong(rule -> Math.max(pending.next(), plans.rulebook().version(rule.version).start()))
        .reduce(FOREVER, Math::min);
  }

  private void followVersions() {
    Rulebook rulebook = plans.rulebook();
    while (versionsSeen < rulebook.version()) {
      rules.values().forEach(rule -> rule.follow(plans));
      Plan plan = plans.version(++versionsSeen);
      for (RulePlan rule : plan.rules()) {
        if (rule.source().trigger() instanceof Trigger.OnEpoch
            && layout.ownerOfGlobalRule(rule.source().name()) == self) {
          add(new EpochRule(versionsSeen, rule.number(), plan, pending, pastEpochs));
        }
      }
    }
  }

  private void add(GlobalRule rule) {
    rule.whenWoken(() -> hasNews |= !queue.has(rule));
    rule.setLogsRoom(logsRoom);
    rule.follow(plans);
    rules.put(new Name(rule.version, rule.number), rule);
  }

  /** The epochs from that of these instances to the last have the same ones open. */
  private void adopt(EpochInstances instances, long last) {
    int version = plans.rulebook().inForceAt(instances.epoch()).number();
    for (int slot = 0; slot < instances.slots(0); slot++) {
      if (!instances.isOpen(0, slot)) {
        continue;
      }
      int number = instances.rule(0, slot);
      if (rules.get(new Name(version, number)) instanceof EpochRule rule) {
        rule.declared(instances.epoch(), last);
      } else {
        add(new StartRule(version, number, plans.version(version), pending, pastEpochs, instances));
      }
    }
  }

  public boolean hasNews(long nowMs) {
    return hasNews || queue.isTurnOver(nowMs) || nowMs >= retryAtMs;
  }

  public void setLogsRoom(LogsRoom room) {
    if (room != logsRoom) {
      logsRoom = room;
      rules.values().forEach(rule -> rule.setLogsRoom(room));
    }
  }

  /** Judges some of the rules that have news. All their facts may take so much heap. */
  public void progress(long roomBytes, long nowMs) {
    int turn = Math.clamp(roomBytes / ROOM_FOR_A_VERDICT, VERDICTS_A_SHORT_TURN, VERDICTS_A_TURN);
    long enough = workDone + WORK_A_STEP;
    long failures = 0;
    for (Map.Entry<Name, GlobalRule> entry : List.copyOf(rules.entrySet())) {
      GlobalRule rule = entry.getValue();
      if (mayProgress(rule, nowMs) && !rule.isOver() && workDone < enough) {
        long before = rule.failures();
        workDone += rule.progress(asker, failures < FAILURES_A_STEP ? turn : VERDICTS_A_SHORT_TURN);
        failures += rule.failures() - before;
        rules.putLast(entry.getKey(), rule);
        outgrown.review(rule, roomBytes, nowMs);
      }
      if (rule.isOver()) {
        rule.close();
        rules.remove(entry.getKey());
        outgrown.forget(rule);
      }
    }
    asker.flush();
    queue.review(rules.values(), roomBytes, pending.next() - 1, nowMs);
    hasNews = rules.values().stream().anyMatch(rule -> mayProgress(rule, nowMs));
    retryAtMs = outgrown.firstRetryAfter(nowMs);
  }

  private boolean mayProgress(GlobalRule rule, long nowMs) {
    return rule.hasNews() && !queue.has(rule) && !outgrown.isWaiting(rule, nowMs);
  }

  /** The heap that the facts of all rules take, by estimate. */
  public long bytes() {
    return rules.values().stream().mapToLong(GlobalRule::bytes).sum();
  }

  public long workDone() {
    return workDone;
  }

  /**
   * The instances that wait for nodes which have not answered through this epoch. While the log is
   * full, the rule that takes most of it is costly. So is one that waits for its turn, or for room.
   */
  public Waits waits(long epoch) {
    Waits waits = new Waits();
    for (GlobalRule rule : rules.values()) {
      rule.countWaits(epoch, waits);
      if (lacksRoom(rule)) {
        waits.addCostly(rule.rule().source().name(), rule.openBetween(0, FOREVER));
      }
    }
    if (logsRoom == LogsRoom.FULL) {
      rules.values().stream()
          .filter(rule -> rule.runs() > 1)
          .max(Comparator.comparingInt(GlobalRule::runs))
          .filter(rule -> !lacksRoom(rule))
          .ifPresent(
              rule -> waits.addCostly(rule.rule().source().name(), rule.openBetween(0, FOREVER)));
    }
    return waits;
  }

  private boolean lacksRoom(GlobalRule rule) {
    return queue.has(rule) || outgrown.isStuck(rule) || rule.isScattered();
  }

  /**
   * Writes the residuals of the rules of {@code on start}, and the pasts of the rules that read
   * over so many epochs more than new instances do. Returns the first epoch that an owner which
   * resumes from them could ask about.
   *
   * <pre>
   * for each residual: | version | the rule's number | residual |
   * for each past:     | 0 | version | the rule's number | past |
   * </pre>
   */
  public long save(ByteWriter out, long slackEpochs) {
    long oldBefore = plans.firstReadFrom(pending.next()) - slackEpochs;
    long room = MOST_PAST_BYTES;
    long firstRead = plans.firstReadFrom(pending.next());
    for (GlobalRule rule : rules.values()) {
      if (rule instanceof StartRule start) {
        if (!start.hasNews()) {
          start.fold();
        }
        out.writeVarint(rule.version);
        out.writeVarint(rule.number);
        ResidualCodec.write(start.oldest(), rule.rule(), out);
      }
      byte[] past = rule.keepPast(oldBefore, room);
      if (past != null) {
        out.writeVarint(PAST_FOLLOWS);
        out.writeVarint(rule.version);
        out.writeVarint(rule.number);
        out.writeRaw(past, 0, past.length);
        room -= past.length;
      }
      firstRead = Math.min(firstRead, rule.firstAsked());
    }
    return firstRead;
  }

  /** For each journal, the first epoch that is needed by what {@link #save} has just written. */
  public PerNode claims() {
    Topology topology = plans.version(plans.rulebook().version()).ruleSet().topology();
    long[] epochs = new long[topology.nodes().size()];
    Arrays.fill(epochs, pending.next());
    for (GlobalRule rule : rules.values()) {
      long first = rule.firstAsked();
      Plans.allLookups(rule.rule())
          .flatMap(lookup -> JournalReach.nodesOf(rule.rule(), lookup.place(), topology).stream())
          .forEach(node -> epochs[node] = Math.clamp(first, 0, epochs[node]));
    }
    return new PerNode(epochs.length, node -> epochs[node], pending.next());
  }

  /** Reads what {@link #save} wrote, before the first {@link #progress}. */
  public void resume(ByteReader in) {
    while (in.hasMore()) {
      int version = in.readInt();
      if (version == PAST_FOLLOWS) {
        resumePast(in);
        continue;
      }
      var name = new Name(version, in.readInt());
      Residual residual = ResidualCodec.read(in, plans.version(name.version()).rule(name.number()));
      if (rules.get(name) instanceof StartRule start) {
        start.resume(residual);
      }
    }
  }

  private void resumePast(ByteReader in) {
    GlobalRule rule = rules.get(new Name(in.readInt(), in.readInt()));
    KeptPast past = KeptPast.read(in);
    if (rule != null) {
      rule.resume(past);
    }
  }

  /** Reads a checkpoint of the old core, which differs only in the form of its residuals. */
  public void inherit(ByteReader in) {
    var residuals = new OldResiduals(plans.rulebook());
    while (in.hasMore()) {
      var name = new Name(in.readInt(), in.readInt());
      Formula rest =
          residuals.read(in, name.version(), plans.version(name.version()).rule(name.number()));
      if (rules.get(name) instanceof StartRule start) {
        start.resume(new Residual(rest, start.newestEpoch()));
      }
    }
  }
}
