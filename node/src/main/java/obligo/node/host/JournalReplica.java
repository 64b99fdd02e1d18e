package obligo.node.host;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.Supplier;
import obligo.control.AcceptedLoss;
import obligo.engine.Monitor;
import obligo.engine.MonitorStatus;
import obligo.engine.Standing;
import obligo.engine.explain.Recollection;
import obligo.engine.heap.ProcessHeap;
import obligo.formats.AddedTypes;
import obligo.language.Rulebook;
import obligo.model.Batch;
import obligo.model.Position;
import obligo.model.Reclaimable;
import obligo.model.SavedEpochs;
import obligo.model.Schema;
import obligo.node.baseline.CentralEstimate;
import obligo.node.deployment.Cluster;
import obligo.node.deployment.Settings;
import obligo.node.report.Activity;
import obligo.node.report.ProcessReport.Lead;
import obligo.node.report.Trouble;
import obligo.sources.SourceStatus;
import obligo.sources.batches.LateEvent;
import obligo.sources.settings.Source;
import obligo.sources.settings.SourceSettings;
import obligo.state.StateStore;
import obligo.storage.ChangePromise;
import obligo.storage.Journal;
import obligo.storage.KnownFields;
import obligo.storage.Outcome;
import obligo.storage.Recovery;
import obligo.storage.ReplicaStatus;
import obligo.storage.Store;
import obligo.storage.Transport;
import obligo.storage.journal.Frontier;
import obligo.transport.Address;
import obligo.transport.Wire;
import obligo.verdicts.triggers.Triggers;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A replica of a node's journal. While it leads, it takes the node's batches. */
public final class JournalReplica extends Replica {
  private static final Logger LOG = LoggerFactory.getLogger(JournalReplica.class);

  /** A ledger that ended an epoch no longer ago than this counts as sending. */
  private static final long SENDING_MS = 2000;

  /** A monitor's status, with what was saved just before it was taken. */
  private record Progress(long savedThrough, boolean closed, MonitorStatus monitor) {}

  private final Journal journal;
  private final Function<SourceSettings, NodeSource> newSource;
  private volatile Optional<NodeSource> source = Optional.empty();
  private final JournalLoss loss;
  private final UnheardRules unheardRules;
  private final FieldsNote fieldsNote;
  private final PromiseKeeper promises;
  private final AfterStandIn afterStandIn;
  private final RecordedClose close;
  private final AgreedClock clock;
  private final Retirement retirement;
  private final NodeMonitors core;
  private final LedgersClock ledgersClock = new LedgersClock();
  private final LedgerRefusals refusals = new LedgerRefusals();
  private volatile Optional<String> fullestRule = Optional.empty();
  private final long epochMs;
  private final CentralEstimate central;
  private volatile @Nullable Long originMs;
  private volatile long sendingUntilMs;
  private volatile @Nullable Schema declared;
  private volatile @Nullable SavedEpochs epochs;
  private final Object reviewing = new Object();
  private final PacedStatus statuses = new PacedStatus(MonitorThread::nowMs);
  private JournalState state = new JournalState.Starting();
  private Position counted = Position.START;
  private long countedTerm = -1;

  JournalReplica(
      Cluster cluster,
      Address address,
      Settings settings,
      Store store,
      ProcessHeap heap,
      Wire wire,
      SourceTime time,
      LostProcesses lost,
      Transport transport) {
    super(cluster, address, settings.tuning(), store, heap);
    epochMs = cluster.times().epochMs();
    clock = time.clock();
    central = new CentralEstimate(() -> rulebook().versions().getLast().ruleSet());
    journal =
        store.openJournal(
            group(),
            cluster.vocabulary().schema(),
            cluster.offset(),
            () -> newQuota(settings),
            monitors);
    fieldsNote = new FieldsNote(journal);
    var outcomes =
        new OutcomeCalls(
            address.participant(),
            cluster.seats().roster().controlSeats(),
            lost.sparing(transport));
    promises = new PromiseKeeper(journal, outcomes, this::isElected, this::goesBySourceOf);
    loss = new JournalLoss(journal);
    unheardRules = new UnheardRules(settings.limits());
    retirement = new Retirement(settings, epochMs);
    core = new NodeMonitors(this, journal.store()::open, wire);
    var ends = new JournalEnds(address.participant(), cluster.seats(), lost, transport);
    afterStandIn = new AfterStandIn(this, journal, lost, transport, ends);
    close =
        new RecordedClose(
            this,
            journal,
            ends,
            new CloseWitnesses(address.participant(), cluster.seats(), lost.sparing(transport)));
    monitors.start(
        (term, inbox) -> {
          SavedEpochs saved = journal.epochs(inbox, inbox::wake);
          epochs = saved;
          return core.start(term, inbox, cluster.offset().internal(saved));
        });
    newSource =
        first ->
            new NodeSource(
                name(),
                () -> sourceSettings().orElse(first),
                time,
                its -> new SourceTerms(this, journal, its, settings, heap, time).get());
    var _ = source();
  }

  /** Those of its source, if it has one as far as this process has heard. */
  Optional<SourceSettings> sourceSettings() {
    return cluster.knownSources().follow(rulebook()).at(address.participant());
  }

  /** The late events of an epoch, and of any others that were sealed with it. */
  public List<LateEvent> lateEventsAround(long epoch) {
    try {
      return journal.sourcePositionAt(epoch).map(LateEvent::allIn).orElse(List.of());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** See {@link Journal#answerAsSurvivor}. */
  byte[] answerAsSurvivor(byte[] question) throws IOException {
    return journal.answerAsSurvivor(question);
  }

  /** The control log has declared these events, which its monitor may not have heard. */
  public void noteDeclared(Schema schema) {
    declared = schema;
  }

  public Schema newestSchema() {
    Schema heard = rulebook().versions().getLast().ruleSet().schema();
    Schema told = declared;
    return told != null && told.isLaterThan(heard) ? told : heard;
  }

  /** Present if the node keeps its own epochs. */
  public Optional<NodeSource> source() {
    if (source.isEmpty() && !cluster.sources().isEmpty()) {
      Optional<SourceSettings> settings = sourceSettings();
      synchronized (newSource) {
        source = source.or(() -> settings.map(newSource));
      }
    }
    return source;
  }

  /** Batches without events are always taken, since they let journals be trimmed. */
  private Optional<String> whyTheLogLacksDisk(List<Batch> more) {
    Position saved = journal.savedHere().next();
    return monitors
        .whyTheLogLacksDisk()
        .filter(
            _ -> more.stream().anyMatch(it -> !it.events().isEmpty() && it.next().isAfter(saved)));
  }

  /** Why the monitor has too much to do already to be given these batches, if that is so. */
  Optional<String> whyOverloaded(List<Batch> more) {
    Position saved = journal.savedHere().next();
    return core.whyNoRoom(more, saved).or(() -> whyTheLogLacksDisk(more)).flatMap(this::busy);
  }

  /** Saves all of the batches or none, unless the monitor is overloaded. */
  public CompletableFuture<Outcome> append(List<Batch> more, Schema schema) {
    JournalState now = review();
    boolean isAdmitted =
        now instanceof JournalState.Unchecked && loss.takesUnchecked(more, System.nanoTime());
    if (now instanceof JournalState.Refusing refusing && !isAdmitted) {
      return unavailable(refusing.why());
    }
    Optional<Outcome> pastTheClose = close.refusal(more);
    if (pastTheClose.isPresent()) {
      return CompletableFuture.completedFuture(pastTheClose.get());
    }
    Optional<String> fullDisk = whyTheLogLacksDisk(more);
    if (fullDisk.isPresent()) {
      return unavailable(fullDisk.get());
    }
    Optional<String> overload = whyOverloaded(more);
    if (overload.isPresent()) {
      return CompletableFuture.completedFuture(new Outcome.Busy(overload.get()));
    }
    boolean lacksTheRules = !knowsTheRules();
    if (lacksTheRules && isElected() && unheardRules.putsOff(more, System.nanoTime())) {
      return unavailable(UnheardRules.WHY);
    }
    passOverWhatOthersSaved();
    long arrivedMs = System.currentTimeMillis();
    Schema first = cluster.vocabulary().schema();
    return journal
        .append(
            more.stream()
                .map(batch -> batch.withWhatItKnows(first.types().size()))
                .map(batch -> AddedTypes.coded(batch, first, schema))
                .toList(),
            new HeldFields(knownFields(), rulebook(), schema))
        .thenApply(
            outcome -> {
              if (outcome instanceof Outcome.Saved(Position next)) {
                count(more, next, arrivedMs);
              } else if (lacksTheRules && UnheardRules.restsOnThem(outcome)) {
                return new Outcome.Unavailable(name() + ": " + UnheardRules.WHY);
              }
              return now instanceof JournalState.Unchecked unchecked
                      && outcome instanceof Outcome.Refused
                  ? new Outcome.Unavailable(name() + ": " + unchecked.why())
                  : outcome;
            })
        .thenCompose(
            outcome ->
                outcome instanceof Outcome.Saved && more.stream().anyMatch(Batch::close)
                    ? close.confirm(outcome)
                    : CompletableFuture.completedFuture(outcome));
  }

  @Override
  public KnownFields knownFields() {
    return journal.knownFields();
  }

  /**
   * Whether its monitor or its {@link #knownFields} tell of every added field that a rule may read
   * here. The note alone will not do if the journal may be empty or old.
   */
  public boolean knowsItsFields() {
    return knowsTheRules() || (!isLocal() && journal.isChecked());
  }

  /**
   * Has the journal save a {@link ChangePromise}. Gives an epoch beyond every restatement that it
   * has taken, or nothing unless the promise is known to be kept from now on.
   */
  public Optional<Long> promise(ChangePromise.Holds holds) {
    if (review().refusal().isPresent() || !promises.give(holds)) {
      return Optional.empty();
    }
    return source()
        .map(NodeSource::keepThePromise)
        .orElse(Optional.of(0L))
        .flatMap(
            empty ->
                position().join() instanceof Outcome.Saved(Position next)
                    ? Optional.of(Math.max(empty, next.firstUnbegunEpoch()))
                    : Optional.empty());
  }

  PromiseKeeper promises() {
    return promises;
  }

  /** A term has a status only once its journal says which settings it goes by. */
  private boolean goesBySourceOf(int version) {
    return savedHere().closed()
        || (version == 1 && source().isEmpty())
        || sourceStatus().filter(it -> it.settingsVersion() >= version).isPresent();
  }

  private boolean hasNotedFieldsOf(Standing heard) {
    return knownFields().digest() == AddedTypes.digestOfFields(heard.rulebook().newest().schema());
  }

  /** See {@link FieldsNote#during}. */
  public <T> T whileReading(Supplier<T> request) {
    return fieldsNote.during(request);
  }

  private long firstEpochNotHeld() {
    return cluster
        .sources()
        .at(address.participant())
        .map(
            its ->
                cluster.times().epochAt(System.currentTimeMillis() + its.timing().maxAheadMs()) + 1)
        .orElse(0L);
  }

  public LedgersClock ledgersClock() {
    return ledgersClock;
  }

  public LedgerRefusals refusals() {
    return refusals;
  }

  /** As far as this replica knows, whether or not it leads. */
  public Frontier savedHere() {
    return journal.savedHere();
  }

  @Override
  void tend() {
    var _ = source();
    promises.tend();
    afterStandIn.tend();
    if (knowsTheRules()) {
      unheardRules.heard();
    }
    close.tend();
    core.standing()
        .map(heard -> heard.rulebook().newest().schema())
        .ifPresent(
            schema -> {
              if (schema.addedFields() > 0) {
                noteDeclared(newestSchema()); // Its monitor may start again.
              }
              fieldsNote.tend(AddedTypes.digestOfFields(schema), this::firstEpochNotHeld);
            });
    var _ = review();
    journal.askLeaderIfChecked();
    closeIfRetiredAndSilent();
    if (!leading()) {
      refusals.clear();
    }
    if (refusals.explanation().isEmpty()) {
      fullestRule = Optional.empty();
    } else if (refusals.isOverloaded() && fullestRule.isEmpty()) {
      var _ =
          monitors
              .ask(_ -> core.pending().flatMap(OpenInstanceSample::commonestRule), PATIENCE)
              .thenAccept(answer -> answer.ifPresent(rule -> fullestRule = rule));
    }
  }

  public boolean isRetired() {
    return rulebook().hasRetired(name());
  }

  /** The journal refuses the close if a batch has overtaken it. */
  private void closeIfRetiredAndSilent() {
    Frontier saved = savedHere();
    Rulebook rules = rulebook();
    boolean silenceCounts =
        !saved.closed()
            && leading()
            && rules.hasRetired(name())
            && review() instanceof JournalState.Sound
            && !refusals.takeAskedToRetry()
            && (source.isEmpty() || sourceStatus().filter(SourceStatus::stalled).isPresent());
    if (retirement.isDue(silenceCounts, saved.next(), System.nanoTime())
        && !retirement.mayBeNeeded(
            address.participant(), cluster.offset().internal(saved.next().epoch()), rules)) {
      LOG.info("{} is retired and has fallen silent, so it closes", name());
      source.ifPresentOrElse(
          NodeSource::closeNode,
          () -> {
            var _ = journal.append(List.of(Batch.closing(saved.next())));
          });
    }
  }

  /** Why its ledger is refused, if it is. */
  Optional<Trouble> refusal() {
    String rule =
        fullestRule.map(". In a sample, rule %s has the most open instances"::formatted).orElse("");
    return refusals
        .explanation()
        .filter(_ -> !savedHere().closed())
        .map(why -> Trouble.Cause.LEDGER_REFUSED.of(name(), why + rule));
  }

  /** See {@link CentralEstimate#sample}. */
  public void sample(byte[] json) {
    central.sample(json);
  }

  /** The journal, for any thread to read, while this replica leads. */
  public Optional<SavedEpochs> saved() {
    return monitors.monitor().isPresent() ? Optional.ofNullable(epochs) : Optional.empty();
  }

  /** See {@link NodeMonitors#store}. */
  public Optional<StateStore> monitorsStore() {
    return core.store();
  }

  /** Empty if no monitor answers in time. */
  public Optional<Recollection> recall(String rule, long epoch, int index) {
    return monitors.ask(_ -> core.recall(rule, epoch, index), PATIENCE).join();
  }

  public CompletableFuture<Outcome> position() {
    return review().refusal().map(this::unavailable).orElseGet(journal::position);
  }

  /** Why it saves nothing for now, if its state says so. */
  public Optional<String> whyRefusing() {
    return review().refusal().map(why -> name() + ": " + why);
  }

  private CompletableFuture<Outcome> unavailable(String why) {
    return CompletableFuture.completedFuture(new Outcome.Unavailable(name() + ": " + why));
  }

  /** Takes any step that is due towards serving, and returns the state that it is then in. */
  JournalState review() {
    synchronized (reviewing) {
      Optional<String> handover = stepAfterStandIn();
      boolean isElected = isElected();
      Optional<String> lost =
          handover.isEmpty() && isElected && !isLocal() ? checkAgainstTheLog() : Optional.empty();
      state =
          state.moveTo(
              JournalState.of(handover, isElected, lost, isLocal() || journal.isChecked()));
      return state;
    }
  }

  /** Says what is lost, or else marks the journal as checked once the log has spoken. */
  private Optional<String> checkAgainstTheLog() {
    loss.noteLead(System.nanoTime());
    Optional<Standing> heard = core.standing().filter(_ -> leading());
    Optional<String> lost = heard.flatMap(this::lostBy).flatMap(loss::explanation);
    // A successor trusts a checked journal's note of the added fields, which a loss may have taken.
    if (heard.isPresent()
        && lost.isEmpty()
        && !journal.isChecked()
        && hasNotedFieldsOf(heard.get())) {
      journal.markChecked();
    }
    return lost;
  }

  /**
   * An HTTP source may have acknowledged events of any epoch so far, and nobody sends those again.
   */
  private Optional<String> stepAfterStandIn() {
    Optional<Source> own = cluster.sources().at(address.participant());
    boolean mayTakePosts =
        own.map(it -> !it.isOfATopic())
            .orElseGet(() -> cluster.mayGainASource(address.participant()));
    if (!mayTakePosts || !afterStandIn.isPending()) {
      return afterStandIn.step(0, this::whatIsLost);
    }
    return clock.isChecked()
        ? afterStandIn.step(cluster.times().epochAt(clock.nowMs()), this::whatIsLost)
        : Optional.of("its machines are new, and it is comparing its clock with the others'");
  }

  /** See {@link AfterStandIn#firstUnjudgedEpoch}. */
  OptionalLong firstUnjudgedEpoch() {
    return afterStandIn.firstUnjudgedEpoch();
  }

  /** How far its topic had been read for the epochs in the log. Empty until that has said. */
  Optional<List<Long>> loggedBookmark() {
    return core.standing().map(Standing::bookmark);
  }

  /** As monitors count. Empty until its monitor has heard from the log. */
  Optional<Long> firstUnloggedEpoch() {
    return core.standing().map(Standing::nextEpoch);
  }

  /** It can save batches from then on, which is a moment before its monitor starts. */
  boolean isElected() {
    return status().leaderSeat().equals(OptionalInt.of(address.replica()));
  }

  @Override
  boolean mayHearOthers() {
    return isVouchedFor() && afterStandIn.mayHearTheLog();
  }

  private Optional<String> whatIsLost() {
    return lostEpochs().filter(_ -> !isLocal()).flatMap(loss::explanation);
  }

  /** The epochs that the verdict log has and the journal lacks, once the monitor has heard. */
  Optional<JournalLoss.Epochs> lostEpochs() {
    return core.standing().flatMap(this::lostBy).filter(_ -> leading());
  }

  /** Whether its partition has lost its record of this node, once the monitor has heard. */
  boolean wasForgottenByTheLog() {
    return core.standing().filter(it -> AcceptedLoss.precedes(it.fencingToken())).isPresent();
  }

  /** The journal is read second, since it only grows for as long as this replica leads. */
  private Optional<JournalLoss.Epochs> lostBy(Standing standing) {
    return Optional.of(standing)
        // A log that goes on from a cut has skipped the epochs before it, saved or not.
        .filter(known -> known.nextEpoch() > cut())
        .map(known -> cluster.offset().external(known.nextEpoch()) - 1)
        .map(logged -> new JournalLoss.Epochs(savedHere().wholeEpochs(), logged))
        .filter(lost -> lost.first() <= lost.last());
  }

  /** A local journal is meant to be lost with its disk, and then its ledger gets a 409. */
  private boolean isLocal() {
    return cluster.seats().of(address.participant()).size() == 1;
  }

  /** Accepts the loss that it knows of. Says why that must be done again later, if it must. */
  Optional<String> acceptLoss() {
    journal.store().acceptLoss();
    Optional<JournalLoss.Epochs> lost =
        lostEpochs().filter(_ -> whatIsLost().isPresent()).or(this::unseenGap);
    if (lost.isPresent() && loss.accept(lost.get())) {
      LOG.warn("An operator lets {} go on, though it has lost {}", name(), lost.get());
    }
    boolean awaitsALeader = !isLocal() && !journal.isChecked() && status().leaderSeat().isEmpty();
    return (awaitsALeader ? Optional.of("its journal has no leader yet") : review().refusal())
        .map(why -> name() + ": " + why);
  }

  /**
   * If the lease has a higher rank, and a majority still follows this leader, then the group has
   * lost its terms with its three disks. The leader commits an offset before it uses it, so every
   * successor outranks it.
   */
  @Override
  long rank(long term) {
    if (isLocal()) {
      // A lone replica's term starts again when its disk is lost, and it has no rival to fence.
      return 0;
    }
    long ofTheLease = monitors.laterTerm();
    if (ofTheLease > term + journal.recovery().rankOffset()) {
      var _ = journal.save(new Recovery(ofTheLease + 1 - term, 0)).join();
    }
    return term + journal.recovery().rankOffset();
  }

  @Override
  public boolean confirmLead() {
    return leading() && journal.position().join() instanceof Outcome.Saved;
  }

  IngestQuota newQuota(Settings settings) {
    Map<Long, Reclaimable<Triggers>> byVersion = new HashMap<>();
    return new IngestQuota(
        settings.limits(),
        () -> settings.timetable().epochAt(System.currentTimeMillis(), epochMs),
        epoch -> {
          Rulebook known =
              core.standing()
                  .map(Standing::rulebook)
                  .orElseGet(cluster.knownSources()::newestRules);
          Rulebook.Version version = known.inForceAt(cluster.offset().internal(epoch));
          return byVersion
              .computeIfAbsent(
                  version.id(),
                  _ ->
                      new Reclaimable<>(
                          () ->
                              new Triggers(
                                  cluster.layout(), address.participant(), known, version)))
              .get();
        },
        this::knowsTheRules);
  }

  private Optional<String> busy(String why) {
    return Optional.of(name() + Trouble.IS_OVERLOADED + why);
  }

  /** An earlier leader has counted all that was saved before this one's first request. */
  private synchronized void passOverWhatOthersSaved() {
    ReplicaStatus now = status();
    if (now.phase() != ReplicaStatus.Phase.LEADING || now.term() != countedTerm) {
      counted = savedHere().next();
      countedTerm = now.phase() == ReplicaStatus.Phase.LEADING ? now.term() : -1;
    }
  }

  /** Leaves out what is only acknowledged again. */
  synchronized void count(List<Batch> saved, Position next, long arrivedMs) {
    core.noteSave((source.isPresent() ? clock.nowMs() : System.currentTimeMillis()) - arrivedMs);
    for (Batch batch : saved) {
      if (batch.next().isAfter(counted)) {
        counted = batch.next();
        central.saved(batch);
        if (batch.end() != Batch.End.MORE) {
          // A source whose writers post seldom seals many epochs at once, and the first waits most.
          long epoch = source.isPresent() ? saved.getFirst().epoch() : batch.through();
          originMs = arrivedMs - epoch * epochMs;
          sendingUntilMs = arrivedMs + Math.max(SENDING_MS, 2L * epochMs);
        }
      }
    }
    if (next.isAfter(counted)) {
      counted = next;
    }
  }

  Activity.Intake intake() {
    CentralEstimate.Totals weighed = central.totals();
    return new Activity.Intake(
        name(),
        events(),
        weighed.centralBytes(),
        weighed.leanCentralBytes(),
        weighed.bareEvents(),
        leading() ? originMs : null);
  }

  public long events() {
    return journal.savedAsLeader().events();
  }

  public long batches() {
    return journal.savedAsLeader().batches();
  }

  /** Until its monitor has heard from the log, it cannot tell what an added event is. */
  public boolean knowsTheRules() {
    return core.standing().isPresent();
  }

  @Override
  Rulebook rulebook() {
    return core.standing().map(Standing::rulebook).orElse(cluster.rulebook());
  }

  @Override
  boolean isSending() {
    return System.currentTimeMillis() < sendingUntilMs
        || sourceStatus().filter(it -> !it.stalled()).isPresent();
  }

  @Override
  Optional<SourceStatus> sourceStatus() {
    return source.flatMap(NodeSource::status);
  }

  @Override
  ReplicaStatus status() {
    return journal.status();
  }

  @Override
  Optional<String> whyHalted() {
    return journal.whyHalted().or(this::whatIsLost).or(journal.store()::whyLacking);
  }

  @Override
  public Optional<String> whyStopped() {
    return super.whyStopped().or(() -> unseenGap().flatMap(loss::notice));
  }

  private Optional<JournalLoss.Epochs> unseenGap() {
    return afterStandIn.gap().filter(gap -> !isLocal() && loss.notice(gap).isPresent());
  }

  @Override
  CompletableFuture<Optional<Lead>> lead(Depth depth) {
    // The position comes first: if it proves the lead, what the monitor sees is not stale.
    CompletableFuture<Outcome> position =
        depth == Depth.PROOF
            ? journal.position().copy()
            : CompletableFuture.completedFuture(new Outcome.Saved(journal.savedHere().next()));
    return position
        .completeOnTimeout(
            new Outcome.Unavailable("slow"), PATIENCE.toMillis(), TimeUnit.MILLISECONDS)
        .thenCompose(
            outcome ->
                monitors
                    .ask(this::progress, PATIENCE)
                    .thenApply(answer -> answer.map(progress -> describe(progress, outcome))));
  }

  private Lead describe(Progress progress, Outcome position) {
    return describe(
        progress.monitor(),
        position instanceof Outcome.Saved(Position next) ? next : null,
        progress.savedThrough(),
        progress.closed());
  }

  private Progress progress(Monitor monitor) {
    SavedEpochs saved = Objects.requireNonNull(epochs);
    boolean closed = saved.closed();
    return new Progress(saved.next() - 1, closed, statuses.of(monitor));
  }
}
