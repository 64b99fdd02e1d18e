package obligo.monitor;

import static java.util.Objects.requireNonNull;
import static obligo.model.Epochs.FOREVER;

import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import obligo.engine.CannotResume;
import obligo.engine.Monitor;
import obligo.engine.MonitorStatus;
import obligo.engine.Tuning;
import obligo.engine.heap.HeapShare;
import obligo.engine.late.LateMatches;
import obligo.formats.AddedTypes;
import obligo.formats.ByteReader;
import obligo.formats.ByteWriter;
import obligo.formats.Format;
import obligo.language.Rulebook;
import obligo.language.State;
import obligo.model.Batch;
import obligo.model.Layout;
import obligo.model.SavedEpochs;
import obligo.model.TranslatedEpochs;
import obligo.monitor.metrics.TrafficListener;
import obligo.monitor.obligation.GapTable;
import obligo.monitor.obligation.IncomingObligation;
import obligo.monitor.obligation.LocalSource;
import obligo.monitor.obligation.ObligationHandler;
import obligo.monitor.obligation.Retention;
import obligo.monitor.owner.EventOwner;
import obligo.monitor.owner.InstanceEvaluator;
import obligo.monitor.owner.LastingGroups;
import obligo.monitor.owner.Routes;
import obligo.monitor.owner.SentSubformulas;
import obligo.monitor.plan.Plans;
import obligo.monitor.protocol.Answerer;
import obligo.monitor.protocol.Crowding;
import obligo.monitor.protocol.Notices;
import obligo.monitor.protocol.ObligationRoom;
import obligo.monitor.protocol.Session;
import obligo.monitor.protocol.Sessions;
import obligo.monitor.protocol.Shard;
import obligo.monitor.settler.Settler;
import obligo.monitor.time.FlushPolicy;
import obligo.transport.Address;
import obligo.transport.Transport;
import obligo.transport.Wire;
import obligo.verdicts.FailureWindow;
import obligo.verdicts.LoggedGap;
import obligo.verdicts.VerdictProducer;
import obligo.verdicts.pending.PendingInstances;
import obligo.verdicts.pending.Selection;
import org.jspecify.annotations.Nullable;

/**
 * A ledger node's monitor: the owner of what its events trigger, and the settler of what they
 * prove.
 */
public final class NodeMonitor implements Monitor {
  /** Catching up waits while settlers are reading their journals for this many obligations. */
  private static final int MOST_DEFERRED = 50_000;

  /**
   * However fresh its news, a verdict waits no longer than this, in hundredths of an epoch. It may
   * have been decidable before, through an answer that is still on its way.
   */
  private static final int LONGEST_RECORD_WAIT = 190;

  /** Starting so many instances counts as much towards a step as taking one event. */
  private static final int INSTANCES_AN_EVENT = 4;

  private static final int REVIEW_EVERY_MS = 250;

  private final MonitorContext context;
  private final Budget budget;
  private final SavedEpochs journal;
  private final int hub;
  private final FlushPolicy policy;
  private final Plans plans;
  private final VerdictProducer producer;
  private final LoggedGap gap;
  private final Settler settler;
  private final SettledEpochs settled;
  private final LocalSource local;
  private final Sessions sessions;
  private final Transport transport;
  private final CatchUpPace pace;
  private final ObligationRoom room;
  private final Routes routes;
  private final InstanceEvaluator evaluator;
  private final InstanceRoom instanceRoom;
  private final Postponement postponement;
  private final FailureWindow failures;
  private final Checkpoints checkpoints;
  private final RecentBacklog backlog = new RecentBacklog();
  private final @Nullable LoggedInstances loggedInstances;
  private @Nullable ByteReader checkpoint;
  private @Nullable LateMatches late;
  private boolean hasNewChains;
  private @Nullable EventOwner owner;
  private long eventsDeclared;
  private long reviewAtMs = Long.MIN_VALUE;
  private long costlyAtMs = Long.MAX_VALUE;
  private boolean hasYielded;
  private boolean hasNewSubformulas;
  private long ownLowWatermark = Notices.NO_LOW_WATERMARK;
  private long sharedLowWatermark;
  private ObligationRoom.Crowded crowded;
  private volatile Pressure pressure;

  public NodeMonitor(MonitorContext context, SavedEpochs stored, Wire wire) {
    Tuning tuning = context.tuning();
    Layout layout = context.layout();
    int self = context.self().participant();
    var gaps = new GapTable();
    this.context = context;
    budget = context.budget();
    hub = layout.hubOf(self);
    policy = new FlushPolicy(tuning.epochMs(), tuning.patiencePercent(), false);
    plans = new Plans(context.rulebook(), context.planCache(), context.spare());
    var types = new AddedTypes(() -> plans.rulebook().versions().getLast().ruleSet().schema());
    journal = new TranslatedEpochs(stored, types::numbered);
    producer = Reports.open(context);
    gap = new LoggedGap(producer);
    settler = new Settler(self, journal, plans, tuning, budget, this::judge);
    settled = new SettledEpochs(journal, budget.bytesFor(HeapShare.SETTLED_EPOCHS));
    local = new LocalSource(settler, gaps, context.traffic()::lateMatch);
    sessions =
        new Sessions(
            layout, self, plans, policy, gaps, tuning.fingerprintBits(), wire, new SessionHost());
    transport = sessions.transport();
    pace = new CatchUpPace(transport, budget);
    routes = new Routes(layout, self, tuning, sessions, local);
    evaluator =
        new InstanceEvaluator(
            layout.nodes(), plans, tuning, budget, policy, routes, gaps, context.traffic());
    List<State> states = context.rulebook().versions().getFirst().ruleSet().states();
    var holdings = new SettlerHoldings(budget, evaluator, !states.isEmpty());
    room = new ObligationRoom(sessions, budget, holdings);
    crowded = room.worstHeard();
    instanceRoom = new InstanceRoom(budget, evaluator, settler::stateBytes);
    postponement = new Postponement(producer, instanceRoom, budget);
    failures = new FailureWindow(budget.failuresInFlight(layout.nodesOf(hub).length));
    checkpoints = new Checkpoints(tuning, policy, producer);
    loggedInstances = context.alone() ? new LoggedInstances(producer) : null;
    checkpoint = journal.checkpoint().map(Format.CHECKPOINT::open).orElse(null);
    if (checkpoint != null) {
      settler.load(states, checkpoint);
      UnusedSections.skipLowWatermarks(checkpoint);
    }
    budget.charge(HeapShare.STATES, settler.stateBytes());
    pressure =
        new Pressure(
            false,
            OptionalInt.empty(),
            false,
            false,
            IntSet.of(),
            0,
            settler.stateBytes(),
            settler.keyBytes(),
            budget,
            settler.typesThatAddKeys(),
            FOREVER,
            context.rulebook(),
            /* knowsTheRules= */ false);
  }

  /**
   * What ingest must know of its monitor.
   *
   * @param full whether open instances have used up their room. It is never so while some wait for
   *     a node that is late: then new epochs wait in the journal, until its disk is full
   * @param crowdedPeer a node or a hub that has no room for more of this node's obligations. There
   *     is none either while a node is late
   * @param awaited whether an instance, here or elsewhere, may be waiting for this node's next
   *     epochs
   * @param behind whether its owner has a backlog of saved epochs
   * @param triggeringTypes the event types that can start an instance at this node
   * @param openBytes an estimate of what open instances take of the heap
   * @param stateBytes the same for the keys of its states, with the past that is in memory
   * @param keyBytes the room that the keys which are set now need
   * @param growingTypes the event types that can give a state another key
   * @param nextEpoch the first whose instances it has yet to start
   * @param rulebook the versions that it has heard of, which may declare more events
   * @param knowsTheRules whether those have come from the log
   */
  public record Pressure(
      boolean full,
      OptionalInt crowdedPeer,
      boolean awaited,
      boolean behind,
      IntSet triggeringTypes,
      long openBytes,
      long stateBytes,
      long keyBytes,
      Budget budget,
      IntSet growingTypes,
      long nextEpoch,
      Rulebook rulebook,
      boolean knowsTheRules) {
    public long openRoomBytes() {
      return budget.ingestLimitBytes(stateBytes);
    }

    /** Events that start nothing are always taken, since they and their epochs only make room. */
    public boolean hasRoomForInstances(Batch batch) {
      return !full || !hasAny(batch, triggeringTypes);
    }

    public boolean hasRoomAtPeers(Batch batch) {
      return crowdedPeer.isEmpty() || !hasAny(batch, triggeringTypes);
    }

    /**
     * Keys can always be turned off, which makes room at once. Nothing else counts here, since
     * whatever else could take their room may be waiting for this node's epochs.
     */
    public boolean hasRoomForStates(Batch batch) {
      return keyBytes <= budget.keyBytes() || !hasAny(batch, growingTypes);
    }

    private static boolean hasAny(Batch batch, IntSet types) {
      return batch.events().stream().anyMatch(event -> types.contains(event.type()));
    }
  }

  /** Any thread may ask. */
  public Pressure pressure() {
    return pressure;
  }

  @Override
  public void receive(Address from, byte[] packet) {
    transport.receive(from, packet);
  }

  @Override
  public long step(long nowMs) {
    policy.tick(nowMs);
    transport.deliver(nowMs);
    Reports.requireStanding(producer);
    // The log fences only once, and then in reply to records, which an idle node does not write.
    producer.noteAddressedAs(transport.addressedAs());
    if (owner == null && producer.leased()) {
      owner = recover();
      transport.deliver(nowMs);
    }
    boolean workIsLeft = owner != null && work(owner);
    room.follow();
    var everyReplica = new Address(hub, Address.EVERY_REPLICA);
    Consumer<byte[]> toAnyHub = message -> transport.sendLogMessage(everyReplica, message, nowMs);
    producer.warnOfALeap(toAnyHub);
    if (producer.retryAtMs() <= nowMs && producer.seeksHub(nowMs)) {
      producer.drain(nowMs, toAnyHub);
    } else if (producer.retryAtMs() <= nowMs) {
      transport.sendBy(hub, nowMs);
    }
    long sendAtMs = transport.flush(nowMs, policy.horizonMs());
    if (workIsLeft || (owner != null && settler.canResume())) {
      return nowMs;
    }
    return Math.min(
        Math.min(sendAtMs, producer.retryAtMs()),
        owner == null ? Long.MAX_VALUE : Math.min(reviewAtMs, costlyAtMs));
  }

  @Override
  public long workDone() {
    return (eventsDeclared + settled.eventsReadAgain()) / 2
        + settler.work()
        + evaluator.work()
        + sessions.work();
  }

  @Override
  public Map<Integer, String> spoiled() {
    return transport.spoiled();
  }

  @Override
  public boolean hasLease() {
    return owner != null;
  }

  @Override
  public boolean isCatchingUp() {
    return backlog.existsAt(policy.nowMs());
  }

  @Override
  public boolean logIsShortOfDisk() {
    return producer.logIsShortOfDisk(policy.nowMs());
  }

  @Override
  public boolean logIsFull() {
    return producer.logIsFull();
  }

  @Override
  public boolean postponesInstances() {
    return owner != null && !producer.pending().postponed().isEmpty();
  }

  @Override
  public MonitorStatus status() {
    return owner == null
        ? Reports.recovering()
        : Reports.status(
            producer, evaluator, lateRules(), /* knowsAllInstances= */ true, policy.nowMs());
  }

  /** How many instances are out of memory until their next turn, by the name of their rule. */
  public Map<String, Long> awaitingATurn() {
    return owner == null ? Map.of() : owner.lasting().waitingByRule();
  }

  private Map<String, Long> lateRules() {
    Map<String, Long> late = new TreeMap<>(evaluator.costlyRules());
    awaitingATurn().forEach((rule, count) -> late.merge(rule, count, Long::sum));
    return late;
  }

  /** For a stand-in: see {@link LoggedGap#extendTo}. */
  public long logGapBefore(long end) {
    if (owner == null) {
      return 0;
    }
    long logged = gap.extendTo(end, policy.nowMs());
    owner.passOverDeclaredEpochs();
    return logged;
  }

  /** What is open, once it has recovered. */
  public Optional<PendingInstances> pending() {
    return owner == null ? Optional.empty() : Optional.of(producer.pending());
  }

  /** See {@link EventOwner#subformulasSent}. */
  public Optional<List<SentSubformulas.Entry>> subformulasSent(long epoch, int index) {
    return owner == null ? Optional.empty() : owner.subformulasSent(epoch, index);
  }

  /** For the simulator: see {@link InstanceEvaluator#auditSleepers}. */
  public List<String> auditSleepers() {
    return evaluator.auditSleepers();
  }

  private void judge(IncomingObligation subformula) {
    evaluator.admit(subformula);
    hasNewSubformulas = true;
    hasNewChains |= requireNonNull(subformula.template().formula()).settlerAsksOthers();
  }

  private EventOwner recover() {
    plans.follow(producer.rulebook());
    if (producer.pending().firstUndeclared() < journal.first()) {
      declareDroppedEpochs();
    }
    late = LateMatches.guard(context.self().participant(), producer.pending(), transport, journal);
    transport.open(producer.fencingToken(), policy.nowMs());
    if (!isLive() && !producer.pending().pendingEpochs().isEmpty()) {
      routes.backpressure().awaitFirstWord();
      evaluator.allowSubformulas(false);
    }
    var recovered =
        new EventOwner(
            context.self().participant(),
            journal,
            plans,
            producer.pending(),
            late,
            evaluator,
            failures,
            policy,
            instanceRoom::limitBytes);
    if (loggedInstances != null) {
      loggedInstances.load(recovered);
    } else if (checkpoint != null) {
      UnusedSections.skipDecidedInstances(checkpoint);
      recovered.load(checkpoint);
    }
    checkpoint = null;
    return recovered;
  }

  /**
   * After a restore, the log may lack epochs that the journal has dropped. If no rule is triggered
   * here in them, their record is the same whatever their events were. Like any other, it is not
   * logged while the partition may have lost a version.
   */
  private void declareDroppedEpochs() {
    long last = journal.first() - 1;
    int firstVersion = plans.rulebook().inForceAt(producer.pending().firstUndeclared()).number();
    for (int each = firstVersion; each <= plans.rulebook().inForceAt(last).number(); each++) {
      if (!plans.version(each).triggeringTypes(context.self().participant()).isEmpty()) {
        throw CannotResume.withoutUndeclaredEpochs();
      }
    }
    producer.pending().declare(last, List.of());
  }

  /**
   * New epochs come first, then the past that others wait for, then old instances, then costly
   * ones.
   */
  private boolean work(EventOwner owner) {
    policy.setOrigin(policy.nowMs());
    owner.followVersions();
    evaluator.followVersions();
    fitStates();
    boolean isLeft =
        instanceRoom.enforce(owner, producer.pending(), crowded.crowding(), policy.nowMs());
    isLeft |= repeat(() -> takeEpoch(owner));
    isLeft |= settler.readPast(budget.eventsAStep());
    isLeft |= repeat(this::askAgain);
    isLeft |= repeat(() -> mayAskAboutThePast() ? catchUp(owner) : 0);
    isLeft |= repeat(() -> postponement.resumeSome(owner, settler.through(), policy.nowMs()));
    isLeft |= repeat(() -> beginTurn(owner.lasting()));
    isLeft |= progress();
    progressCostly();
    isLeft |= repeat(() -> producer.congested() ? 0 : owner.endAbandoned(settler.through()));

    if (policy.nowMs() >= reviewAtMs) {
      reviewAtMs = policy.nowMs() + REVIEW_EVERY_MS;
      routes.avoidUnreachableHubs(policy.nowMs());
      sessions.tidy();
      room.review();
      makeRoomOnDisk();
      heed(room.worstHeard());
      isLeft |= progress();
    }
    if (evaluator.readsInSlices() && local.hasNews()) {
      local.exchange(); // So the next step reads the slice that has just been asked for.
      isLeft = true;
    }
    checkpoints.noteRate(context.alone() ? 0 : settler.eventsAnEpoch());
    isLeft |=
        plans.areReady()
            && checkpoints.step(
                () -> prepareCheckpoint(owner),
                out -> takeCheckpoint(owner, out),
                this::saveCheckpoint,
                this::announceLowWatermark);
    report(owner);
    sessions.setOwnerLag(ownerLag());
    long openBytes = instanceRoom.heldBytes();
    budget.charge(HeapShare.STATES, settler.stateBytes());
    boolean isBehind = ownerLag() > Retention.USUAL_LAG_EPOCHS;
    boolean full = isFull(owner.lasting(), isBehind) && !evaluator.awaitsALateNode();
    boolean isCrowded =
        crowded.crowding().isAtLeast(Crowding.TIGHT)
            && (isBehind || !owner.lasting().fillPeers())
            && !evaluator.awaitsALateNode();
    pressure =
        new Pressure(
            full,
            isCrowded ? OptionalInt.of(crowded.participant()) : OptionalInt.empty(),
            (full || isCrowded) && isAwaited(),
            isBehind,
            full || isCrowded
                ? plans.inForceAt(settler.next()).triggeringTypes(context.self().participant())
                : IntSet.of(),
            openBytes,
            settler.stateBytes(),
            settler.keyBytes(),
            budget,
            settler.typesThatAddKeys(),
            nextEpoch(),
            plans.rulebook(),
            /* knowsTheRules= */ true);
    return isLeft;
  }

  /** Room that turns are about to free is no reason to refuse a ledger, if its owner keeps up. */
  private boolean isFull(LastingGroups lasting, boolean isBehind) {
    return instanceRoom.areTooManyWaiting()
        || (lasting.areWaiting() && producer.logIsShort())
        || (instanceRoom.isNearlyUsed() && (isBehind || !lasting.fillTheirOwner()));
  }

  private void heed(ObligationRoom.Crowded worst) {
    crowded = worst;
    evaluator.allowSubformulas(
        worst.crowding() == Crowding.NONE && !routes.backpressure().mayAPeerBeCrowded());
    if (worst.crowding().isAtLeast(Crowding.TIGHT)) {
      routes.backpressure().noteCrowdedPeer();
    }
  }

  /** Obligations that have just ended may still count, which errs towards letting a ledger in. */
  private boolean isAwaited() {
    return evaluator.readsOwnNode()
        || sessions.all().stream().anyMatch(each -> each.answerer().isAsked());
  }

  private void progressCostly() {
    // Once the node has closed, no new epochs need the time.
    long workAnEpoch = settler.closed() ? Long.MAX_VALUE : budget.workAnEpoch();
    failures.update(producer.newsStamp(), producer::logged);
    if (producer.congested() || failures.isFull()) {
      costlyAtMs = Long.MAX_VALUE;
    } else if (evaluator.hasCostlyWork()
        && transport.dueMs() <= policy.horizonMs()
        && !hasYielded) {
      costlyAtMs = policy.nowMs(); // The packets that are due leave first.
      hasYielded = true;
    } else {
      costlyAtMs = evaluator.progressCostly(budget.workAStep(), workAnEpoch);
      hasYielded = false;
    }
  }

  /** Lets the evaluator act on all that has been answered. Returns whether it has work left. */
  private boolean progress() {
    local.exchange();
    return evaluator.progress(2L * budget.eventsAStep());
  }

  /**
   * Takes one step forward through the journal. Returns its work, or 0 if there is none to take.
   *
   * <p>The settler goes first. Its work is the smaller part, and other nodes wait for it. So a node
   * that falls behind makes only its own instances late.
   */
  private long takeEpoch(EventOwner owner) {
    long next = nextEpoch();
    long end = context.throttle().allow(next, journal.next());
    boolean mayDeclare = next < Math.min(end, settler.next()) && mayDeclare();
    long work = mayDeclare && isSettlerFarAhead() ? 0 : settleNext();
    boolean wasFull = pressure.openBytes() > pressure.openRoomBytes();
    boolean oldComeFirst = wasFull || owner.isPartlyOpen(next - 1);
    if (work == 0 && mayDeclare && oldComeFirst && mayAskAboutThePast()) {
      work = catchUp(owner); // Or a backlog of new epochs would take all the room that is freed.
    }
    if (work == 0 && mayDeclare) {
      Batch epoch = settled.take(next);
      Selection selection = postponement.selection(owner, epoch, policy.nowMs());
      if (producer.pending().restFrom() > 0 || !producer.pending().changes().mayAdd(selection)) {
        producer.writeNews(policy.nowMs());
      }
      policy.setOriginOf(epoch.epoch());
      long instances = owner.declare(epoch, end, budget.instancesASlice(), selection);
      routes.measure(epoch.epoch(), settler.eventsAnEpoch());
      routes.backpressure().countEpoch(instances);
      // One that is behind for want of room gains nothing by being left alone.
      backlog.note(!wasFull && journal.next() - next > Retention.USUAL_LAG_EPOCHS, policy.nowMs());
      eventsDeclared += epoch.events().size();
      work = 1 + Math.max(epoch.events().size(), instances / INSTANCES_AN_EVENT);
    }
    if (work > 0) {
      progress();
    }
    return work;
  }

  /** The first epoch that has instances yet to be started. */
  private long nextEpoch() {
    return producer.pending().firstIncomplete();
  }

  private boolean isLive() {
    return journal.next() - nextEpoch() <= context.tuning().lagEpochs();
  }

  private boolean mayDeclare() {
    return producer.logHasRoom()
        && !hasHadItsPartOfTheLog()
        && !producer.awaitsAVersion(policy.nowMs())
        && budget.hasRoomForASlice(producer.pending().openInstances(nextEpoch()))
        && instanceRoom.hasRoomToDeclare(producer.pending())
        && !producer.congested()
        && (crowded.crowding() != Crowding.FULL || !room.mustWaitForAPeer())
        && !sessions.awaitCredit()
        && (isLive() || mayAskAboutThePast())
        && routes.backpressure().allowsAnEpoch();
  }

  /**
   * The last of the log's room is for nodes whose instances fit in memory. Instances with no
   * deadline are postponed instead.
   */
  private boolean hasHadItsPartOfTheLog() {
    return producer.logIsShort()
        && owner != null
        && owner.lasting().areWaiting()
        && !owner.lasting().mayEndlessWait();
  }

  /** Whether the past that the owner needs would leave memory if the settler went on. */
  private boolean isSettlerFarAhead() {
    long lead = ownerLag();
    return lead >= context.tuning().longestServedLag() - context.tuning().lagEpochs()
        || lead * settler.eventsAnEpoch() >= context.tuning().historyEvents();
  }

  private long ownerLag() {
    return settler.next() - nextEpoch();
  }

  private long settleNext() {
    boolean closing = journal.closed();
    long work = 1;
    if (settler.next() < journal.next()) {
      Batch epoch = journal.read(settler.next());
      policy.epochEnded(epoch.end() == Batch.End.MORE ? epoch.epoch() - 1 : epoch.through());
      policy.setOrigin(policy.endOf(epoch.through()));
      settler.noteLag(ownerLag());
      settler.take(epoch);
      fitStates();
      if (epoch.epoch() >= nextEpoch()) {
        settled.add(epoch);
      }
      work += epoch.events().size();
    } else if (closing && !settler.closed() && !closeCanWait()) {
      policy.setUrgent();
      settler.close();
    } else {
      return 0;
    }
    for (Session session : sessions.all()) {
      session.answerer().reviewFeeds();
      session.answerer().review();
    }
    return work;
  }

  private void fitStates() {
    // The past has only what open instances do not use, where the keys take what they need.
    settler.fitStatesInto(
        Math.clamp(settler.keyBytes(), budget.stateBytes(evaluator.bytes()), budget.keyBytes()));
  }

  /**
   * A close proves nothing, but ends every open instance at once. The verdicts that the last epoch
   * proves go first, or they would queue for the log behind all that evidence.
   */
  private boolean closeCanWait() {
    long untilMs = policy.endOf(policy.epoch()) + policy.allowanceMs(FlushPolicy.Leg.RECORD);
    boolean waits =
        policy.epoch() >= 0 && settler.through() == settler.ended() && policy.nowMs() < untilMs;
    reviewAtMs = waits ? Math.min(reviewAtMs, untilMs) : reviewAtMs;
    return waits;
  }

  /** Deferred answers do not hold this back, so that one pass over a journal can serve many. */
  private long askAgain() {
    boolean mayAsk = pace.allowsMore(policy.nowMs()) && !sessions.awaitCredit();
    long work = mayAsk ? evaluator.askAgain(budget.eventsAStep() / 4 + 1) : 0;
    backlog.note(work > 0, policy.nowMs());
    pace.count(work, policy.nowMs());
    return work;
  }

  private long catchUp(EventOwner owner) {
    policy.setUrgent();
    boolean mayRecover = mayOpen() && !evaluator.awaitsAFirstWatermark();
    long work = mayRecover ? owner.recoverSome(settler.through()) : 0;
    backlog.note(work > 0, policy.nowMs());
    // What was spilled may be of new epochs, so it must not wait until all old ones are open.
    work += evaluator.resumeSpilled(budget.eventsAStep() / 4 + 1, mayOpen());
    pace.count(work, policy.nowMs());
    if (work > 0) {
      progress();
    }
    return work;
  }

  private long beginTurn(LastingGroups lasting) {
    if (!lasting.areWaiting()
        || producer.congested()
        || !instanceRoom.hasRoomToOpen()
        || !mayAskAboutThePast()) {
      return 0;
    }
    policy.setUrgent();
    return lasting.beginTurn(instanceRoom.limitBytes());
  }

  private boolean mayOpen() {
    return !producer.congested() && instanceRoom.hasRoomToOpen() && pace.allowsMore(policy.nowMs());
  }

  /**
   * Old epochs are asked about no faster than they are answered, so they cannot crowd out new ones.
   */
  private boolean mayAskAboutThePast() {
    return !transport.lacksCredit(policy.nowMs())
        && !sessions.awaitCredit()
        && evaluator.deferredObligations()
            < (crowded.crowding() == Crowding.FULL ? 1 : MOST_DEFERRED);
  }

  /**
   * Repeats a task until it has no more to do, or has had its share of the step. True if the
   * latter.
   */
  private boolean repeat(LongSupplier task) {
    for (long work = 0; work < budget.eventsAStep(); ) {
      long done = task.getAsLong();
      if (done == 0) {
        return false;
      }
      work += done + 16;
    }
    return true;
  }

  private void report(EventOwner owner) {
    long originMs = Math.min(policy.nowMs(), owner.takeEarliestOrigin());
    failures.update(producer.newsStamp(), producer::logged);
    if (producer.hasNews() && failures.isHalfFull()) {
      producer.requestPromptAck();
      transport.sendBy(hub, policy.nowMs());
    } else if (producer.hasNews()) {
      long latestMs =
          Math.max(policy.soonMs(), policy.nowMs() + policy.patientMs(LONGEST_RECORD_WAIT));
      transport.sendBy(
          hub, Math.min(latestMs, policy.deadlineMs(FlushPolicy.Leg.RECORD, originMs)));
    }
    // A rule of "on epoch" has an instance as soon as any node has ended the epoch.
    if (!plans.areReady() || !plans.globalRules().isEmpty()) {
      policy.setOrigin(policy.endOf(settler.ended()));
      sessions.with(hub).tellEnded(settler.ended(), settler.closed());
    }
  }

  private boolean prepareCheckpoint(EventOwner owner) {
    long oldBefore =
        settler.closed() ? FOREVER : policy.epoch() - context.tuning().checkpointEpochs();
    return (loggedInstances != null && loggedInstances.skips())
        || owner.prepareToSave(
            oldBefore,
            budget.checkpointBytes(context.alone() ? context.layout().nodesOf(hub).length : 1));
  }

  private long takeCheckpoint(EventOwner owner, ByteWriter out) {
    settler.limitPast(budget.stateBytes(evaluator.bytes()) / 4);
    settler.save(out);
    UnusedSections.writeEmpty(out);
    if (loggedInstances == null) {
      UnusedSections.writeEmpty(out);
    }
    double events = context.tuning().checkpointEpochs() * settler.eventsAnEpoch();
    long lowWatermark =
        loggedInstances == null
            ? owner.save(out, settler.closed())
            : loggedInstances.save(owner, settler.closed(), events);
    checkpoints.weigh(out.size(), events);
    // The states are replayed from here, unless there is nothing more to come.
    return settler.closed() ? lowWatermark : Math.min(lowWatermark, settler.next());
  }

  private void saveCheckpoint(byte[] bytes, Runnable announce) {
    Runnable saved = settler.whenSaved();
    journal.saveCheckpoint(
        bytes,
        () -> {
          saved.run();
          announce.run();
        });
  }

  private void announceLowWatermark(long lowWatermark) {
    ownLowWatermark = lowWatermark;
    sessions.with(hub).tellLowWatermark(lowWatermark);
    sessions.with(hub).tellEnded(settler.ended(), settler.closed());
    release();
  }

  /** A full disk takes no epochs, so nothing else would prompt the checkpoint that frees it. */
  private void makeRoomOnDisk() {
    if (journal.isShortOfRoom()) {
      release();
      if (settler.awaitsACheckpoint()) {
        checkpoints.awaitNext();
      }
    }
  }

  private void release() {
    settler.releaseBefore(Math.min(ownLowWatermark, sharedLowWatermark));
  }

  /** Where the sessions reach this monitor. */
  private final class SessionHost implements Sessions.Host {
    @Override
    public ObligationHandler newHandler(Session session) {
      return settler;
    }

    @Override
    public void admitted(Answerer answerer) {
      if (hasNewChains) {
        hasNewChains = false;
        requireNonNull(late).passOnTo(answerer.peer());
      }
      if (hasNewSubformulas) {
        // What they read here is as old as their message. Later in the step it would be urgent.
        hasNewSubformulas = false;
        local.exchange();
      }
      answerer.review();
    }

    @Override
    public void noteLag(long epochs) {
      settler.noteLag(epochs);
      backlog.note(epochs > 0, policy.nowMs());
    }

    @Override
    public void noticed(int peer, Notices notices) {
      if (!crowded.crowding().isAtLeast(notices.crowding())) {
        heed(room.worstHeard());
      }
      if (peer == hub) {
        for (Notices.Lease lease : notices.leases()) {
          transport.meet(
              lease.participant(), lease.fencingToken(), lease.replica(), policy.nowMs());
        }
        if (notices.lowWatermark() != Notices.NO_LOW_WATERMARK) {
          sharedLowWatermark = notices.lowWatermark();
          release();
        }
      }
    }

    @Override
    public void restarted(Session session) {
      if (session.peer() == hub && session.peerShard() == Shard.MAIN) {
        producer.resendNow();
        if (ownLowWatermark != Notices.NO_LOW_WATERMARK) {
          session.tellLowWatermark(ownLowWatermark);
        }
      }
    }

    @Override
    public void logMessage(Address from, byte[] message) {
      if (from.participant() == hub) {
        producer.receive(message, policy.nowMs());
        if (producer.rulebook().version() > plans.latestVersion()) {
          settled.clear(); // They may hold events that only the new version declares.
        }
        plans.follow(producer.rulebook());
      }
    }

    @Override
    public TrafficListener traffic() {
      return context.traffic();
    }

    @Override
    public void enclose(int peer, Consumer<byte[]> logMessages) {
      if (peer == hub) {
        producer.drain(
            policy.nowMs(),
            logMessages.andThen(message -> context.traffic().recordsSent(message.length)));
      }
    }
  }
}
