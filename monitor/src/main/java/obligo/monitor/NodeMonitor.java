package obligo.monitor;

import java.util.Map;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import obligo.formats.ByteReader;
import obligo.formats.ByteWriter;
import obligo.formats.Format;
import obligo.language.Rulebook;
import obligo.model.Batch;
import obligo.model.SavedEpochs;
import obligo.monitor.letters.Conversation;
import obligo.monitor.letters.Conversations;
import obligo.monitor.letters.Notices;
import obligo.monitor.owner.EventOwner;
import obligo.monitor.owner.LocalSource;
import obligo.monitor.plan.Plans;
import obligo.monitor.plan.Question;
import obligo.monitor.pool.NodePools;
import obligo.monitor.post.Correspondent;
import obligo.monitor.post.Post;
import obligo.monitor.settler.Settler;
import obligo.monitor.survey.Respondent;
import obligo.monitor.survey.StandingOrder;
import obligo.monitor.time.Pace;
import obligo.verdicts.Reporter;
import org.jspecify.annotations.Nullable;

/**
 * A ledger node's monitor: the owner of what its events trigger, and the settler of what they
 * prove.
 */
public final class NodeMonitor implements Monitor {

  /** However many nodes share a partition of the log, each may fill this part of its room. */
  private static final int LEAST_SHARE_OF_THE_LOG = 32;

  private static final int BYTES_A_SMALL_CASE = 600;

  private final Seating seating;
  private final SavedEpochs journal;
  private final int hub;
  private final Pace pace;
  private final Plans plans;
  private final Reporter reporter;
  private final Settler settler;
  private final Post post;
  private final Conversations conversations;
  private final NodePools pools;
  private final Respondent respondent;
  private final Checkpoints checkpoints;
  private final @Nullable ByteReader checkpoint;
  private final @Nullable LoggedCases loggedCases;
  private @Nullable EventOwner owner;
  private long reviewAtMs = Long.MIN_VALUE;
  private long ownFloor = Notices.NO_FLOOR;
  private long sharedFloor;
  private long catchUpAtMs = Long.MAX_VALUE;
  private long workDone;
  private volatile Pressure pressure;

  public NodeMonitor(Seating seating, SavedEpochs journal, Wire wire) {
    Tuning tuning = seating.tuning();
    Desk desk = new Desk();
    this.seating = seating;
    this.journal = journal;
    pressure = new Pressure(false, 0, seating.budget().ingestLimitBytes(), 0, seating.rulebook());
    hub = seating.layout().hubOf(seating.self().participant());
    pace = new Pace(tuning.epochMs(), tuning.patiencePercent());
    plans = new Plans(seating.rulebook(), seating.plannings(), seating.spare());
    reporter = Reports.open(seating);
    settler = new Settler(journal, plans, tuning.segmentEpochs(), seating.hands());
    post =
        new Post(seating.layout(), seating.self().participant(), tuning.relay(), wire, pace, desk);
    conversations = new Conversations(seating, plans, settler, post, pace, desk);
    pools = new NodePools(seating, plans, journal, conversations, pace);
    respondent = new Respondent(seating.self().participant(), plans, settler, pace);
    checkpoints = new Checkpoints(tuning, pace, reporter);
    loggedCases = seating.alone() ? new LoggedCases(reporter) : null;
    checkpoint = journal.checkpoint().map(Format.CHECKPOINT::open).orElse(null);
    if (checkpoint != null) {
      settler.load(checkpoint);
    }
  }

  /**
   * What ingest must know of its monitor.
   *
   * @param full whether open instances have used up their room. It is never so while some wait for
   *     a node that is late: then new epochs wait in the journal, until its disk is full
   * @param openBytes an estimate of what open instances take of the heap
   * @param roomBytes what they may take
   * @param lagEpochs how many saved epochs it has yet to start on
   * @param rulebook the versions that it has heard of, which may declare more events
   */
  public record Pressure(
      boolean full, long openBytes, long roomBytes, long lagEpochs, Rulebook rulebook) {
    /** Empty epochs can always be sealed, so that deadlines pass and make room. */
    public boolean admits(Batch batch) {
      return !full || batch.events().isEmpty();
    }
  }

  /** Any thread may ask. */
  public Pressure pressure() {
    return pressure;
  }

  @Override
  public void receive(Address from, byte[] packet) {
    post.receive(from, packet);
  }

  @Override
  public long step(long nowMs) {
    pace.tick(nowMs);
    if (settler.isOutOfCredit()) {
      pace.losePatience();
    }
    settler.beginStep(seating.budget().workAStep(), seating.budget().heapBytes() / 3);
    post.deliver();
    settler.runTasks();
    Reports.requireStanding(reporter);
    if (owner == null && reporter.leased()) {
      owner = recover();
      post.deliver();
    }
    boolean workIsLeft = owner != null && work(owner);
    if (reporter.retryAtMs() <= nowMs) {
      post.hurryEnclosure(hub, nowMs, reporter.seeksHub(nowMs));
    }
    settler.runTasks();
    long postAtMs = post.flush();
    if (workIsLeft) {
      return nowMs;
    }
    return Math.min(
        Math.min(postAtMs, reporter.retryAtMs()),
        owner == null ? Long.MAX_VALUE : Math.min(reviewAtMs, catchUpAtMs));
  }

  @Override
  public long workDone() {
    long budgeted = settler.hotKeyWork() + (owner == null ? 0 : owner.progressionWork());
    return workDone + conversations.obligationsHandled() + budgeted / Budget.WORK_A_UNIT_DONE;
  }

  @Override
  public Map<Integer, String> spoiled() {
    return post.spoiled();
  }

  @Override
  public MonitorStatus status() {
    return owner == null
        ? Reports.recovering()
        : Reports.status(reporter, owner.waits(), owner.costly());
  }

  private EventOwner.Limits limits() {
    Tuning tuning = seating.tuning();
    Budget budget = seating.budget();
    int sharing = Math.clamp(seating.layout().nodesOf(hub).length, 2, LEAST_SHARE_OF_THE_LOG);
    return new EventOwner.Limits(
        tuning.liveCases(),
        2 * tuning.segmentEpochs(),
        budget.heapBytes(),
        budget.heapBytes() / sharing,
        budget.workAStep(),
        budget.workAnEpoch(),
        tuning.epochMs());
  }

  private EventOwner recover() {
    plans.follow(reporter.rulebook());
    post.open(reporter.incarnation());
    EventOwner recovered =
        new EventOwner(
            new LocalSource(seating.self().participant(), settler),
            node -> conversations.with(node).asker(),
            pools,
            journal,
            plans,
            reporter.docket(),
            limits());
    if (loggedCases != null) {
      loggedCases.load(recovered);
    } else if (checkpoint != null) {
      recovered.load(checkpoint);
    }
    return recovered;
  }

  /** New epochs come before old ones: a node that is catching up must not make others late. */
  private boolean work(EventOwner owner) {
    plans.follow(reporter.rulebook());
    owner.beginStep(pace.nowMs());
    long settledBefore = settler.through();
    long declaredBefore = reporter.docket().next();
    long work = owner.progress();
    workDone += work;
    boolean isLeft = repeat(() -> takeEpoch(owner), work);
    // Old cases may be beyond the pools' reach, and so cost many times what new ones do.
    boolean oldMustWait = isLeft && pools.areInUse();
    isLeft |= repeat(conversations::admitOldestHeld, 0);
    // A case that asks a whole group counts for as many.
    long mostBytes = owner.openBytes() + BYTES_A_SMALL_CASE * seating.budget().eventsAStep();
    isLeft |=
        repeat(
            () ->
                !oldMustWait && mayOpenMore() && owner.openBytes() < mostBytes
                    ? owner.reopenSome()
                    : 0,
            0);
    isLeft |= owner.openBytes() >= mostBytes;
    // Costly rules come last, and wait for the log as new epochs do.
    catchUpAtMs = reporter.congested() ? Long.MAX_VALUE : owner.catchUp(pace.nowMs());
    if (settler.through() != settledBefore || pace.nowMs() >= reviewAtMs) {
      reviewAtMs = pace.nowMs() + 3L * seating.tuning().epochMs() / 2;
      if (owner.isBehind()) {
        pace.losePatience();
      }
      conversations.review();
      pools.review();
      workDone += owner.progress();
    }
    isLeft |= respondent.step();
    checkpoints.noteRate(seating.alone() ? 0 : settler.eventsAnEpoch());
    isLeft |=
        plans.areReady()
            && checkpoints.step(
                () -> prepareCheckpoint(owner),
                out -> takeCheckpoint(owner, out),
                journal::saveCheckpoint,
                this::announceFloor);
    long news = owner.takeEarliestNews();
    if (reporter.hasNews()) {
      post.hurryEnclosure(
          hub, pace.deadlineMs(Pace.Leg.RECORD, Math.min(news, declaredBefore)), false);
    }
    long roomBytes = seating.budget().ingestLimitBytes();
    pressure =
        new Pressure(
            owner.openBytes() > roomBytes && !owner.awaitsALateNode(),
            owner.openBytes(),
            roomBytes,
            journal.next() - reporter.docket().next(),
            plans.rulebook());
    return isLeft || owner.hasNewsLeft();
  }

  private long takeEpoch(EventOwner owner) {
    long end = seating.throttle().allow(reporter.docket().next(), journal.next());
    boolean mayDeclare =
        reporter.docket().next() < end
            && owner.hasRoom()
            && (keepsPace(owner) ? !reporter.congested() : mayOpenMore());
    if (reporter.docket().next() < settler.next() && mayDeclare) {
      return owner.declareNext(end);
    }
    if (closeCanWait()) {
      return 0;
    }
    return settler.advance(
        () -> {
          pace.beat(settler.ended());
          boolean isDue = reporter.docket().next() < settler.next();
          return isDue && mayDeclare ? owner.declareNext(end) : owner.progress();
        });
  }

  /**
   * A close proves nothing, but ends every open instance at once. The verdicts that the last epoch
   * proves go first, or they would queue for the log behind all that evidence.
   */
  private boolean closeCanWait() {
    return journal.closed()
        && settler.ended() == journal.next() - 1
        && settler.through() == settler.ended()
        && pace.hasNewsUnderWay();
  }

  /** One that does must not be held up by a settler with a backlog, which few instances need. */
  private boolean keepsPace(EventOwner owner) {
    return journal.next() - reporter.docket().next() <= seating.tuning().segmentEpochs()
        && !owner.crowded();
  }

  private boolean mayOpenMore() {
    return !reporter.congested() && !conversations.outpaceASettler();
  }

  /**
   * Repeats a task until it has no more to do, or has had its share of the step. True if the
   * latter.
   */
  private boolean repeat(LongSupplier task, long workSoFar) {
    long most = seating.budget().eventsAStep();
    long work = Math.min(workSoFar, most - 1);
    while (work < most) {
      long done = task.getAsLong();
      if (done == 0) {
        return false;
      }
      workDone += done;
      work += done + 16;
    }
    return true;
  }

  private boolean prepareCheckpoint(EventOwner owner) {
    return (loggedCases != null && loggedCases.skips())
        || owner.prepareToSave(pace.epoch() - seating.tuning().checkpointEpochs());
  }

  private long takeCheckpoint(EventOwner owner, ByteWriter out) {
    settler.save(out);
    double events = seating.tuning().checkpointEpochs() * settler.eventsAnEpoch();
    long floor = loggedCases == null ? owner.save(out) : loggedCases.save(owner, events);
    checkpoints.weigh(out.size(), events);
    // The states are replayed from here, unless there is nothing more to come.
    return settler.closed() ? floor : Math.min(floor, settler.next());
  }

  private void announceFloor(long floor) {
    ownFloor = floor;
    conversations.with(hub).tellFloor(floor);
    release();
  }

  private void release() {
    long floor = Math.min(Math.min(ownFloor, sharedFloor), settler.next());
    if (floor > 0) {
      journal.releaseBefore(floor);
    }
  }

  /** Where the post and the conversations reach this monitor. */
  private final class Desk implements Post.Office, Conversations.Listener {
    @Override
    public Correspondent correspondent(int participant) {
      return conversations.begin(participant);
    }

    @Override
    public void logMessage(Address from, byte[] message) {
      if (from.participant() == hub) {
        reporter.receive(message, pace.nowMs());
      }
    }

    @Override
    public void enclose(int participant, Consumer<byte[]> logMessages) {
      if (participant == hub) {
        reporter.drain(pace.nowMs(), logMessages);
      }
    }

    @Override
    public void drafted() {
      settler.runTasks();
    }

    @Override
    public void ordered(int peer, StandingOrder order) {
      if (peer == hub) {
        respondent.serve(order);
      }
    }

    @Override
    public void asked(int peer, Question question, int obligations) {
      pools.asked(peer, question, obligations);
    }

    @Override
    public void noted(int peer, byte[] note) {
      pools.read(peer, note);
    }

    @Override
    public void noticed(int peer, Notices notices) {
      if (peer == hub) {
        notices
            .leases()
            .forEach(lease -> post.meet(lease.participant(), lease.incarnation(), lease.seat()));
        if (notices.floor() != Notices.NO_FLOOR) {
          sharedFloor = notices.floor();
          release();
        }
      }
    }

    @Override
    public void restarted(Conversation conversation, int peer) {
      pools.restarted(peer);
      if (peer == hub) {
        reporter.resendNow();
        if (ownFloor != Notices.NO_FLOOR) {
          conversation.tellFloor(ownFloor);
        }
      }
    }
  }
}
