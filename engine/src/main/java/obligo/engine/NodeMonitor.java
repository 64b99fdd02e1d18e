package obligo.engine;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.IntStream;
import obligo.engine.catchup.EventOwner;
import obligo.engine.durable.DurablePath;
import obligo.engine.durable.rows.Durability;
import obligo.engine.durable.rows.DurableContext;
import obligo.engine.explain.Recollection;
import obligo.engine.gate.Effort;
import obligo.engine.gate.Overflow;
import obligo.engine.gate.Pressure;
import obligo.engine.heap.KeyRoom;
import obligo.engine.heap.ProcessHeap;
import obligo.engine.late.LateMatches;
import obligo.engine.owner.Waits;
import obligo.engine.parallel.Parallelism;
import obligo.engine.parallel.Workers;
import obligo.engine.rules.PlanCache;
import obligo.engine.rules.Plans;
import obligo.engine.rules.UrgentQueries;
import obligo.engine.session.Sessions;
import obligo.engine.settler.Settler;
import obligo.formats.AddedTypes;
import obligo.formats.BookmarkBytes;
import obligo.language.State;
import obligo.migration.OldInstances;
import obligo.migration.OldStates;
import obligo.model.BadInput;
import obligo.model.Batch;
import obligo.model.Epochs;
import obligo.model.PerNode;
import obligo.model.SavedEpochs;
import obligo.model.Schema;
import obligo.model.TranslatedEpochs;
import obligo.protocol.Fingerprints;
import obligo.protocol.Lasting;
import obligo.protocol.Notice;
import obligo.protocol.Obligations;
import obligo.state.Tables;
import obligo.transport.Address;
import obligo.transport.Transport;
import obligo.transport.Wire;
import obligo.verdicts.FailureWindow;
import obligo.verdicts.LoggedGap;
import obligo.verdicts.VerdictProducer;
import obligo.verdicts.pending.PendingInstances;
import org.jspecify.annotations.Nullable;

/**
 * A node's monitor: the owner of what its events trigger, and the settler of what they prove.
 *
 * <p>While it is busy, the two work at once for a part of each step:
 *
 * <pre>
 *            runs on              and alone uses
 * settler    the monitor's thread the index, the states, the scratch, the sessions and the transport
 * owner      a worker             the producer, its pending set, the plans and the late events
 * </pre>
 *
 * Both read the journal, each through a translation of its own. The durable path uses both sides,
 * so it runs before them.
 */
public final class NodeMonitor implements Monitor {

  /** It looks so often whether a throttle or a pause has been lifted. */
  private static final int REVIEW_EVERY_MS = 250;

  /** The owner has one part in so many of its budget while the settler is behind the present. */
  private static final int OWNERS_PART = 8;

  /**
   * A step takes in obligations for so many budgets of work. With no bound, a long step would be
   * followed by a longer one, until peers took this monitor for absent.
   */
  private static final long STEPS_OF_READING = 4;

  /** Beside the owner, a settler that is behind may have so many budgets, as it holds up others. */
  private static final int STEPS_BESIDE_THE_OWNER = 4;

  /** A log that has taken nothing for longer is away, and no pause of the ledger would help it. */
  private static final int SLOW_LOG_MS = 5_000;

  private final MonitorContext context;
  private final int hub;
  private final SavedEpochs journal;
  private final VerdictProducer producer;
  private final LoggedGap gap;
  private final FailureWindow failures;
  private final Settler settler;
  private final UrgentQueries urgent = new UrgentQueries();
  private final Plans plans;
  private final Fingerprints fingerprints;
  private final Sessions sessions;
  private final Transport transport;
  private final JournalRelease release;
  private final RecordTimer records = new RecordTimer();
  private final Effort effort = new Effort();
  private final SaveTimes saves = new SaveTimes();
  private final Durability durability;
  private final Parallelism parallelism;
  private @Nullable DurablePath durable;
  private @Nullable EventOwner owner;
  private Notice.@Nullable Ended toldEnded;
  private long toldLowWatermark;
  private PerNode toldClaims = PerNode.everywhere(0);
  private long plannedBefore = Epochs.FOREVER;
  private Schema schema;
  private List<Long> bookmark = List.of();
  private boolean isStoreBusy;
  private boolean hasGivenWay;
  private boolean isOwnerBehind;
  private boolean wasSettlerBehind;
  private long nowMs;
  private long readUntilWork;
  private long declaredAtMs = Long.MIN_VALUE;
  private long oldestNews = RecordTimer.NEVER;
  private Consumer<Standing> watcher = _ -> {};
  private Runnable afterAStep = () -> {};

  public NodeMonitor(
      MonitorContext context,
      SavedEpochs stored,
      Durability durability,
      Wire wire,
      Workers workers) {
    parallelism = new Parallelism(workers);
    int self = context.self().participant();
    PlanCache cache = context.planCache();
    this.context = context;
    this.durability = durability;
    hub = context.layout().hubOf(self);
    producer = context.newProducer();
    failures = new FailureWindow(context.limits().failuresInFlight());
    gap = new LoggedGap(producer);
    schema = context.rulebook().firstSchema();
    journal = translated(stored);
    List<State> states = context.rulebook().version(1).ruleSet().states();
    settler =
        new Settler(
            self,
            translated(stored),
            cache.digestSecret(),
            cache.pastEpochs(),
            journal
                .checkpoint()
                .map(
                    saved ->
                        OldStates.translate(saved, states, cache.digestSecret(), journal.first()))
                .orElse(null),
            context.limits().ofSettler(),
            durability.scratch());
    fingerprints = new Fingerprints(context.fingerprintBits());
    sessions =
        new Sessions(context.layout(), self, wire, new Host(), fingerprints, context.meter());
    plans =
        new Plans(
            context.rulebook(),
            cache,
            (version, plan) -> {
              schema = plan.ruleSet().schema();
              if (version.number() > 1) {
                settler.addStates(plan.ruleSet().states(), version.stateStart());
              }
              settler.addPlan(plan);
              sessions.addPlan(plan);
              urgent.addPlan(plan);
              sessions.add(() -> cache.vocabularyOf(version));
            });
    sessions.useWorkers(parallelism);
    transport = sessions.transport();
    release = new JournalRelease(context, journal, producer, settler, plans);
  }

  private SavedEpochs translated(SavedEpochs stored) {
    return new TranslatedEpochs(stored, new AddedTypes(() -> schema)::numbered);
  }

  @Override
  public void receive(Address from, byte[] packet) {
    transport.receive(from, packet);
  }

  @Override
  public long step(long timeMs) {
    nowMs = timeMs;
    parallelism.beginStep(workDone(), nowMs);
    sessions.setHasty(saves.callForHaste());
    records.setHasty(saves.callForHaste());
    readUntilWork = settler.workDone() + STEPS_OF_READING * context.limits().workAStep();
    sessions.deliver(nowMs);
    if (owner != null && (!settler.hasRoom() || settler.workDone() >= readUntilWork)) {
      owner.noteUnread(nowMs);
    }
    Producers.requireStanding(producer);
    // The log fences only in reply to records, which an idle node does not write.
    producer.noteAddressedAs(transport.addressedAs());
    plannedBefore =
        plans.followWhenCompiled(
            producer.rulebook(),
            owner == null || journal.closed() ? Epochs.FOREVER : journal.next());
    if (producer.leased()) {
      bookmark = owner == null ? BookmarkBytes.inCheckpoint(producer.checkpoint()) : bookmark;
      watcher.accept(
          new Standing(
              producer.pending().firstIncomplete(),
              plans.rulebook(),
              bookmark,
              producer.fencingToken()));
    }
    if (owner == null && producer.leased()) {
      if (context.logsMetTriggers()) {
        producer.pending().logMetTriggers();
      }
      var late =
          LateMatches.guard(context.self().participant(), producer.pending(), transport, journal);
      transport.open(producer.fencingToken(), nowMs);
      plans.inherit(
          OldInstances.read(
              producer.checkpoint(),
              journal.checkpoint().filter(_ -> durability.isReplicated()),
              plans.rulebook()));
      late.inherit(plans.inherited().lateEvents());
      settler.noteAllRulesHeard();
      durable = newDurablePath(late);
      owner =
          new EventOwner(
              context.layout(),
              context.self().participant(),
              journal,
              producer,
              failures,
              plans,
              sessions,
              durable,
              context.limits(),
              parallelism,
              context.paths());
      return nowMs;
    }
    long workAtMs = owner == null || durable == null ? followStates() : work(owner, durable);
    afterAStep.run();
    callTheLog();
    long sendAtMs = Math.min(sessions.flush(), recordDueMs());
    return Math.min(
        Math.min(sendAtMs, producer.retryAtMs()), Math.min(workAtMs, nowMs + REVIEW_EVERY_MS));
  }

  /** A ledger can set keys while the log is away, and must be refused before they fill the heap. */
  private long followStates() {
    return settler.followStates(context.limits().workAStep()) ? nowMs : Long.MAX_VALUE;
  }

  private DurablePath newDurablePath(LateMatches late) {
    var shared =
        new DurableContext(
            context.layout(),
            context.self().participant(),
            context.epochMs(),
            journal,
            plans,
            new Tables(durability.store()),
            durability,
            context.limits().instanceBytes(),
            context.limits().judgementBytes(),
            sessions,
            (frame, node) -> sessions.send(node, frame),
            context.paths());
    return new DurablePath(
        shared, late, producer, failures, settler, context.nonce(), context.limits().workAStep());
  }

  /** The settler goes first, since other nodes wait for it. Returns when work is next due. */
  private long work(EventOwner leased, DurablePath lasting) {
    failures.update(producer.newsStamp(), producer::logged);
    // Packets leave at the end of a step, so a busy store gives way, but never twice running.
    hasGivenWay = isStoreBusy && !hasGivenWay && (settler.isBehind() || leased.hasPromptNews());
    boolean isLeft = hasGivenWay || lasting.searchHistory();
    int budget = context.limits().workAStep();
    // What a late owner asks of its own node is a backlog too, which its workers could outrun.
    boolean mayOutrun =
        parallelism.isOn()
            && producer.pending().firstIncomplete()
                < journal.next() - context.limits().absentEpochs();
    BooleanSupplier isSettlerBehind =
        () -> settler.isBehind() || (mayOutrun && settler.hasABacklog());
    // A costly rule takes a turn in each step, and working at once needs more steps.
    boolean isAtOnce =
        parallelism.isOn()
            && isSettlerBehind.getAsBoolean()
            && hasWork(leased)
            && !leased.hasDeferred();
    if (!isAtOnce) {
      isLeft |= settler.step(budget);
      fingerprints.setCrowd(settler.crowd());
      sessions.deliverToSelf();
    }
    long dueMs = hasGivenWay ? nowMs : lasting.step(nowMs);
    isStoreBusy = dueMs <= nowMs;
    long started = producer.pending().firstIncomplete();
    long end =
        lasting.holdsUpABacklog()
            ? started
            : context.throttle().allow(started, Math.min(journal.next(), plannedBefore));
    timeTheRecord();
    leased.setUnhurried(!records.mayRide(nowMs) && !lasting.takesOverFromBehind());
    // A node that falls behind should make only its own instances late. Another node's backlog,
    // which its settler answers from the past, should not.
    if (isAtOnce) {
      int ofTheOwner = wasSettlerBehind ? budget * STEPS_BESIDE_THE_OWNER / OWNERS_PART : budget;
      sessions.runBeside(
          () -> settleWhile(isSettlerBehind, budget), () -> own(leased, end, ofTheOwner));
      fingerprints.setCrowd(settler.crowd());
      // Neither has seen what the other has just done, and the durable path has seen nothing.
      isLeft = true;
    } else {
      var _ = own(leased, end, isSettlerBehind.getAsBoolean() ? budget / OWNERS_PART : budget);
    }
    wasSettlerBehind = isSettlerBehind.getAsBoolean();
    failures.update(producer.newsStamp(), producer::logged);
    if ((failures.isHalfFull() || lasting.waitsForTheLog()) && producer.hasNews()) {
      producer.requestPromptAck();
      records.noteNews(-1, nowMs);
    }
    release.step(() -> need(leased, lasting), nowMs);
    tellTheHub();
    if (!isOwnerBehind && !settler.isBehind()) {
      sessions.reach(journal.closed() ? Epochs.FOREVER : journal.next());
    }
    long workAtMs = isLeft || isOwnerBehind || leased.hasDeferred() ? nowMs : dueMs;
    declaredAtMs = producer.pending().firstIncomplete() > started ? nowMs : declaredAtMs;
    noteEffort(workAtMs <= nowMs);
    return workAtMs;
  }

  private boolean hasWork(EventOwner leased) {
    return isOwnerBehind
        || leased.hasPromptNews()
        || producer.pending().firstIncomplete() < journal.next();
  }

  /** Returns the work done. */
  private long settleWhile(BooleanSupplier isBehind, int budget) {
    long before = settler.workDone();
    for (int steps = 0; steps < STEPS_BESIDE_THE_OWNER && isBehind.getAsBoolean(); steps++) {
      var _ = settler.step(budget);
    }
    return settler.workDone() - before;
  }

  /** Gives the owner its part of a step, and returns the work on its critical path. */
  private long own(EventOwner leased, long end, int budget) {
    long before = leased.workDone() - workOverlapped();
    long started = producer.pending().firstIncomplete();
    isOwnerBehind = leased.step(end, Math.max(2, budget), nowMs);
    // What a new epoch asks leaves at the end of this step, so costly rules wait for the next.
    if (isOwnerBehind || (!hasGivenWay && producer.pending().firstIncomplete() == started)) {
      leased.judgeDeferred();
    }
    return leased.workDone() - workOverlapped() - before;
  }

  /** A monitor that waits for other nodes must not hold up its ledger, which theirs may await. */
  private void noteEffort(boolean hasWorkLeft) {
    boolean hasASlowLog = producer.congested() && declaredAtMs > nowMs - SLOW_LOG_MS;
    effort.note(hasWorkLeft || hasASlowLog, nowMs);
    if (isHeldUpByAnAbsentNode()) {
      effort.reset();
    }
  }

  /** Any release would replace the old core's checkpoint, so none comes while that is needed. */
  private JournalRelease.Needs need(EventOwner leased, DurablePath lasting) {
    long toJudge = leased.firstToJudge();
    long ofTheHeap = toJudge == Epochs.FOREVER ? toJudge : plans.firstReadFrom(toJudge);
    long first = Math.min(ofTheHeap, lasting.lowWatermark());
    long inheritedEnd = plans.inherited().end();
    if (inheritedEnd > 0 && first <= plans.firstReadFrom(inheritedEnd - 1)) {
      return new JournalRelease.Needs(
          new JournalNeed(0, "the instances that it took over from the old core"),
          PerNode.everywhere(0));
    }
    plans.inherited().forget();
    String why;
    if (first < ofTheHeap) {
      why =
          durability.isReplicated()
              ? "answers that its stored instances lack"
              : "its stored instances, whose store has no replica";
    } else if (first < plans.firstReadFrom(producer.pending().firstUndeclared())) {
      why = "its open instances";
    } else {
      why = "its next epoch";
    }
    return new JournalRelease.Needs(
        new JournalNeed(first, why + plans.lookBackInWords(first)),
        evenedOut(lasting.claims(), toJudge));
  }

  /** Claims that are only a little behind the heap's are told as one, which takes a few bytes. */
  private PerNode evenedOut(PerNode ofTheStore, long ofTheHeap) {
    long usual = Math.min(ofTheHeap, ofTheStore.rest());
    long farBehind = Math.min(usual, journal.next()) - 2 * durability.ageEpochs();
    long least =
        IntStream.range(0, ofTheStore.count())
            .mapToLong(ofTheStore::of)
            .filter(epoch -> epoch >= farBehind)
            .reduce(usual, Math::min);
    return ofTheStore.combine(PerNode.everywhere(least), Math::min);
  }

  private void tellTheHub() {
    if (toldEnded == null || !toldEnded.anyClosed()) {
      Notice.Ended ended = ended();
      if (!ended.equals(toldEnded)) {
        toldEnded = ended;
        sessions.notify(hub, ended);
      }
    }
    if (toldLowWatermark != release.lowWatermark()) {
      toldLowWatermark = release.lowWatermark();
      sessions.notify(hub, new Notice.LowWatermark(toldLowWatermark));
    }
    if (!toldClaims.equals(release.claims())) {
      toldClaims = release.claims();
      sessions.notify(hub, new Notice.Claims(toldClaims));
    }
  }

  /** An epoch that a close left open has not been ended, and so has no instance of "on epoch". */
  private Notice.Ended ended() {
    boolean isClosed = journal.closed();
    long last = journal.next() - 1;
    boolean wasLeftOpen =
        isClosed && last >= journal.first() && journal.read(last).end() == Batch.End.MORE;
    return new Notice.Ended(wasLeftOpen ? last - 1 : last, isClosed);
  }

  private void timeTheRecord() {
    oldestNews =
        Math.min(
            oldestNews, Math.min(sessions.takeOldestNews(), records.follow(journal.next(), nowMs)));
    if (producer.hasNews() || (owner != null && owner.hasNews())) {
      records.noteNews(journal.closed() ? -1 : oldestNews, nowMs);
      records.noteMatches(sessions.matchesHeard(), producer.unloggedMs(nowMs), nowMs);
    } else {
      records.noteNoNews();
    }
  }

  private void callTheLog() {
    var everyReplica = new Address(hub, Address.EVERY_REPLICA);
    List<byte[]> toAnyHub = new ArrayList<>(0);
    producer.warnOfALeap(toAnyHub::add);
    timeTheRecord();
    oldestNews = RecordTimer.NEVER;
    if (producer.retryAtMs() <= nowMs && producer.seeksHub(nowMs)) {
      producer.drain(nowMs, toAnyHub::add);
    } else if (Math.min(producer.retryAtMs(), recordDueMs()) <= nowMs) {
      transport.sendBy(hub, nowMs);
    }
    transport.sendLogMessages(everyReplica, toAnyHub, nowMs);
  }

  private long recordDueMs() {
    return Math.max(records.dueMs(), producer.pauseEndsMs(nowMs));
  }

  @Override
  public MonitorStatus status() {
    return status(EventOwner::waits);
  }

  @Override
  public MonitorStatus briefStatus() {
    return status(_ -> new Waits());
  }

  private MonitorStatus status(Function<EventOwner, Waits> waits) {
    return owner == null
        ? Producers.RECOVERING
        : Producers.status(
            producer, waits.apply(owner), release.need(), /* knowsAllInstances= */ true, nowMs);
  }

  /** Notes how long its journal took to save a batch. Any thread may call this. */
  public void noteSave(long tookMs) {
    saves.note(tookMs);
  }

  /** The watcher is told at each step, once this monitor has its lease. */
  public void reportTo(Consumer<Standing> newWatcher) {
    watcher = newWatcher;
  }

  /** What it has no room for, in a process with this heap. */
  public Pressure pressureIn(ProcessHeap heap) {
    long most = KeyRoom.mostKeysIn(heap);
    return new Pressure(
        new KeyRoom(most, settler.typesBeyond(most)),
        overflow(),
        settler.isAwaited(),
        effort.isFlatOut() ? producer.pending().firstIncomplete() : Epochs.FOREVER);
  }

  private Overflow overflow() {
    if (owner == null || durable == null) {
      return Overflow.NONE;
    }
    return durable.isOutrun() && !isHeldUpByAnAbsentNode()
        ? owner.overflow().withStored(durable.lastingTypes())
        : owner.overflow();
  }

  /** Tells its pressure at each step, with or without a lease. */
  public void reportPressure(ProcessHeap heap, Consumer<Pressure> listener) {
    afterAStep = () -> listener.accept(pressureIn(heap));
  }

  /** For a stand-in: see {@link LoggedGap#extendTo}. */
  public long logGapBefore(long end) {
    return owner == null ? 0 : gap.extendTo(end, nowMs);
  }

  /** What is open, once it has its lease. */
  public Optional<PendingInstances> pending() {
    return owner == null ? Optional.empty() : Optional.of(producer.pending());
  }

  /** An open instance's row in the state store, for an explanation. */
  public Optional<Recollection.Row> recall(String rule, long epoch, int index) {
    return durable == null ? Optional.empty() : durable.recall(rule, epoch, index);
  }

  @Override
  public boolean hasLease() {
    return owner != null;
  }

  @Override
  public boolean isCatchingUp() {
    // While the log is behind, a successor would wait for its lease, and all who ask it too.
    return (owner != null && owner.isRecovering())
        || sessions.hasHadABacklogLately()
        || producer.logIsBehind(nowMs);
  }

  /** Whether it is behind only since what waits for an absent node must be stored, or fills it. */
  public boolean isHeldUpByAnAbsentNode() {
    return owner != null
        && durable != null
        && owner.awaitsAnAbsentNode()
        && (durable.hasManyToCopy() || owner.isFull() || producer.logIsFull());
  }

  @Override
  public boolean postponesInstances() {
    return owner != null && !producer.pending().postponed().isEmpty();
  }

  @Override
  public boolean logIsShortOfDisk() {
    return producer.logIsShortOfDisk(nowMs);
  }

  @Override
  public boolean logIsFull() {
    return producer.logIsFull();
  }

  @Override
  public long workDone() {
    return settler.workDone()
        + (owner == null ? 0 : owner.workDone())
        + (durable == null ? 0 : durable.workDone());
  }

  @Override
  public long workOverlapped() {
    return parallelism.workOverlapped();
  }

  @Override
  public Map<Integer, String> spoiled() {
    return transport.spoiled();
  }

  /** For the simulator: see {@link EventOwner#audit}. */
  public List<String> auditSleepers() {
    return owner == null ? List.of() : owner.audit();
  }

  /** Where the sessions reach this monitor. */
  private final class Host implements Sessions.Host {
    @Override
    public void accept(Obligations batch, long answeredThrough, Reply reply) {
      if (durable == null) {
        settler.accept(batch, answeredThrough, reply);
      } else {
        durable.accept(sessions.askerOf(reply), batch, answeredThrough, reply);
      }
    }

    @Override
    public boolean hasRoom() {
      return settler.hasRoom();
    }

    @Override
    public boolean hasTime() {
      return settler.workDone() < readUntilWork;
    }

    @Override
    public int rowsAskedAgainAtOnce() {
      return context.limits().workAStep();
    }

    @Override
    public boolean isUrgent(Obligations batch) {
      return urgent.hasAnyOf(batch);
    }

    @Override
    public void notice(int peer, Notice notice) {
      if (peer != hub) {
        throw new BadInput("A notice does not come from this node's hub");
      }
      switch (notice) {
        case Notice.Lease lease ->
            transport.meet(lease.participant(), lease.fencingToken(), lease.replica(), nowMs);
        case Notice.LowWatermark low -> release.noteCluster(low.epoch());
        case Notice.Claims claims -> release.noteClaims(claims.epochs());
        case Notice.Lanes lanes -> sessions.setLanes(lanes.count());
        case Notice.Ended _ -> {}
      }
    }

    @Override
    public void lasting(int peer, Lasting frame) {
      if (durable == null || context.layout().isHub(peer)) {
        throw new BadInput("Only nodes that have their leases keep lasting obligations");
      }
      durable.receive(peer, frame);
    }

    @Override
    public void restarted(int peer) {
      if (durable != null) {
        durable.restarted(peer);
      }
      if (peer == hub) {
        producer.resendNow();
        toldEnded = null;
        toldLowWatermark = 0;
        toldClaims = PerNode.everywhere(0);
      }
    }

    @Override
    public void logMessage(Address from, byte[] message) {
      if (from.participant() == hub) {
        producer.receive(message, nowMs);
      }
    }

    @Override
    public void enclose(int peer, Consumer<byte[]> logMessages) {
      if (peer == hub && (producer.retryAtMs() <= nowMs || records.mayRide(nowMs))) {
        // A record that is only sent again leaves news that has yet to be judged.
        if (records.mayRide(nowMs)) {
          records.noteWritten(nowMs);
        }
        producer.drain(nowMs, logMessages);
      }
    }
  }
}
