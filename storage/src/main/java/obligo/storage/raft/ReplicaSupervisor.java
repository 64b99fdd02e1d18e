package obligo.storage.raft;

import java.io.IOException;
import java.time.Duration;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.Supplier;
import obligo.formats.UnreadableData;
import obligo.storage.Settings;
import obligo.storage.disk.Archive;
import obligo.storage.disk.Catalog;
import obligo.storage.disk.ReplicaFolder;
import obligo.storage.disk.Snapshot;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The thread that looks after one replica: starts it, takes it through the barrier, saves and
 * fetches its snapshots, and starts it again when its disk has failed. A second thread watches for
 * a leader that is stuck, since the first may be waiting for the same disk.
 */
public final class ReplicaSupervisor implements Archive.Repairs, AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(ReplicaSupervisor.class);
  static final int ROUNDS_IN_ELECTION_TIMEOUT = 3;
  private static final long FIRST_ROUND_NANOS = System.nanoTime();

  /** Starts a member on the disk as it is. */
  @FunctionalInterface
  public interface Members {
    Member create(Snapshot snapshot, RecoveryBarrier barrier) throws IOException;
  }

  private final Settings settings;
  private final Peers peers;
  private final ReplicaFolder disk;
  private final Supplier<Optional<Duration>> slowSync;
  private final SnapshotFetcher snapshots;
  private final Scrubber scrubber;
  private final ShelfMender shelfMender;
  private final BadSectors badSectors;
  private final Succession succession;
  private final ElectionTimer electionTimer;
  private final Absences absences;
  private final Pledger pledger;
  private final HeldPledges heldPledges;
  private final BarrierInquiry inquiry;
  private final CountDownLatch closing = new CountDownLatch(1);

  // On one latch, each of the two threads would wake the other whenever its own wait ran out.
  private final CountDownLatch watchdogClosing = new CountDownLatch(1);
  private final CountDownLatch closed = new CountDownLatch(1);
  private final AtomicBoolean isSnapshotWanted = new AtomicBoolean();
  private final Hold trimming = new Hold();
  private volatile @Nullable Member member;
  private volatile long freeBytes = Long.MAX_VALUE;
  private volatile Room room = Room.AMPLE;
  private volatile boolean isSnapshotDamaged;
  private volatile boolean isLeaving;
  private String lastComplaint = "";

  ReplicaSupervisor(
      Settings settings, Peers peers, ReplicaFolder disk, Supplier<Optional<Duration>> slowSync) {
    this.slowSync = slowSync;
    this.settings = settings;
    this.peers = peers;
    this.disk = disk;
    var fetcher = new Fetcher(peers, disk, this::isClosing);
    this.snapshots = new SnapshotFetcher(settings, peers, disk, fetcher);
    this.scrubber = new Scrubber(disk, fetcher);
    this.shelfMender = new ShelfMender(peers, disk, fetcher);
    this.badSectors = new BadSectors(peers, disk);
    this.succession = new Succession(peers, settings.electionTimeout());
    this.absences = new Absences(peers);
    this.heldPledges = new HeldPledges(peers.floor());
    this.pledger = new Pledger(peers, heldPledges, this::member);
    this.inquiry = new BarrierInquiry(peers, pledger);
    this.electionTimer = new ElectionTimer(peers, settings.electionTimeout());
  }

  /**
   * Starts the thread. Each member that starts afresh gets a barrier from {@code barriers}.
   *
   * @param onUnreadable told if the replica stops for good, since this build cannot read its data
   */
  public void start(
      Members members, Supplier<RecoveryBarrier> barriers, Consumer<UnreadableData> onUnreadable) {
    Replica.threads("keeper", peers).newThread(() -> run(members, barriers, onUnreadable)).start();
    Replica.threads("watchdog", peers).newThread(this::watch).start();
  }

  Optional<Member> member() {
    return Optional.ofNullable(member);
  }

  /** Whether the disk has more free space than the reserve. */
  boolean isRoomy() {
    return room == Room.AMPLE;
  }

  /** A leader must have room, and a snapshot for any follower that is far behind. */
  boolean isFitToLead() {
    return isRoomy()
        && !isLeaving
        && !isSnapshotDamaged
        && member().map(running -> running.machine().isWhole()).orElse(true);
  }

  /** Whether another seat may hand it the lead. */
  boolean isFitToInherit() {
    return isFitToLead() && !succession.isHostHung();
  }

  /** See {@link LeaderStrain#isBehind}. */
  public boolean isBehind() {
    return succession.isBehind();
  }

  void setLeaving(boolean leaving) {
    isLeaving = leaving;
  }

  /** Returns whether it has begun to hand over a lead. */
  boolean retire() {
    isLeaving = true;
    return member().filter(succession::handToAnyFit).isPresent();
  }

  /** The same, but only for an heir that is warm and has room. */
  boolean retireForAWarmOne() {
    boolean handsOver = member().filter(succession::handToAWarmOne).isPresent();
    if (handsOver) {
      isLeaving = true;
    }
    return handsOver;
  }

  /** A follower is fetching the snapshot. Nothing else reads it while the replica runs. */
  void checkSnapshotSoon() {
    isSnapshotWanted.set(true);
  }

  public void acceptLoss(long beforeEpoch) {
    scrubber.acceptLoss(beforeEpoch);
  }

  public long lostBefore() {
    return scrubber.lostBefore();
  }

  public Optional<String> whyTorn() {
    return scrubber.complaint();
  }

  /** While it is on, no snapshot is saved, and no file of the log is purged or moved. */
  Hold trimming() {
    return trimming;
  }

  Absences absences() {
    return absences;
  }

  Pledger pledger() {
    return pledger;
  }

  HeldPledges heldPledges() {
    return heldPledges;
  }

  /** As of the last round. */
  public long freeBytes() {
    return freeBytes;
  }

  Room room() {
    return room;
  }

  @Override
  public void refetch(long verdict) {
    scrubber.suspect(verdict);
  }

  @Override
  public void rebuild(IOException cause) {
    member().ifPresent(running -> running.fail(cause));
  }

  public void giveUpOn(int seat) {
    inquiry.giveUpOn(seat);
    pledger.giveUpOn(seat);
  }

  private void run(
      Members members, Supplier<RecoveryBarrier> barriers, Consumer<UnreadableData> onUnreadable) {
    try {
      while (!isClosing()) {
        try {
          // After a failure nobody knows what reached the disk, so the barrier is a new one.
          keep(members, barriers.get());
        } catch (UnreadableData e) {
          stop();
          onUnreadable.accept(new UnreadableData("in " + disk.root() + ", " + e.getMessage()));
        } catch (IOException | RuntimeException e) {
          complain("has stopped, and will start again", e);
          pause(closing, settings.electionTimeout().toNanos());
        }
      }
    } finally {
      closed.countDown();
    }
  }

  private void watch() {
    while (!isClosing()) {
      peers.detector().review();
      member().ifPresent(this::stepDownIfStuck);
      pause(watchdogClosing, untilNextRoundNanos());
    }
  }

  private void stepDownIfStuck(Member running) {
    try {
      succession.stepDownIfStuck(running, slowSync.get().isPresent());
    } catch (IOException e) {
      LOG.debug("{} could not step down", peers, e);
    } catch (RuntimeException e) {
      running.fail(e);
    }
  }

  /** All of a process's replicas have their rounds together, while that code is in the caches. */
  private long untilNextRoundNanos() {
    long roundNanos = settings.electionTimeout().toNanos() / ROUNDS_IN_ELECTION_TIMEOUT;
    return roundNanos - (System.nanoTime() - FIRST_ROUND_NANOS) % roundNanos;
  }

  private void keep(Members members, RecoveryBarrier barrier) throws IOException {
    while (!isClosing()) {
      Optional<Snapshot> fetched;
      try (Member started = create(members, barrier)) {
        started.start();
        disk.confirmStart(started.term());
        RatisCache.allowEviction(started.log());
        measureRoom();
        isSnapshotDamaged = false;
        scrubber.survey();
        started.setLacksAFile(scrubber.lacksAFile());
        member = started;
        started.begin();
        fetched = tend(started);
      } finally {
        member = null;
      }
      if (fetched.isPresent()) {
        disk.install(fetched.get());
        LOG.info("{} continues from its leader's snapshot at {}", peers, fetched.get().last());
      }
    }
  }

  private Member create(Members members, RecoveryBarrier barrier) throws IOException {
    disk.makeRoomToStart(catalog -> retained(catalog, 0));
    Snapshot snapshot = badSectors.recover();
    if (!shelfMender.mendAll()) {
      snapshot = disk.recoverWithoutSnapshot();
    }
    disk.holdLog();
    return members.create(snapshot, barrier);
  }

  /** Returns when the store closes, or with a snapshot that must replace the log. */
  private Optional<Snapshot> tend(Member running) throws IOException {
    Purger purger = new Purger(running, peers, disk);
    while (!isClosing()) {
      running.checkHealth();
      allowForSlowness(running);
      measureRoom();
      absences.review(running.status());
      inquiry.review(running);
      pledger.review(running.hasASilentFollower());
      reviewHeadStart(running);
      checkSnapshot(running);
      succession.review(running, isFitToLead(), slowSync.get().isPresent());
      if (!trimming.isOn()) {
        cut(running, purger);
      }
      Optional<Snapshot> fetched = fetchIfBehind(running);
      if (fetched.isPresent()) {
        return fetched;
      }
      disk.lent().expire();
      scrubber.scrub();
      shelfMender.scrub();
      running.setLacksAFile(scrubber.lacksAFile());
      watchForSilence(running, untilNextRoundNanos());
    }
    return Optional.empty();
  }

  private void watchForSilence(Member running, long nanos) {
    long until = System.nanoTime() + nanos;
    for (long left = nanos; left > 0 && !isClosing(); left = until - System.nanoTime()) {
      pause(closing, Math.min(left, electionTimer.review(running)));
    }
  }

  private void allowForSlowness(Member running) {
    running.timeout().review(slowSync.get().orElse(Duration.ZERO));
    long forSlowdownMs = (peers.detector().slowdown() - 1) * settings.electionTimeout().toMillis();
    peers.allowExtra(running.timeout().extraMs() + forSlowdownMs);
  }

  private void measureRoom() {
    freeBytes = disk.freeBytes();
    room = Room.of(freeBytes, settings.reserveBytes());
  }

  Room roomWith(long moreBytes) {
    return Room.of(disk.freeBytes() - moreBytes, settings.reserveBytes());
  }

  private void checkSnapshot(Member running) throws IOException {
    if (isSnapshotWanted.getAndSet(false)) {
      boolean wasDamaged = isSnapshotDamaged;
      isSnapshotDamaged = !disk.isSnapshotIntact();
      if (isSnapshotDamaged && !wasDamaged) {
        LOG.warn("{} is damaged. Until the next is saved, another seat leads", disk.snapshotFile());
      }
      // A sounder disk should lead, but the only other one that answers may be waiting for this.
      if (isSnapshotDamaged && running.hasASilentFollower()) {
        isSnapshotDamaged = !disk.mendSnapshot();
      }
    }
  }

  private void reviewHeadStart(Member running) {
    if (running.headStart().holdsBack(running.lastEntry(), System.nanoTime())) {
      try {
        var _ = Standing.ask(peers, 0);
      } catch (IOException e) {
        LOG.debug("{} no longer leaves the election to seat 0", peers, e);
        running.headStart().end();
      }
    }
  }

  private void cut(Member running, Purger purger) throws IOException {
    Optional<Machine.Cut> cut = running.machine().dueCut();
    if (cut.isPresent()) {
      disk.save(tiedToTheLog(cut.get().snapshot(), running));
      isSnapshotDamaged = false;
      purger.allowThrough(cut.get().purgeThrough());
    }
    purger.purge(isRoomy());
    running.wholeLog().sealIfLong(running.applied().getIndex());
    if (!isRoomy()) {
      // A retention is otherwise applied with a cut, for which no more entries may come.
      disk.dropBefore(
          retained(disk.snapshot().catalog(), running.machine().unsealedBytes()).first());
    }
  }

  /** The verdicts that have come since the catalog count towards the retention. */
  private Catalog retained(Catalog catalog, long newerBytes) {
    return catalog.retaining(
        settings.verdictBytes() - newerBytes, settings.verdictExpiry().instant(), disk, this);
  }

  /** Damage to an entry that the snapshot replaces must not keep it from being saved. */
  private Snapshot tiedToTheLog(Snapshot due, Member running) {
    try {
      LogEntryProto last = running.wholeLog().get(due.last().getIndex());
      return last == null ? due : due.endingWith(last);
    } catch (IOException e) {
      complain("cannot read the last entry of its next snapshot", e);
      return due;
    }
  }

  private Optional<Snapshot> fetchIfBehind(Member running) {
    OptionalInt source = running.takeSnapshotSource();
    if (source.isEmpty()) {
      return Optional.empty();
    }
    try {
      return snapshots
          .fetch(source.getAsInt(), running::lacks)
          .filter(it -> running.retireUnlessItHas(it.last()));
    } catch (IOException e) {
      complain("could not fetch a snapshot, and will try again", e);
      return Optional.empty();
    }
  }

  private void complain(String what, Exception cause) {
    String complaint = what + ": " + cause;
    if (!isClosing() && !complaint.equals(lastComplaint)) {
      lastComplaint = complaint;
      if (cause instanceof RuntimeException || cause.getCause() instanceof RuntimeException) {
        // A disk or a peer can fail by itself, but this may be a defect.
        LOG.error("{} {}", peers, what, cause);
      } else {
        LOG.warn("{} {}", peers, complaint);
        LOG.debug("in detail", cause);
      }
    }
  }

  private boolean isClosing() {
    return closing.getCount() == 0;
  }

  private void pause(CountDownLatch end, long nanos) {
    try {
      boolean _ = end.await(nanos, TimeUnit.NANOSECONDS);
    } catch (InterruptedException e) {
      stop();
    }
  }

  /** Begins to stop, and does not wait. */
  public void stop() {
    closing.countDown();
    watchdogClosing.countDown();
  }

  @Override
  public void close() {
    stop();
    try {
      closed.await();
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }
}
