package obligo.engine.durable;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Optional;
import java.util.Set;
import obligo.engine.durable.history.EventHistory;
import obligo.engine.durable.keeper.FeedFilters;
import obligo.engine.durable.owner.AskedSources;
import obligo.engine.durable.owner.Audit;
import obligo.engine.durable.owner.Copier;
import obligo.engine.durable.owner.DurableOwner;
import obligo.engine.durable.owner.InstanceTable;
import obligo.engine.durable.owner.Intake;
import obligo.engine.durable.owner.Recopier;
import obligo.engine.durable.owner.Salvager;
import obligo.engine.durable.owner.StepOrder;
import obligo.engine.durable.rows.DurableContext;
import obligo.engine.durable.rows.LastingRules;
import obligo.engine.durable.rows.Source;
import obligo.engine.durable.rows.Weight;
import obligo.engine.explain.Recollection;
import obligo.engine.late.LateMatches;
import obligo.engine.owner.Handover;
import obligo.engine.owner.Waits;
import obligo.engine.settler.Settler;
import obligo.logic.Residual;
import obligo.model.BadInput;
import obligo.model.Epochs;
import obligo.model.PerNode;
import obligo.planner.RulePlan;
import obligo.protocol.Answerer;
import obligo.protocol.InstanceId;
import obligo.protocol.Lasting;
import obligo.protocol.Obligations;
import obligo.state.Tables;
import obligo.verdicts.FailureWindow;
import obligo.verdicts.VerdictProducer;
import obligo.verdicts.pending.PendingInstances;
import obligo.verdicts.shelf.ShelvedSet;

/**
 * One node's durable path. Lasting instances pass through these stages, in the order of their
 * epochs and entries. So the first slices of a large epoch make room for the next.
 *
 * <pre>
 * copied        they are old enough, and have rows
 * saved         the store has the rows, so their obligations may be sent
 * handed over   those are answered, or have had time to be, so the other paths let go
 * shelved       with the next record they leave the pending set, here and in the log
 * </pre>
 *
 * <p><b>The store is never ahead of the log.</b> A cut is committed only once the log has every
 * verdict given before it. So a successor finds a row for each saved instance that is still open.
 */
public final class DurablePath implements Handover {

  private static final int LEAST_ROWS_OF_A_STEP = 32;

  /** A judgement is long if it reads more rows than so many steps should. */
  private static final int LONG_STEPS = 4;

  private static final int MOST_EPOCHS_BETWEEN_COMMITS = 10;

  /** New obligations wait for commits, so long epochs must not make those rare. */
  private static final int MOST_MS_BETWEEN_COMMITS = 1_000;

  /** Rows that a busy key keeps changing are saved with one cut in so many. */
  private static final int CUTS_A_WHOLE_ONE = 10;

  /** Keys are busy if rows are rewritten between two cuts for one part in so many of a piece. */
  private static final int BUSY_PART_OF_A_PIECE = 16;

  /** A node that has not answered by then is away, and the heap must not wait for it. */
  private static final int MOST_EPOCHS_BEFORE_HANDOVER = 40;

  private static final int MOST_OPEN_IN_A_BACKLOG = 1 << 16;

  private static final int MOST_OPEN_FOR_RUNS = 1 << 16;
  private static final int AGE_IN_A_SHORTAGE = 3;
  private static final int PAUSE_EPOCHS = 10;
  private static final int LATE_EPOCHS = 4;
  private static final int EPOCHS_OF_GRACE = 5;

  /** Slow peers put off the copying by at most so many times the usual age. */
  private static final int MOST_AGES_OF_LAG = 8;

  private static final long NO_CUT = -1;

  private record Saved(InstanceId before, InstanceId end, long handOverAtMs) {}

  private final DurableContext context;
  private final Tables tables;
  private final VerdictProducer producer;
  private final PendingInstances pending;
  private final FailureWindow failures;
  private final long ageMs;

  /** The rows that each of its tasks may read in one step. */
  private final int rowsAStep;

  private final long commitEveryMs;
  private final long handOverWithinMs;
  private final LateMatches late;
  private final StoredLateEvents lateEvents;
  private final Intake intake;
  private final InstanceTable instances;
  private final StepOrder order;
  private final AskedSources sources;
  private final Copier copier;
  private final Recopier recopier;
  private final Salvager salvager;
  private final Audit audit;
  private final DurableOwner owner;
  private final OwnerPacing pacing;
  private final StoreBacklog backlog = new StoreBacklog();

  private final EventHistory history;
  private final DurableSettler settler;
  private final FeedFilters filters;
  private final Deque<Saved> overlapping = new ArrayDeque<>();
  private boolean isCopyingLeft;
  private boolean isHeapShort;
  private long lagEpochs;
  private long firstUnasked = Epochs.FOREVER;
  private InstanceId saved;
  private InstanceId endOfSaved;
  private InstanceId handedOver;
  private long lowWatermark;
  private PerNode claims;
  private long stampOfTheCut = NO_CUT;
  private long cutAtMs;
  private int cutsSinceAWholeOne;
  private long epochsSeen;
  private long epochSeenAtMs;
  private long closedAtMs = Long.MAX_VALUE;
  private long nowMs;
  private long workDone;

  /** For a producer that has its lease. The ordinary settler searches the past. */
  public DurablePath(
      DurableContext context,
      LateMatches late,
      VerdictProducer producer,
      FailureWindow failures,
      Settler ordinary,
      long nonce,
      int workAStep) {
    int epochMs = context.epochMs();
    rowsAStep = Math.max(LEAST_ROWS_OF_A_STEP, workAStep / Weight.WORK_A_ROW);
    this.context = context;
    this.failures = failures;
    this.producer = producer;
    this.late = late;
    tables = context.tables();
    lateEvents = new StoredLateEvents(tables, late);
    pending = producer.pending();
    ageMs = context.durability().ageEpochs() * epochMs;
    long commitEveryEpochs =
        Math.min(context.durability().ageEpochs(), MOST_EPOCHS_BETWEEN_COMMITS);
    commitEveryMs = Math.min(commitEveryEpochs * epochMs, MOST_MS_BETWEEN_COMMITS);
    handOverWithinMs = (long) MOST_EPOCHS_BEFORE_HANDOVER * epochMs;
    intake = new Intake(context, epochMs);
    instances = new InstanceTable(tables, context.plans());
    order = new StepOrder(context, nonce);
    sources = new AskedSources(context, instances, order);
    order.follow(sources);
    owner = new DurableOwner(context, producer, instances, sources, order, failures);
    pacing = new OwnerPacing(producer, failures);
    copier = new Copier(context, pending, intake, owner);
    recopier = new Recopier(context, producer, owner, copier.position());
    salvager = new Salvager(context, producer, instances, intake, owner);
    audit = new Audit(context, producer, instances, intake, owner);
    history = new EventHistory(context, ordinary);
    settler = new DurableSettler(context, ordinary.lastingStates(), nonce);
    filters = new FeedFilters(context);
    saved = copier.position();
    handedOver = saved;
    endOfSaved = order.end();
    lowWatermark = order.firstAsked();
    claims = order.claims(0, sources);
  }

  /**
   * An open instance's row, for an explanation. Empty too while news is being put into the rows.
   */
  public Optional<Recollection.Row> recall(String rule, long epoch, int index) {
    return owner.recall(rule, epoch, index);
  }

  @Override
  public InstanceId before() {
    return handedOver;
  }

  @Override
  public boolean has(long epoch, int entry, int rule) {
    return (epoch < handedOver.epoch()
            || (epoch == handedOver.epoch() && entry < handedOver.entry()))
        && intake.takes(epoch, rule);
  }

  @Override
  public boolean takesSoon(RulePlan rule) {
    return LastingRules.isLasting(rule, context.durability().ageEpochs());
  }

  @Override
  public void noteShortage(boolean isShort) {
    // In a backlog a router hands back any batch, and keepers would only add to its work.
    isHeapShort =
        isShort
            || (firstUnasked == Epochs.FOREVER
                && context.peers().hasHandedBack(context.durability().ageEpochs()));
  }

  @Override
  public void noteLag(long epochs) {
    lagEpochs = epochs;
  }

  @Override
  public void noteBacklog(long firstEpoch) {
    firstUnasked = firstEpoch;
  }

  @Override
  public void noteParked(long firstEpoch, boolean areKept) {
    intake.noteParked(firstEpoch, areKept);
  }

  @Override
  public void noteResidual(InstanceId id, Residual rest) {
    owner.residualsInTheHeap().put(id, rest);
  }

  @Override
  public void forgetResidual(InstanceId id) {
    owner.residualsInTheHeap().remove(id);
  }

  @Override
  public void countWaits(long epoch, Waits waits) {
    owner.countWaits(epoch, handedOver, waits);
  }

  /** Takes every batch that is asked of this node, and passes it on to the ordinary settler. */
  public void accept(int asker, Obligations batch, long answeredThrough, Answerer.Reply reply) {
    history.accept(batch, answeredThrough, filters.replyTo(asker, batch, reply));
  }

  /** Does a bounded amount of what that has to do first. True if any may be left. */
  public boolean searchHistory() {
    return history.step(rowsAStep, nowMs);
  }

  public void receive(int node, Lasting frame) {
    if (frame instanceof Lasting.OfShare(int number, var inner)) {
      if (inner instanceof Lasting.ToSettler) {
        late.passOnTo(node);
      }
      receive(node, Source.FIRST_SHARE + number, inner);
    } else {
      receive(node, frame instanceof Lasting.ToOwner ? node : context.node(), frame);
    }
  }

  private void receive(int node, int source, Lasting frame) {
    switch (frame) {
      case Lasting.ToSettler request -> settler.receive(node, source, request);
      case Lasting.ToOwner answer -> sources.receive(source, answer);
      case Lasting.HowFar _ ->
          context.sender().accept(new Lasting.SoFar(context.journal().next() - 1), node);
      case Lasting.SoFar(long epoch) -> settler.rollCalls().noteReply(node, epoch);
      case Lasting.Filter filter -> filters.receive(node, filter);
      case Lasting.Filtering reply -> settler.keepers().receive(node, reply);
      case Lasting.OfShare _ -> throw new BadInput("A frame names two shares");
    }
  }

  /** The session with a participant has begun anew. */
  public void restarted(int participant) {
    filters.restarted(participant);
    settler.restarted(participant);
    sources.restarted(participant);
  }

  /**
   * Whether the owner should start no more epochs for now. A backlog's instances are old as soon as
   * they start, and would pile up in the heaps of the owner and the log if they started faster than
   * they are copied. A monitor that keeps up with its ledger is never held up.
   */
  public boolean holdsUpABacklog() {
    return isCopyingLeft && hasManyToCopy();
  }

  /** Whether only a slower ledger would let the stores keep up: see {@link StoreBacklog}. */
  public boolean isOutrun() {
    return backlog.isOutrun(context.journal().next() - pending.firstUndeclared());
  }

  /** The event types that start lasting instances in the newest epochs. */
  public Set<Integer> lastingTypes() {
    return intake.lastingTypesAt(context.journal().next());
  }

  /** Whether it judges nothing until the log has taken its failures. */
  public boolean waitsForTheLog() {
    return pacing.waitsForTheLog();
  }

  /** Also before the copying has begun. */
  public boolean hasManyToCopy() {
    long age = context.durability().ageEpochs();
    return pending.openInstances() > MOST_OPEN_IN_A_BACKLOG
        && pending.firstIncomplete() < context.journal().next() - age;
  }

  /**
   * Whether it is about to take instances over, and has heard less than the other paths may have.
   */
  public boolean takesOverFromBehind() {
    long present = context.journal().next() - LATE_EPOCHS;
    return !overlapping.isEmpty()
        && sources.all().stream().anyMatch(each -> each.isBehind(present));
  }

  /** Does a bounded amount of work, and returns when to call again. */
  public long step(long timeMs) {
    nowMs = timeMs;
    long settleAtMs = settler.step(rowsAStep, nowMs);
    boolean isLeft = false;
    boolean isAllDone = false;
    long reviewAtMs = Long.MAX_VALUE;
    intake.noteDeclared(Math.min(pending.endOfThePartlyDeclared(), firstUnasked), nowMs);
    long oldEnough = endOfTheOld();
    boolean mayJudge = pacing.mayJudge(nowMs);
    boolean mayDecide = !producer.congested() && !failures.isFull();
    if (mayDecide && !audit.isOver()) {
      int work = audit.step(rowsAStep);
      isLeft = work > 0 || audit.isOver();
      workDone += work;
    } else if (mayDecide && !salvager.hasReturnedTheRows()) {
      workDone += salvager.step(rowsAStep);
      isLeft = true;
    } else if (mayDecide && tables.hasRoom()) {
      int work = 0;
      if (mayJudge) {
        work = owner.step(rowsAStep, nowMs);
        reviewAtMs = Math.max(nowMs, owner.reviewAtMs());
        pacing.noteJudged(
            owner.failures(), owner.takeLongestJudgement() > LONG_STEPS * rowsAStep, nowMs);
      }
      work += recopier.step(rowsAStep);
      work += recopier.next() == Epochs.FOREVER ? salvager.step(rowsAStep) : 0;
      work +=
          copier.copyUpTo(
              Math.min(Math.min(oldEnough, salvager.next()), recopier.next()), rowsAStep);
      order.noteCopied(copier.position());
      work += owner.isConsistent() ? sources.askUpTo(endOfSaved, rowsAStep) : 0;
      work += sources.release(rowsAStep);
      isLeft |= work >= rowsAStep || (mayJudge && owner.hasNews());
      isAllDone = mayJudge && !isLeft;
      workDone += work;
    } else if (!owner.isConsistent() && !failures.isFull()) {
      workDone += owner.applyArriving(rowsAStep); // Only a cut can make room.
      isLeft = true;
    }
    owner.askAboutWhatIsNew();
    if (isAllDone) {
      sources.noteAllDone();
    }
    isCopyingLeft = copier.isBefore(oldEnough) && !copier.isWaiting() && !sources.all().isEmpty();
    backlog.noteTaken(
        handedOver,
        isCopyingLeft || (isHeapShort && handedOver.isBefore(copier.position())),
        nowMs);
    backlog.review(sources.all(), endOfSaved, nowMs);
    long dueMs =
        Math.min(Math.min(settleAtMs, pacing.dueMs(nowMs)), Math.min(commit(), handOver()));
    shelve();
    return isLeft ? nowMs : Math.min(dueMs, reviewAtMs);
  }

  private void shelve() {
    ShelvedSet shelved = producer.shelved();
    long limit = audit.isOver() ? intake.nextChangeAfter(shelved.firstUnexamined()) : 0;
    InstanceId end = handedOver.epoch() < limit ? handedOver : InstanceId.firstOf(limit);
    shelved.shelveBefore(end.epoch(), end.entry(), epoch -> rule -> intake.takes(epoch, rule));
  }

  /**
   * A closed node has no later epochs, so its last instances come of age by the clock. In a
   * shortage, all that are not about to be decided are old enough, and so are those that keep the
   * rest of their epoch waiting.
   */
  private long endOfTheOld() {
    closedAtMs = context.journal().closed() ? Math.min(closedAtMs, nowMs) : Long.MAX_VALUE;
    epochSeenAtMs = epochsSeen < context.journal().next() ? nowMs : epochSeenAtMs;
    epochsSeen = context.journal().next();
    boolean areAllOld = closedAtMs <= nowMs - ageMs;
    long declared = pending.firstUndeclared();
    long age = context.durability().ageEpochs();
    long lag = Math.clamp(Math.max(lagEpochs, declared - firstUnasked), 0, MOST_AGES_OF_LAG * age);
    long end =
        isHeapShort
            ? context.journal().next() - (hasLedgerPaused() ? 0 : Math.min(age, AGE_IN_A_SHORTAGE))
            : endOfTheRun(declared - age - lag);
    long partly = pending.endOfThePartlyDeclared();
    end = isHeapShort && partly > declared ? partly : end;
    // No other path has the instances that were put back after a loss, or were in a lost store.
    end = Math.max(end, producer.shelved().lostVerdicts().cut());
    end = Math.max(end, producer.shelved().end());
    return areAllOld ? partly : Math.min(partly, end);
  }

  /** Its last epochs then get no older, however long their instances wait for room. */
  private boolean hasLedgerPaused() {
    return epochSeenAtMs <= nowMs - (long) PAUSE_EPOCHS * context.epochMs();
  }

  /** A batch costs several packets however small it is, so few instances go early, in company. */
  private long endOfTheRun(long epoch) {
    long run = context.durability().epochsOfARun();
    return pending.openInstances() > MOST_OPEN_FOR_RUNS ? epoch : Math.ceilDiv(epoch, run) * run;
  }

  /** The first epoch that a successor could ask about for the instances that are handed over. */
  public long lowWatermark() {
    long oldest = firstToCopyAgain();
    return oldest == Epochs.FOREVER
        ? lowWatermark
        : Math.min(lowWatermark, context.plans().firstReadFrom(oldest));
  }

  /** The same for each journal, but without the look-backs. */
  public PerNode claims() {
    return claims.combine(PerNode.everywhere(firstToCopyAgain()), Math::min);
  }

  private long firstToCopyAgain() {
    ShelvedSet shelved = producer.shelved();
    long oldest = Math.min(pending.firstPendingFrom(0), shelved.firstEpoch());
    if (context.durability().isReplicated()) {
      // No other path holds the journals back for what is being copied again.
      oldest =
          handedOver.epoch() < shelved.end()
              ? Math.max(handedOver.epoch(), shelved.firstEpoch())
              : Epochs.FOREVER;
    }
    return salvager.next() == Epochs.FOREVER ? oldest : Math.min(oldest, handedOver.epoch());
  }

  public long workDone() {
    return workDone + settler.workDone() + history.workDone();
  }

  private long commit() {
    if (sources.all().isEmpty() && !tables.hasUnsaved()) {
      saved = copier.position(); // Nothing has been copied, so the store need not even be opened.
      handedOver = saved;
    }
    boolean wantsCut =
        !tables.hasCut()
            && (tables.hasUnsaved() || !sources.areWritten() || saved.isBefore(copier.position()));
    boolean isPressing =
        !tables.hasRoom() || settler.holdsUpAnOwner() || (isHeapShort && isWorthACutInAShortage());
    if (wantsCut && owner.isConsistent() && (nowMs >= cutAtMs || isPressing)) {
      cut();
      wantsCut = false;
      if (isPressing) {
        producer.requestPromptAck();
      }
    }
    if (stampOfTheCut != NO_CUT && producer.logged(stampOfTheCut)) {
      stampOfTheCut = NO_CUT;
      tables.commit();
    }
    // An overdue cut waits for the log to take some failures, and its answer brings the next step.
    return wantsCut && cutAtMs > nowMs ? cutAtMs : Long.MAX_VALUE;
  }

  private boolean isWorthACutInAShortage() {
    long partly = pending.endOfThePartlyDeclared();
    return saved.epoch() + AGE_IN_A_SHORTAGE <= copier.next()
        || (partly > pending.firstUndeclared() && !copier.isBefore(partly));
  }

  private void cut() {
    InstanceId copied = copier.position();
    InstanceId end = order.end();
    if (!intake.expectsMore(copied.epoch())
        && producer.shelved().openInstances() == 0
        && instances.isEmpty()) {
      sources.rest();
    }
    long oldest =
        Math.min(
            copied.epoch(), Math.min(pending.firstPendingFrom(0), producer.shelved().firstEpoch()));
    sources.restOldDivisions(oldest);
    boolean isWhole = ++cutsSinceAWholeOne == CUTS_A_WHOLE_ONE || !mayLeaveRowsOut();
    sources.all().forEach(each -> each.heard().noteCut(isWhole));
    order.write(oldest, sources);
    long firstOwed = order.firstAsked();
    PerNode claimed = order.claims(oldest, sources);
    intake.write(oldest);
    copier.write();
    audit.write(copied);
    owner.write();
    sources.write(producer.shelved().openInstances());
    lateEvents.write();
    tables.whenSaved(
        () -> {
          saved = copied;
          endOfSaved = end;
          lowWatermark = firstOwed;
          claims = claimed;
          overlapping.add(new Saved(copied, end, nowMs + handOverWithinMs));
        });
    if (isWhole) {
      cutsSinceAWholeOne = 0;
      tables.cut();
    } else {
      tables.cutAllButTheLazy();
    }
    settler.noteCut();
    stampOfTheCut = producer.newsStamp();
    cutAtMs = nowMs + commitEveryMs;
  }

  /** The saved cursors then stay at their epochs, so a successor is told those matches again. */
  private boolean mayLeaveRowsOut() {
    return tables.lazyRewrites() > context.durability().weightOfAPiece() / BUSY_PART_OF_A_PIECE
        && tables.hasRoom()
        && sources.all().stream().allMatch(each -> each.heard().mayLag());
  }

  /** While it lags, the other paths get a few more epochs for the answers that are on their way. */
  private boolean isAnswered(Saved rows) {
    long graceMs = handOverWithinMs * EPOCHS_OF_GRACE / MOST_EPOCHS_BEFORE_HANDOVER;
    boolean isTooSoon =
        nowMs < rows.handOverAtMs() - handOverWithinMs + graceMs && takesOverFromBehind();
    return !isTooSoon && owner.isConsistent() && sources.haveAnsweredBefore(rows.end());
  }

  private long handOver() {
    while (!overlapping.isEmpty()
        && (overlapping.getFirst().handOverAtMs() <= nowMs || isAnswered(overlapping.getFirst()))) {
      InstanceId reached = overlapping.remove().before();
      handedOver = handedOver.isBefore(reached) ? reached : handedOver;
    }
    return overlapping.isEmpty() ? Long.MAX_VALUE : overlapping.getFirst().handOverAtMs();
  }
}
