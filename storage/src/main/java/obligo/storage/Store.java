package obligo.storage;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntConsumer;
import java.util.function.Supplier;
import obligo.formats.ByteReader;
import obligo.formats.ByteWriter;
import obligo.formats.UnreadableData;
import obligo.language.Rulebook;
import obligo.model.BadInput;
import obligo.model.EpochOffset;
import obligo.model.Schema;
import obligo.storage.control.ReplicatedControlLog;
import obligo.storage.journal.Frontier;
import obligo.storage.journal.ReplicatedJournal;
import obligo.storage.partition.Clerk;
import obligo.storage.partition.ReplicatedPartition;
import obligo.storage.raft.FloorFiles;
import obligo.storage.raft.Machine;
import obligo.storage.raft.Member;
import obligo.storage.raft.Peers;
import obligo.storage.raft.RecoveryBarrier;
import obligo.storage.raft.Replica;
import obligo.storage.raft.ReplicaPin;
import obligo.storage.state.FileScratch;
import obligo.verdicts.VerdictStateMachine;

/** All the replicas of one process. */
public final class Store implements AutoCloseable {
  /** The file that every store makes in its directory, and holds while it is open. */
  public static final String LOCK = "lock";

  private final Settings settings;
  private final Transport transport;
  private final ProcessHealth health;
  private final Function<List<Integer>, RecoveryBarrier> barriers;
  private final FileChannel lock;
  private final FloorFiles floors;
  private final DiskProbe probe;
  private final Map<Integer, Replica> replicas = new ConcurrentHashMap<>();
  private final Map<Integer, ReplicatedJournal> journals = new ConcurrentHashMap<>();
  private final CompletableFuture<UnreadableData> unreadable = new CompletableFuture<>();
  private volatile boolean isAside;

  /** Throws {@link BadInput} if the directory cannot be written, or another process uses it. */
  public Store(Settings settings, Transport transport) {
    this(settings, transport, ProcessHealth.UNKNOWN);
  }

  public Store(Settings settings, Transport transport, ProcessHealth health) {
    this(settings, transport, health, RecoveryBarrier::new, _ -> {}, FloorFiles.SHARED_MEMORY);
  }

  /**
   * For tests, which show what is lost without barriers, slow the probe's syncs down, and give each
   * store a machine's memory of its own.
   */
  Store(
      Settings settings,
      Transport transport,
      ProcessHealth health,
      Function<List<Integer>, RecoveryBarrier> barriers,
      IntConsumer inProbe,
      Path memory) {
    this.settings = settings;
    this.transport = transport;
    this.health = health;
    this.barriers = barriers;
    // A state store may be needed only weeks later.
    var _ = NativeLibraries.nameOf(settings.directory().toAbsolutePath());
    this.lock = lock(settings.directory());
    this.floors = new FloorFiles(memory, settings.directory().resolve(LOCK), lock);
    this.probe =
        new DiskProbe(
            settings,
            health,
            () -> {
              int bytes = usualEntryBytes();
              inProbe.accept(bytes);
              lock.write(ByteBuffer.allocate(bytes), FloorFiles.MARK_BYTES);
              lock.force(false);
            });
  }

  /** Followers write what their leader does, so a disk stays slow when it has lost the lead. */
  private int usualEntryBytes() {
    return replicas.values().stream()
        .mapToInt(replica -> replica.disk().entrySizes().takeMean())
        .reduce(1, Math::max);
  }

  /** Never waits for the disk. */
  public DiskHealth diskHealth() {
    return probe.health();
  }

  /** Starts this process's replica of a node's journal. Does not wait for the others. */
  public Journal openJournal(
      Group group,
      Schema schema,
      EpochOffset offset,
      Supplier<Quota> quotas,
      Leadership leadership) {
    ReplicatedJournal journal =
        open(
            "journal-" + group.participant(),
            group,
            leadership,
            replica ->
                new ReplicatedJournal(settings, replica, schema, offset.firstEpoch(), quotas));
    journals.put(group.participant(), journal);
    return journal;
  }

  /** Room on this process's disk for one monitor of a node, which must close it. */
  public FileScratch openScratch(int participant) {
    return new FileScratch(
        settings.directory().resolve("scratch-" + participant), settings.reserveBytes());
  }

  /**
   * Starts this process's replica of a partition. Does not wait for the others.
   *
   * @param emptyStateMachine makes the state machine as it is before any command
   */
  public LogPartition openPartition(
      Group group,
      Supplier<VerdictStateMachine> emptyStateMachine,
      EpochOffset offset,
      Leadership leadership) {
    AtomicReference<Rulebook> newest = new AtomicReference<>(emptyStateMachine.get().rulebook());
    // A restart replays from the snapshot, and must not take back versions meanwhile.
    Consumer<Rulebook> keepNewest =
        book ->
            newest.updateAndGet(
                old -> book.versions().size() >= old.versions().size() ? book : old);
    return openPartition(
        group,
        () -> Clerk.of(emptyStateMachine.get(), offset, keepNewest),
        newest::get,
        leadership);
  }

  LogPartition openPartition(
      Group group, Supplier<Clerk> clerks, Supplier<Rulebook> rulebook, Leadership leadership) {
    return open(
        "partition-" + group.participant(),
        group,
        leadership,
        replica -> new ReplicatedPartition(settings, replica, clerks, rulebook));
  }

  /** Starts this process's replica of the control log. Does not wait for the others. */
  public ControlLog openControlLog(List<String> seats, Rulebook first, Leadership leadership) {
    return open(
        ControlImage.FOLDER,
        new Group(ControlLog.GROUP, seats),
        leadership,
        replica -> new ReplicatedControlLog(replica, first));
  }

  private synchronized <T extends Machine.Factory> T open(
      String folder, Group group, Leadership leadership, Function<Replica, T> front) {
    if (replicas.containsKey(group.participant())) {
      throw new IllegalStateException(group + " is open already");
    }
    Peers peers = new Peers(group, settings, transport, health, floors.open(group.participant()));
    Path directory = settings.directory().toAbsolutePath().resolve(folder);
    Replica replica = new Replica(settings, peers, directory, () -> diskHealth().slowSync());
    replicas.put(group.participant(), replica);
    replica.setAside(isAside);
    peers.keepsUpWhile(
        () -> replicas.values().stream().noneMatch(it -> it.supervisor().isBehind()));
    T machines = front.apply(replica);
    replica
        .supervisor()
        .start(
            (snapshot, barrier) ->
                new Member(
                    settings, peers, replica.disk(), barrier, snapshot, machines, leadership),
            () -> barriers.apply(peers.others()),
            unreadable::complete);
    return machines;
  }

  /** Asks one replica of any node's journal for its {@link Journal#savedHere}. Never blocks. */
  public CompletableFuture<Frontier> frontierOf(Group group, int seat) {
    String process = group.seats().get(seat);
    byte[] request = Peers.request(group, Peers.Call.FRONTIER).toByteArray();
    return (process.equals(settings.process())
            ? serve(process, request)
            : transport.call(process, group.participant(), request))
        .orTimeout(settings.electionTimeout().toMillis(), TimeUnit.MILLISECONDS)
        .thenApply(reply -> Frontier.read(new ByteReader(reply)));
  }

  /**
   * Begins a backup of each group that this process leads, and of each journal whose other seats
   * are all lost with their site. The caller closes them.
   */
  public List<GroupPin> beginBackup(Path pins, List<String> lost) {
    List<GroupPin> begun = new ArrayList<>();
    replicas.forEach(
        (participant, replica) ->
            ReplicaPin.begin(
                    replica,
                    journals.containsKey(participant) && isTheLastOf(replica.peers().group(), lost),
                    pins,
                    Optional.ofNullable(journals.get(participant)).map(Journal::store))
                .ifPresent(begun::add));
    return begun;
  }

  private static boolean isTheLastOf(Group group, List<String> lost) {
    return 2 * group.seats().stream().filter(lost::contains).count() > group.seats().size();
  }

  /** Completes if a replica has stopped for good, since this build cannot read its data. */
  public CompletableFuture<UnreadableData> unreadable() {
    return unreadable.copy();
  }

  /**
   * Answers another process's {@link Transport#call}. Never blocks. The future fails for a request
   * that is malformed, or that this caller may not make.
   *
   * @param process the caller, as the transport has authenticated it
   */
  public CompletableFuture<byte[]> serve(String process, byte[] request) {
    try {
      ByteReader in = new ByteReader(request);
      int participant = in.readInt();
      Replica replica = replicas.get(participant);
      if (replica == null) {
        throw new IOException("no replica of participant " + participant + " is open here");
      }
      Peers.Call call = Peers.Call.values()[in.readBelow(Peers.Call.values().length)];
      ReplicatedJournal journal = journals.get(participant);
      if (call == Peers.Call.FRONTIER && journal != null) {
        ByteWriter out = new ByteWriter(16);
        journal.savedHere().write(out);
        out.writeBool(journal.isChecked());
        return CompletableFuture.completedFuture(out.toByteArray());
      } else if (call == Peers.Call.STORE && journal != null) {
        return journal.rows().serve(process, in);
      }
      return replica.serve(process, call, in);
    } catch (IOException | RuntimeException e) {
      return CompletableFuture.failedFuture(e);
    }
  }

  /**
   * The operator's word that a process is gone for good with its disk. Replicas that wait at the
   * barrier for it stop waiting. This is the way out when one member is dead and a second has
   * restarted; it can lose what was saved if that second one came back with an old disk.
   */
  public void giveUpOn(String process) {
    for (Replica replica : replicas.values()) {
      int seat = replica.peers().group().seats().indexOf(process);
      if (seat >= 0) {
        replica.supervisor().giveUpOn(seat);
      }
    }
  }

  /**
   * Has its replicas stand aside for a move, and returns whether the other seats then have all that
   * was committed. If they have not by then, its replicas take part again.
   */
  public boolean depart(Duration patience) throws InterruptedException {
    boolean hasLeft = false;
    try (var threads = Executors.newVirtualThreadPerTaskExecutor()) {
      List<Callable<Boolean>> departures =
          replicas.values().stream()
              .<Callable<Boolean>>map(it -> () -> it.depart(patience))
              .toList();
      hasLeft = threads.invokeAll(departures).stream().allMatch(Future::resultNow);
      return hasLeft;
    } finally {
      setAside(hasLeft);
    }
  }

  /** See {@link Replica#retire}. All its replicas do so at once. */
  public void retire(Duration patience) throws InterruptedException {
    try (var threads = Executors.newCachedThreadPool()) {
      List<Callable<Boolean>> all =
          replicas.values().stream().<Callable<Boolean>>map(it -> it::retire).toList();
      var _ = threads.invokeAll(all, patience.toNanos(), TimeUnit.NANOSECONDS);
    }
  }

  /** Takes a {@link #depart} back, or takes it up again before any replica is opened. */
  public void setAside(boolean aside) {
    isAside = aside;
    replicas.values().forEach(replica -> replica.setAside(aside));
  }

  @Override
  public void close() {
    probe.close();
    replicas.values().forEach(replica -> replica.supervisor().stop());
    replicas.values().forEach(Replica::close);
    journals.values().forEach(journal -> journal.rows().close());
    try {
      lock.close();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Recovery moves files, so it must never run beside a live process. */
  private static FileChannel lock(Path directory) {
    try {
      Files.createDirectories(directory);
      FileChannel file =
          FileChannel.open(
              directory.resolve(LOCK),
              StandardOpenOption.CREATE,
              StandardOpenOption.READ,
              StandardOpenOption.WRITE);
      if (!tryLock(file)) {
        file.close();
        throw new BadInput(directory + " is in use by another process");
      }
      return file;
    } catch (IOException e) {
      throw new BadInput("cannot write to " + directory + ": " + e.getMessage(), e);
    }
  }

  private static boolean tryLock(FileChannel file) throws IOException {
    try {
      return file.tryLock() != null;
    } catch (OverlappingFileLockException e) {
      // This JVM holds the lock already, which the caller reports.
      return false;
    }
  }
}
