package obligo.storage.raft;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import obligo.formats.UnreadableData;
import obligo.model.BadInput;
import obligo.storage.Leadership;
import obligo.storage.ReplicaStatus;
import obligo.storage.ReplicaStatus.Phase;
import obligo.storage.Settings;
import obligo.storage.disk.Pieces;
import obligo.storage.disk.ReplicaFolder;
import obligo.storage.disk.Snapshot;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.StartLeaderElectionRequestProto;
import org.apache.ratis.protocol.ClientId;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.protocol.TransferLeadershipRequest;
import org.apache.ratis.server.DivisionInfo;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.server.storage.RaftStorage;
import org.jspecify.annotations.Nullable;

/** One life of a replica: a Ratis server and its machine, from their start until a failure. */
public final class Member implements AutoCloseable {
  private static final int NOBODY = -1;
  private static final Pattern ELECTION_THREAD = Pattern.compile(".*-LeaderElection\\d+");
  private static final int SPARE_THREADS = 16;

  private final Peers peers;
  private final WholeLog wholeLog;
  private final RecoveryBarrier barrier;
  private final Leadership leadership;
  private final HeadStart headStart;
  private final FollowedLeader followed;
  private final Machine.Factory machines;
  private final Machine machine;
  private final Applier applier;
  private final RaftServer server;
  private final RaftServer.Division division;
  private final RatisTimeout timeout;
  private final Map<Integer, Sender> senders = new ConcurrentHashMap<>();
  private final AtomicInteger snapshotSource = new AtomicInteger(NOBODY);
  private final AtomicReference<@Nullable Throwable> failure = new AtomicReference<>();
  private final Lifetime lifetime = new Lifetime();
  private final Object receiving = new Object();
  private volatile boolean closed;
  private volatile long heardNanos = System.nanoTime();
  private final AtomicInteger appendsInHand = new AtomicInteger();
  private volatile long handingOverUntilNanos = System.nanoTime();
  private volatile boolean lacksAFile;
  private volatile @Nullable LeaderTerm leaderTerm;
  private boolean begun;
  private long lastTermLed;

  public Member(
      Settings settings,
      Peers peers,
      ReplicaFolder disk,
      RecoveryBarrier barrier,
      Snapshot snapshot,
      Machine.Factory machines,
      Leadership leadership)
      throws IOException {
    this.peers = peers;
    this.wholeLog = new WholeLog(disk, this::log, settings.entriesInHeap());
    this.barrier = barrier;
    this.leadership = leadership;
    this.machines = machines;
    this.headStart = new HeadStart(barrier, settings.electionTimeout());
    this.followed = new FollowedLeader(peers.detector());
    try {
      this.machine = machines.restore(snapshot, this::readCommands);
    } catch (BadInput e) {
      throw new UnreadableData("the snapshot", e);
    }
    this.applier = new Applier(this, machine, disk, wholeLog);
    this.server =
        RaftServer.newBuilder()
            .setServerId(Peers.id(peers.seat()))
            .setGroup(peers.raftGroup())
            .setStateMachine(applier)
            .setThreadGroup(new RatisThreads(this, peers))
            .setOption(RaftStorage.StartupOption.RECOVER)
            .setProperties(RatisProperties.of(settings, disk.ratisRoot(), peers.alone()))
            .setParameters(new RatisTransport(this, peers).asParameters())
            .build();
    this.division = server.getDivision(peers.groupId());
    this.timeout = new RatisTimeout(division.properties());
  }

  RatisTimeout timeout() {
    return timeout;
  }

  RaftServer server() {
    return server;
  }

  RaftLog log() {
    return division.getRaftLog();
  }

  RecoveryBarrier barrier() {
    return barrier;
  }

  HeadStart headStart() {
    return headStart;
  }

  FollowedLeader followed() {
    return followed;
  }

  Machine machine() {
    return machine;
  }

  long term() {
    return division.getInfo().getCurrentTerm();
  }

  WholeLog wholeLog() {
    return wholeLog;
  }

  TermIndex applied() {
    return applier.getLastAppliedTermIndex();
  }

  OptionalLong cpuNanosIfApplying() {
    return applier.cpuNanosIfApplying();
  }

  CompletableFuture<Void> whenApplied(long index) {
    return applier.whenApplied(index);
  }

  TermIndex lastEntry() {
    TermIndex last = log().getLastEntryTermIndex();
    return last == null ? wholeLog.beforeRatis() : last;
  }

  Standing standing(boolean fitToLead) {
    TermIndex last = lastEntry();
    // The term is read after the entry, so that it is never the older of the two.
    return new Standing(term(), last, phase(), applied().getIndex(), fitToLead);
  }

  ReplicaStatus status() {
    RaftPeerId leader = division.getInfo().getLeaderId();
    return new ReplicaStatus(
        phase(),
        term(),
        leader == null
            ? followed.awaitedIn(term(), silenceNanos())
            : OptionalInt.of(Peers.seatOf(leader)),
        applied().getIndex());
  }

  private Phase phase() {
    if (!isHealthy()) {
      return Phase.DOWN;
    } else if (!barrier.isOpen()) {
      return Phase.AT_GATE;
    } else if (leaderTerm != null) {
      return Phase.LEADING;
    }
    boolean caughtUp = !peers.alone() && applied().getIndex() >= 0 && barrier.covers(applied());
    return caughtUp && !lacksAFile && machine.isWhole() ? Phase.FOLLOWING : Phase.CATCHING_UP;
  }

  /**
   * Whether this replica may ask for votes. After a start, seat 0 gets the first chance. It may
   * wait a moment to learn what has become of the leader.
   */
  boolean mayStand(Ballot ballot) {
    return isHealthy()
        && !lacksAFile
        && !headStart.holdsBack(ballot.last(), System.nanoTime())
        && barrier.mayBack(ballot.term(), ballot.last(), ballot.preVote())
        && !(ballot.preVote() && (isLeaderMerelySlow() || waitsForABetterSeat()));
  }

  private boolean waitsForABetterSeat() {
    return followed.seatIn(term()).stream()
        .anyMatch(
            leader -> peers.detector().hasFirstChance(peers.thirdSeat(leader), silenceNanos()));
  }

  boolean isLeaderMerelySlow() {
    return followed.isMerelySlow(term(), silenceNanos());
  }

  /** The term in which it has been elected, or 0. It takes no lock. */
  long termLed() {
    return isHealthy() && division.getInfo().isLeader() ? term() : 0;
  }

  /** Stands at once in place of a leader, unless its log falls short of that entry. */
  boolean succeed(int leader, TermIndex last) throws IOException {
    var request =
        StartLeaderElectionRequestProto.newBuilder()
            .setServerRequest(peers.headerFrom(leader))
            .setLeaderLastEntry(last.toProto())
            .build();
    return server.startLeaderElection(request).getServerReply().getSuccess();
  }

  /** How long it has heard from no leader, and backed no candidate. */
  long silenceNanos() {
    return appendsInHand.get() > 0 ? 0 : System.nanoTime() - heardNanos;
  }

  void noteHeard() {
    heardNanos = System.nanoTime();
  }

  /** A leader is not silent while its append waits its turn, is unpacked or is written. */
  void noteAppending(boolean begins) {
    noteHeard();
    headStart.end();
    appendsInHand.addAndGet(begins ? 1 : -1);
  }

  Optional<LeaderTerm> leaderTerm() {
    return Optional.ofNullable(leaderTerm);
  }

  Optional<LeaderTerm> leaderTerm(long term) {
    return leaderTerm().filter(held -> held.term() == term);
  }

  /** Without a file of its archive it still follows and votes, but neither leads nor serves. */
  void setLacksAFile(boolean lacks) {
    lacksAFile = lacks;
    if (lacks) {
      leaderTerm().ifPresent(held -> held.end("it lacks a file of its archive"));
    }
  }

  void start() throws IOException {
    server.start();
    wholeLog.noteRatisStarted();
    RatisTimeout.ignorePauses(server);
    RatisUpdater.stopPolling(division);
  }

  /** Lets it lead, now that whoever hears of that can find this member. */
  synchronized void begin() {
    begun = true;
  }

  /** Brings the term, and what the host has been told, into line with Ratis. */
  synchronized void reviewLeadership() {
    DivisionInfo info = division.getInfo();
    long term = info.getCurrentTerm();
    boolean leads =
        isHealthy()
            && !lacksAFile
            && info.isLeader()
            && info.isLeaderReady()
            && info.getCurrentTerm() == term;
    LeaderTerm held = leaderTerm;
    if (held != null && (!leads || held.term() != term || held.isOver())) {
      leaderTerm = null;
      held.end(whyItEnds(held));
      leadership.lost();
    }
    if (leads && begun && term > lastTermLed) {
      lastTermLed = term;
      leaderTerm =
          new LeaderTerm(
              peers,
              division,
              term,
              applier.leaders().nextId(),
              () -> senders.values().forEach(Sender::notifyLogAppender));
      machines.beginLeading(term);
      leadership.gained(term);
    }
  }

  private String whyItEnds(LeaderTerm held) {
    if (!isHealthy()) {
      return "it is stopping";
    }
    // Ratis steps down a moment before it takes up the term of a candidate.
    boolean isDeposed = term() > held.term() || !hearsNoFollowerFor(timeout.longestUsualMs());
    return isDeposed ? "a later term has begun" : "it heard no majority";
  }

  /** Whether it leads, and both followers have been silent for so long. */
  boolean hearsNoFollowerFor(long millis) {
    return !senders.isEmpty() && senders.values().stream().allMatch(it -> it.silentMs() > millis);
  }

  /** See {@link Leadership#isCatchingUp}. */
  boolean isHostCatchingUp() {
    return leadership.isCatchingUp();
  }

  /** See {@link Leadership#timeInStep}. */
  Duration hostTimeInStep() {
    return leadership.timeInStep();
  }

  /** Whether it has been elected, and has no term until an entry of its term is applied. */
  boolean awaitsItsFirstEntry() {
    return division.getInfo().isLeader() && !division.getInfo().isLeaderReady();
  }

  /**
   * Whether Ratis still leads in a term whose term has ended. Only a new term mends that. In a
   * handover it must go on, to bring the heir its last entries.
   */
  synchronized boolean leadsInVain() {
    return leaderTerm == null
        && System.nanoTime() - handingOverUntilNanos >= 0
        && division.getInfo().isLeader()
        && (lacksAFile || term() == lastTermLed);
  }

  /**
   * Gives up the lead, to that seat or to whoever wins the election. A seat gets as long to catch
   * up as a slow follower has to answer.
   */
  void handOver(OptionalInt seat) throws IOException {
    RaftPeerId heir = seat.isPresent() ? Peers.id(seat.getAsInt()) : null;
    if (heir == null) {
      timeout.allowForSlowFollowers(Duration.ZERO);
    }
    long patienceMs = division.properties().maxRpcTimeoutMs();
    handingOverUntilNanos = System.nanoTime() + Duration.ofMillis(patienceMs).toNanos();
    seat.ifPresent(to -> leaderTerm().ifPresent(held -> held.noteHandingTo(to)));
    try {
      server.transferLeadership(
          new TransferLeadershipRequest(
              ClientId.emptyClientId(), server.getId(), peers.groupId(), 0, heir, patienceMs));
    } finally {
      handingOverUntilNanos = System.nanoTime();
    }
  }

  void sendsWith(int seat, Sender sender) {
    senders.put(seat, sender);
  }

  Optional<Sender> senderTo(int seat) {
    return Optional.ofNullable(senders.get(seat));
  }

  /**
   * Whether the followers that answer are all short of room, so that one of them must use it up.
   */
  boolean followersLackRoom() {
    return senders.values().stream().anyMatch(Sender::isAnswering)
        && senders.values().stream().noneMatch(Sender::mayHaveRoom);
  }

  /** Whether both could go on without this replica, unless they have said otherwise. */
  boolean followersMayHaveRoom() {
    return !senders.isEmpty() && senders.values().stream().allMatch(Sender::mayHaveRoom);
  }

  /** Keeps Ratis from stepping down for want of replies that a narrow link holds back. */
  void allowForNarrowLinks() {
    senders.values().forEach(Sender::allowForANarrowLink);
  }

  /** Whether the next commit waits for a follower to whom entries are moving, whoever leads. */
  boolean awaitsEntriesOnTheirWay() {
    long committed = log().getLastCommittedIndex();
    return senders.values().stream().anyMatch(Sender::areEntriesOnTheirWay)
        && applied().getIndex() >= committed
        && (log().getFlushIndex() > committed
            || !senders.values().stream().allMatch(sender -> sender.hasSaved(committed + 1)));
  }

  /** One for each follower, while it leads. */
  List<DiskLag.Race> races() {
    return leaderTerm == null ? List.of() : senders.values().stream().map(Sender::race).toList();
  }

  boolean hasASilentFollower() {
    return senders.values().stream().anyMatch(sender -> !sender.isSteadyFor(0));
  }

  void needsSnapshotFrom(int seat) {
    snapshotSource.set(seat);
  }

  /** The leader that has purged entries which this replica lacks, if one has said so lately. */
  OptionalInt takeSnapshotSource() {
    int seat = snapshotSource.getAndSet(NOBODY);
    return seat == NOBODY ? OptionalInt.empty() : OptionalInt.of(seat);
  }

  /** Held while a request from another seat is handled. */
  Object receiving() {
    return receiving;
  }

  /**
   * Stops taking requests, unless the log already reaches that entry. In one step, so that no entry
   * is acknowledged between the decision to drop the log and the drop.
   */
  boolean retireUnlessItHas(TermIndex entry) {
    synchronized (receiving) {
      closed = lacks(entry);
      return closed;
    }
  }

  boolean lacks(TermIndex entry) {
    return applied().getIndex() < entry.getIndex() && !log().contains(entry);
  }

  void fail(Throwable cause) {
    failure.compareAndSet(null, cause);
  }

  Lifetime lifetime() {
    return lifetime;
  }

  boolean isHealthy() {
    return !closed && failure.get() == null;
  }

  /** Whether it has been closed, or will be at the next {@link #checkHealth}. */
  boolean isEnding() {
    return !isHealthy() || !log().isOpened();
  }

  void checkHealth() throws IOException {
    Throwable cause = failure.get();
    if (cause instanceof UnreadableData unreadable) {
      throw unreadable;
    } else if (cause != null) {
      throw new IOException(cause);
    }
    if (!division.getInfo().isAlive() || !log().isOpened()) {
      throw new IOException("Ratis has stopped");
    }
    if (savingTermFailed()) {
      throw new IOException("term " + term() + " could not be written to the disk");
    }
  }

  /** Whether the term is on the disk. Ratis raises it in memory first. */
  boolean isTermSaved() throws IOException {
    return term() <= savedTerm();
  }

  /**
   * If Ratis cannot save a new term, its election dies and leaves it a candidate for ever. A slow
   * disk is no reason to restart, so a term counts as failed only once nobody is writing it.
   */
  private boolean savingTermFailed() throws IOException {
    long term = term();
    if (term <= savedTerm()) {
      return false;
    }
    // An election saves its term on a thread of its own. All else does so under this lock.
    synchronized (division) {
      return !isElectionRunning() && term > savedTerm();
    }
  }

  long savedTerm() throws IOException {
    return log().loadMetadata().getTerm();
  }

  private boolean isElectionRunning() {
    ThreadGroup group = division.getThreadGroup();
    Thread[] threads = new Thread[2 * group.activeCount() + SPARE_THREADS];
    return Arrays.stream(threads, 0, group.enumerate(threads))
        .anyMatch(thread -> ELECTION_THREAD.matcher(thread.getName()).matches());
  }

  List<Pieces.Command> readCommands(Pieces.Span span) throws IOException {
    List<Pieces.Command> commands = new ArrayList<>();
    readWhile(span.first(), span.last(), commands::add);
    return commands;
  }

  void readWhile(long first, long last, Predicate<Pieces.Command> wantsMore) throws IOException {
    Pieces pieces = new Pieces();
    for (long index = first; index <= last; index++) {
      Pieces.Command command = pieces.join(readEntry(index));
      if (command != null && command.bytes().length > 0 && !wantsMore.test(command)) {
        return;
      }
    }
  }

  private LogEntryProto readEntry(long index) throws IOException {
    LogEntryProto entry;
    try {
      entry = wholeLog.get(index);
    } catch (IOException | RuntimeException e) {
      if (!Thread.currentThread().isInterrupted() && index > wholeLog.snapshotEntry().getIndex()) {
        fail(e);
      }
      throw new IOException("cannot read entry " + index + " of " + peers, e);
    }
    if (entry == null) {
      throw new IOException("entry " + index + " of " + peers + " is purged");
    }
    return entry;
  }

  @Override
  public void close() throws IOException {
    closed = true;
    lifetime.end();
    reviewLeadership();
    try (machine;
        server) {
      RatisCache.stopEviction(log());
      RatisUpdater.stopAtOnce(division);
      division.close();
    }
  }
}
