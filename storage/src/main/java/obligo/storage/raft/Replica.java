package obligo.storage.raft;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.function.Supplier;
import obligo.formats.ByteReader;
import obligo.formats.ByteWriter;
import obligo.storage.ReplicaStatus;
import obligo.storage.ReplicaStatus.Phase;
import obligo.storage.Settings;
import obligo.storage.disk.Pieces;
import obligo.storage.disk.ReplicaFolder;
import obligo.verdicts.shelf.ShelfFile;
import org.apache.ratis.server.protocol.TermIndex;

/** One seat of a group: what stays the same while its members come and go. */
public final class Replica implements AutoCloseable {
  private static final ReplicaStatus DOWN =
      new ReplicaStatus(Phase.DOWN, 0, OptionalInt.empty(), -1);
  private static final int MAX_WAITING_REQUESTS = 16;
  private static final int RETIRING_POLL_MS = 10;
  private static final int LOOKS_FOR_AN_HEIR = 20;

  private final Peers peers;
  private final ReplicaFolder disk;
  private final ReplicaSupervisor supervisor;
  private final Hold hold = new Hold();
  private final ExecutorService receiving;
  private final ScheduledExecutorService writer;

  /** A replica whose disk nobody times. */
  public Replica(Settings settings, Peers peers, Path directory) {
    this(settings, peers, directory, Optional::empty);
  }

  /** {@code slowSync} gives the time of a sync while the disk is slow. */
  public Replica(
      Settings settings, Peers peers, Path directory, Supplier<Optional<Duration>> slowSync) {
    this.peers = peers;
    this.disk = new ReplicaFolder(directory, peers.groupId(), settings.verdictExpiry());
    this.supervisor = new ReplicaSupervisor(settings, peers, disk, slowSync);
    this.receiving =
        new ThreadPoolExecutor(
            1,
            1,
            0,
            TimeUnit.SECONDS,
            new ArrayBlockingQueue<>(MAX_WAITING_REQUESTS),
            threads("receiver", peers));
    this.writer = Executors.newSingleThreadScheduledExecutor(threads("writer", peers));
  }

  static ThreadFactory threads(String job, Peers peers) {
    return Thread.ofPlatform().daemon().name(job + "-" + peers.group().participant()).factory();
  }

  public Peers peers() {
    return peers;
  }

  public ReplicaFolder disk() {
    return disk;
  }

  public ReplicaSupervisor supervisor() {
    return supervisor;
  }

  /**
   * It is on while a backup cuts all groups. A journal's or the control log's command must wait for
   * it if it rests on what another group has committed, which that group's cut may lack.
   */
  public Hold hold() {
    return hold;
  }

  /** The one thread that submits commands. Whoever uses it bounds what waits for it. */
  public ScheduledExecutorService writer() {
    return writer;
  }

  public Optional<LeaderTerm> leaderTerm() {
    return supervisor.member().flatMap(Member::leaderTerm);
  }

  /** Whether a leader can commit more without using up its own reserve, or a follower's. */
  public boolean isMajorityRoomy() {
    return supervisor.isRoomy() && supervisor.member().filter(Member::followersLackRoom).isEmpty();
  }

  /** The same for some leader: this one, or the one to which it hands over for lack of room. */
  public boolean areAnyTwoRoomy() {
    return isMajorityRoomy()
        || supervisor.member().filter(Member::followersMayHaveRoom).isPresent();
  }

  /** Whether room is {@linkplain Room#SCARCE scarce} here, or at every follower that answers. */
  public boolean isNearlyFull() {
    List<Sender> answering =
        supervisor.member().stream()
            .flatMap(it -> peers.others().stream().flatMap(seat -> it.senderTo(seat).stream()))
            .filter(Sender::isAnswering)
            .toList();
    return !supervisor.room().isAtLeast(Room.SHORT)
        || (!answering.isEmpty() && answering.stream().noneMatch(it -> it.mayHave(Room.SHORT)));
  }

  /** Whether its own disk has more free space than the reserve. */
  public boolean isRoomy() {
    return supervisor.isRoomy();
  }

  /** Whether it still would with so many bytes more. */
  public boolean isRoomyWith(long bytes) {
    return supervisor.roomWith(bytes) == Room.AMPLE;
  }

  /** Whether its replicas could still go on with so many bytes more. */
  public boolean canHold(long bytes) {
    return supervisor.roomWith(bytes) != Room.NONE;
  }

  public boolean hasASilentFollower() {
    return supervisor.member().filter(Member::hasASilentFollower).isPresent();
  }

  public ReplicaStatus status() {
    return supervisor.member().map(Member::status).orElse(DOWN);
  }

  /**
   * If the barrier holds its group up, or its archive is torn: why, and what an operator can do.
   */
  public Optional<String> whyHalted() {
    if (peers.isAside()) {
      return Optional.of(
          "the process %s is being moved, and has left its work to the other replicas. Start its successor, or run './obligo move' again if that was interrupted"
              .formatted(peers.group().seats().get(peers.seat())));
    }
    return supervisor
        .absences()
        .explanation()
        .or(supervisor.pledger()::explanation)
        .filter(_ -> status().leaderSeat().isEmpty())
        .or(supervisor::whyTorn);
  }

  /**
   * Reads the log from the command that begins at that entry, or else from the snapshot, whether or
   * not it is committed.
   */
  public void readLogFrom(long index, Predicate<Pieces.Command> wantsMore) throws IOException {
    Member member = supervisor.member().orElseThrow(this::down);
    long first = Math.max(index, disk.snapshot().last().getIndex() + 1);
    member.readWhile(first, member.lastEntry().getIndex(), wantsMore);
  }

  /** The commands in some entries, whether or not they are committed. */
  public List<Pieces.Command> readLog(Pieces.Span span) throws IOException {
    return supervisor.member().orElseThrow(this::down).readCommands(span);
  }

  /** The end of its log, whether or not that is committed. */
  public TermIndex lastEntry() throws IOException {
    return supervisor.member().orElseThrow(this::down).lastEntry();
  }

  /** See {@link Departure#run}. A replica that has no others stays as it is. */
  public boolean depart(Duration patience) throws InterruptedException {
    return peers.alone() || new Departure(this).run(patience);
  }

  /**
   * Hands over its lead, if it has one and another seat is fit for it, and takes none back. It is
   * about to stop, and would otherwise be missed only after an election timeout. Returns false if
   * there was nothing to do, and otherwise once the other leads, unless it is interrupted.
   */
  public boolean retire() throws InterruptedException {
    boolean handsOver = lookForAnHeir(0);
    // A follower of a busy leader is often a few entries short of being fit.
    for (int look = 1;
        look <= LOOKS_FOR_AN_HEIR && !handsOver && leaderTerm().isPresent();
        look++) {
      Thread.sleep(RETIRING_POLL_MS);
      handsOver = lookForAnHeir(look);
    }
    // It may have lost the lead during a choosy look, and must not take it again.
    handsOver = handsOver || supervisor.retire();
    while (handsOver && !followsAnother()) {
      Thread.sleep(RETIRING_POLL_MS);
    }
    return handsOver;
  }

  /** At first only a warm one will do, so that it is not passed over for a moment's lag. */
  private boolean lookForAnHeir(int look) {
    boolean isChoosy = look < LOOKS_FOR_AN_HEIR / 2 && leaderTerm().isPresent();
    return isChoosy ? supervisor.retireForAWarmOne() : supervisor.retire();
  }

  private boolean followsAnother() {
    return status().leaderSeat().orElse(peers.seat()) != peers.seat();
  }

  /** Takes a departure back, or takes it up again after a restart. */
  public void setAside(boolean aside) {
    if (!peers.alone()) {
      supervisor.setLeaving(aside);
      peers.setAside(aside);
    }
  }

  /** Completes once this replica has applied all that was committed before the call. */
  public CompletableFuture<?> catchUp() {
    CompletableFuture<?> caughtUp;
    try {
      Member member = supervisor.member().orElseThrow(this::down);
      int leader = member.status().leaderSeat().orElseThrow(() -> new IOException("no leader"));
      CompletableFuture<Long> committed =
          leader == peers.seat()
              ? confirmedCommit(member)
              : peers.send(leader, Peers.Call.BARRIER, _ -> {}).thenApply(ByteReader::readVarint);
      caughtUp = committed.thenCompose(member::whenApplied);
    } catch (IOException e) {
      caughtUp = CompletableFuture.failedFuture(e);
    }
    return caughtUp.orTimeout(peers.patienceMs(), TimeUnit.MILLISECONDS);
  }

  public CompletableFuture<byte[]> serve(String process, Peers.Call call, ByteReader request)
      throws IOException {
    int sender = peers.group().seats().indexOf(process);
    if (sender < 0 || sender == peers.seat()) {
      throw new IOException(process + " is no other member of " + peers.group());
    }
    if (call == Peers.Call.SHELF) {
      return serveShelf(sender, request);
    }
    if (peers.shuns(sender)) {
      supervisor.pledger().lookAt(sender);
    }
    if (call == Peers.Call.PLEDGE) {
      return CompletableFuture.completedFuture(supervisor.heldPledges().serve(sender, request));
    }
    Member member = supervisor.member().orElseThrow(this::down);
    if (call == Peers.Call.PULSE) {
      long termLed = peers.blocks(Peers.Call.APPEND, sender) ? 0 : member.termLed();
      return CompletableFuture.completedFuture(peers.detector().serve(sender, request, termLed));
    }
    if (call == Peers.Call.BARRIER) {
      return serveBarrier(member, sender);
    }
    CompletableFuture<byte[]> reply = new CompletableFuture<>();
    receiving.execute(
        () -> {
          try {
            synchronized (member.receiving()) {
              reply.complete(answer(member, sender, call, request));
            }
          } catch (IOException | InterruptedException | RuntimeException e) {
            reply.completeExceptionally(e);
          }
        });
    if (call == Peers.Call.APPEND
        && !peers.blocks(call, sender)
        && member.followed().seatIn(member.term()).equals(OptionalInt.of(sender))) {
      member.noteAppending(true);
      var _ = reply.whenComplete((_, _) -> member.noteAppending(false));
    }
    return reply;
  }

  private byte[] answer(Member member, int sender, Peers.Call call, ByteReader in)
      throws IOException, InterruptedException {
    if (!member.isHealthy() || peers.blocks(call, sender)) {
      throw down();
    }
    Receiver receiver = new Receiver(member, peers, member.barrier(), sender);
    ByteWriter out = new ByteWriter(32);
    switch (call) {
      case APPEND -> receiver.append(in, supervisor.room()).write(out);
      case VOTE -> receiver.vote(in, out);
      case TAKE_OVER -> receiver.takeOver(in, out);
      case STANDING -> member.standing(supervisor.isFitToInherit()).write(out);
      case OFFER -> Offer.serve(disk, sender, in, out);
      case SNAPSHOT -> {
        long offset = in.readAtMost(Long.MAX_VALUE);
        if (offset == 0) {
          // Before the file is lent, so that no cut can come between the two unnoticed.
          long last = disk.snapshot().last().getIndex();
          member.senderTo(sender).ifPresent(its -> its.holdFrom(last));
          supervisor.checkSnapshotSoon();
          disk.lent().lendTo(sender);
        }
        Fetcher.serve(disk.lent().pathFor(sender, disk.snapshotFile()), offset, out);
      }
      case CHUNK -> {
        int level = in.readInt();
        long verdict = in.readVarint();
        // The asker's copy is bad. If ours is too, we must not lead in its place.
        supervisor.refetch(verdict);
        boolean _ = disk.lent().renew(sender);
        Fetcher.serveDeflated(disk.archiveFile(level, verdict), in, out);
      }
      case BARRIER, FRONTIER, STORE, SHELF, PLEDGE, PULSE ->
          throw new IllegalArgumentException(call + " is not answered on this thread");
    }
    return out.toByteArray();
  }

  /** It needs no member, or replicas that each lack another file could never mend each other. */
  private CompletableFuture<byte[]> serveShelf(int sender, ByteReader request) {
    CompletableFuture<byte[]> reply = new CompletableFuture<>();
    receiving.execute(
        () -> {
          try {
            ByteWriter out = new ByteWriter();
            Path file = disk.shelf().pathOf(ShelfFile.read(request));
            Fetcher.serve(disk.lent().pathFor(sender, file), request, out);
            reply.complete(out.toByteArray());
          } catch (IOException | RuntimeException e) {
            reply.completeExceptionally(e);
          }
        });
    return reply;
  }

  private CompletableFuture<byte[]> serveBarrier(Member member, int follower) throws IOException {
    return confirmedCommit(member)
        .thenApply(
            index -> {
              // Otherwise the follower hears of the commit only with the next entry or heartbeat.
              member.senderTo(follower).ifPresent(Sender::triggerHeartbeat);
              ByteWriter out = new ByteWriter(10);
              out.writeVarint(index);
              return out.toByteArray();
            });
  }

  private CompletableFuture<Long> confirmedCommit(Member member) throws IOException {
    LeaderTerm leaderTerm =
        member.leaderTerm().orElseThrow(() -> new IOException(peers + " does not lead"));
    return leaderTerm.sharedBarrier(writer).thenApply(_ -> member.applied().getIndex());
  }

  private IOException down() {
    return new IOException(peers + " is down");
  }

  @Override
  public void close() {
    supervisor.close();
    receiving.shutdownNow();
    writer.shutdown();
  }
}
