package obligo.monitor;

import java.util.ArrayDeque;
import java.util.Map;
import java.util.Queue;
import java.util.function.Consumer;
import obligo.formats.Format;
import obligo.monitor.letters.Conversation;
import obligo.monitor.letters.Conversations;
import obligo.monitor.letters.Notices;
import obligo.monitor.owner.GlobalOwner;
import obligo.monitor.plan.Plans;
import obligo.monitor.plan.Question;
import obligo.monitor.pool.HubPools;
import obligo.monitor.post.Correspondent;
import obligo.monitor.post.Post;
import obligo.monitor.survey.Gatherer;
import obligo.monitor.survey.Loopback;
import obligo.monitor.survey.StandingOrder;
import obligo.monitor.survey.Survey;
import obligo.monitor.survey.SurveyChannel;
import obligo.monitor.time.Pace;
import obligo.verdicts.Partition;
import obligo.verdicts.Proposal;
import obligo.verdicts.Registrar;
import obligo.verdicts.Reporter;
import org.jspecify.annotations.Nullable;

/**
 * The monitor of a partition's leader: registrar, relay, gatherer, and owner of rules that no event
 * triggers.
 */
public final class HubMonitor implements Monitor {
  /**
   * Bulletins come in from every partition at about the same time, and one pass serves them all.
   * This is how long it waits for the last, in hundredths of an epoch.
   */
  private static final int WAIT_FOR_MARKS = 70;

  /** How long an acknowledgement of a record may wait for a packet to ride on. */
  private static final int ACKNOWLEDGE_MS = 300;

  private record Saving(long newsStamp, Runnable whenSaved) {}

  private final Seating seating;
  private final int self;
  private final Pace pace;
  private final Plans plans;
  private final Reporter reporter;
  private final Registrar registrar;
  private final Post post;
  private final Conversations conversations;
  private final Roster roster;
  private final HubPools pools;
  private final Gatherer gatherer;
  private final Loopback loopback;
  private final Survey survey;
  private final Checkpoints checkpoints;

  /** The registrar speaks when the log replies, between steps, when the time is not known. */
  private final Queue<Runnable> fromRegistrar = new ArrayDeque<>();

  private @Nullable GlobalOwner owner;
  private @Nullable Saving saving;
  private long progressAtMs = Long.MAX_VALUE;
  private long catchUpAtMs = Long.MAX_VALUE;
  private int versionReady = 1;

  public HubMonitor(Seating seating, Partition partition, Wire wire) {
    Tuning tuning = seating.tuning();
    Desk desk = new Desk();
    this.seating = seating;
    self = seating.self().participant();
    pace = new Pace(tuning.epochMs(), tuning.patiencePercent());
    plans = new Plans(seating.rulebook(), seating.plannings(), seating.spare());
    reporter = Reports.open(seating);
    registrar =
        new Registrar(
            seating.layout(),
            seating.layout().partitionOf(self),
            tuning.epochMs(),
            partition,
            desk);
    post = new Post(seating.layout(), self, tuning.relay(), wire, pace, desk);
    conversations = new Conversations(seating, plans, null, post, pace, desk);
    gatherer = new Gatherer(seating.layout().nodesOf(self), this::channelTo, pace);
    loopback = new Loopback(pace, gatherer::serve);
    survey =
        new Survey(
            seating.layout(),
            this::channelTo,
            this::progressSoon,
            seating.budget().heapBytes() / 3);
    roster =
        new Roster(
            seating.layout(), self, conversations, this::ownsNothing, gatherer::forgetBefore);
    pools = new HubPools(seating, plans, conversations, pace);
    checkpoints = new Checkpoints(tuning, pace, reporter);
  }

  /** See {@link Registrar#amend}. Call {@link #step} afterwards. */
  public void amend(Proposal proposal, Consumer<Proposal.Outcome> done) {
    fromRegistrar.add(() -> registrar.amend(proposal, pace.nowMs(), done));
  }

  @Override
  public void receive(Address from, byte[] packet) {
    post.receive(from, packet);
  }

  @Override
  public long step(long nowMs) {
    pace.tick(nowMs);
    while (!fromRegistrar.isEmpty()) {
      fromRegistrar.remove().run();
    }
    Reports.requireStanding(reporter);
    if (owner == null && reporter.leased()) {
      owner = recover();
    }
    post.deliver();
    long poolsAtMs = owner == null ? Long.MAX_VALUE : pools.step();
    gather();
    if (owner != null) {
      work(owner);
      roster.keepInTouch(nowMs);
    }
    if (reporter.hasNews() || reporter.retryAtMs() <= nowMs) {
      reporter.drain(
          nowMs, message -> registrar.receive(self, seating.self().seat(), message, nowMs));
    }
    long nextMs = Math.min(registrar.step(nowMs), Math.min(post.flush(), reporter.retryAtMs()));
    if (!fromRegistrar.isEmpty()) {
      return nowMs;
    }
    long sleepMs = seating.tuning().epochMs() * (versionReady < plans.latestVersion() ? 1L : 10L);
    return Math.min(
        Math.min(nextMs, Math.min(poolsAtMs, loopback.dueMs())),
        Math.min(Math.min(progressAtMs, catchUpAtMs), nowMs + sleepMs));
  }

  @Override
  public long workDone() {
    return conversations.obligationsHandled()
        + (owner == null ? 0 : owner.progressionWork() / Budget.WORK_A_UNIT_DONE);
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

  private GlobalOwner recover() {
    plans.follow(reporter.rulebook());
    post.open(reporter.incarnation());
    for (int hub : roster.otherHubs()) {
      post.hurry(hub, pace.soonMs());
    }
    Budget budget = seating.budget();
    return new GlobalOwner(
        plans,
        reporter.docket(),
        rule -> seating.layout().ownerOfGlobalRule(rule.name()) == self,
        survey,
        new GlobalOwner.Limits(
            budget.heapBytes(),
            budget.workAStep(),
            budget.workAnEpoch(),
            seating.tuning().epochMs()),
        seating.throttle()::allow,
        reporter.checkpoint().map(Format.CHECKPOINT::open).orElse(null));
  }

  private SurveyChannel channelTo(int participant) {
    return participant == self ? loopback.channel() : conversations.with(participant).channel();
  }

  private void gather() {
    follow(gatherer.ended());
    gatherer.step();
    loopback.step();
  }

  private void follow(long ended) {
    if (!pools.isServing()) {
      pace.follow(ended);
    }
  }

  private void progressSoon() {
    progressAtMs = Math.min(progressAtMs, pace.nowMs() + pace.patientMs(WAIT_FOR_MARKS));
  }

  private void work(GlobalOwner owner) {
    if (plans.latestVersion() < reporter.rulebook().version()) {
      plans.follow(reporter.rulebook());
      progressAtMs =
          pace.nowMs(); // On an idle cluster it may start before the spare thread is done.
    }
    boolean ready = plans.areReady();
    if (ready && versionReady != plans.latestVersion()) {
      versionReady = plans.latestVersion();
      progressAtMs = pace.nowMs();
    }
    if (progressAtMs != Long.MAX_VALUE
        && (pace.nowMs() >= progressAtMs || owner.hasHeardFromAll())) {
      boolean workIsLeft = reporter.congested() || owner.progress();
      progressAtMs = workIsLeft ? pace.soonMs() : Long.MAX_VALUE;
      if (owner.isThrottled()) {
        progressSoon();
      }
      follow(reporter.docket().next() - 1);
    }
    catchUpAtMs = reporter.congested() ? Long.MAX_VALUE : owner.catchUp(pace.nowMs());
    if (owner.hasRoomAgain()) {
      progressAtMs = Math.min(progressAtMs, pace.soonMs());
    }
    if (ready) {
      checkpoints.step(
          () -> true, owner::save, this::saveCheckpoint, floor -> roster.setFloor(self, floor));
    }
    if (saving instanceof Saving(long newsStamp, Runnable whenSaved)
        && reporter.logged(newsStamp)) {
      saving = null;
      whenSaved.run();
    }
  }

  private void saveCheckpoint(byte[] checkpoint, Runnable whenSaved) {
    reporter.saveCheckpoint(checkpoint);
    saving = new Saving(reporter.newsStamp(), whenSaved);
  }

  /** Whether a hub has no rules, and cannot be given any without this partition's word. */
  private boolean ownsNothing(int hub) {
    return registrar.isSettledAt(plans.latestVersion())
        && plans.areReady()
        && plans.globalRules().stream()
            .noneMatch(name -> seating.layout().ownerOfGlobalRule(name) == hub);
  }

  private void learn(Notices.Lease lease) {
    roster.add(lease);
    post.meet(lease.participant(), lease.incarnation(), lease.seat());
  }

  /** Where the post, the conversations and the registrar reach this monitor. */
  private final class Desk implements Post.Office, Conversations.Listener, Registrar.Listener {
    @Override
    public Correspondent correspondent(int participant) {
      return conversations.begin(participant);
    }

    @Override
    public void logMessage(Address from, byte[] message) {
      int sender = from.participant();
      if ((roster.isOwn(sender) || seating.layout().isHub(sender)) && sender != self) {
        registrar.receive(sender, from.seat(), message, pace.nowMs());
      }
    }

    @Override
    public void enclose(int participant, Consumer<byte[]> logMessages) {}

    @Override
    public void asked(int peer, Question question, int obligations) {}

    @Override
    public void noted(int peer, byte[] note) {
      pools.read(peer, note);
    }

    @Override
    public void ordered(int peer, StandingOrder order) {
      if (seating.layout().isHub(peer)) {
        gatherer.serve(order);
      }
    }

    @Override
    public void noticed(int peer, Notices notices) {
      if (seating.layout().isHub(peer)) {
        notices.leases().forEach(HubMonitor.this::learn);
      }
      if (notices.floor() != Notices.NO_FLOOR) {
        roster.setFloor(peer, notices.floor());
      }
    }

    @Override
    public void restarted(Conversation conversation, int peer) {
      pools.restarted(peer);
      gatherer.restarted(peer);
      survey.restarted(peer);
      roster.brief(conversation, peer);
    }

    @Override
    public void send(int owner, int seat, byte[] message, boolean urgent) {
      fromRegistrar.add(
          owner == self
              ? () -> reporter.receive(message, pace.nowMs())
              : () ->
                  post.sendLogMessage(
                      new Address(owner, seat),
                      message,
                      pace.nowMs() + (urgent ? 0 : ACKNOWLEDGE_MS)));
    }

    @Override
    public void sendToHub(int hub, byte[] message) {
      send(hub, Address.EVERY_SEAT, message, true);
    }

    @Override
    public void leased(int owner, int seat, int incarnation) {
      fromRegistrar.add(() -> learn(new Notices.Lease(owner, incarnation, seat)));
    }
  }
}
