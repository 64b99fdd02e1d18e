package obligo.storage;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import obligo.storage.raft.FloorFiles;
import obligo.storage.raft.Peers;
import obligo.storage.raft.RecoveryBarrier;
import org.apache.ratis.util.FileUtils;
import org.jspecify.annotations.Nullable;

/** The stores of one group in one JVM, joined by a transport that can be cut. */
final class Cluster<R> implements AutoCloseable {
  static final Duration PATIENCE = Duration.ofSeconds(60);

  /** Opens the replica under test. */
  interface Opener<R> {
    R open(Store store, Group group, Leadership leadership);
  }

  /** A call is sent once the future has completed, and fails if that does. */
  interface BeforeCall {
    CompletableFuture<?> of(int from, int to, Peers.Call call);
  }

  static final class NotRunning extends RuntimeException {}

  private record Running<R>(Store store, R replica, AtomicLong termLed) {}

  /** So long does a replica's disk take to save a vote. */
  volatile long voteSavingMs;

  /**
   * The seats whose syncs take {@link #slowSyncMs}. Their logs' do once they have {@link
   * SlowSyncs}.
   */
  final Set<Integer> slowDisks = ConcurrentHashMap.newKeySet();

  volatile long slowSyncMs = 150;

  /** Even those are quick for so few bytes. */
  volatile int quickUpToBytes;

  /** What the seats' processes say of themselves. */
  final Map<Integer, Integer> slowdowns = new ConcurrentHashMap<>();

  final Set<Integer> cold = ConcurrentHashMap.newKeySet();

  /** What the users of the seats' leads say of themselves. */
  final Map<Integer, Duration> timesInStep = new ConcurrentHashMap<>();

  /** The seats that have too many requests waiting to say where they stand. */
  final Set<Integer> busy = ConcurrentHashMap.newKeySet();

  /** Each call waits for so many milliseconds before it is sent. */
  volatile LongSupplier delayMs = () -> 0;

  /** The most appends that have been on their way to one seat at once, with such a delay. */
  final AtomicInteger mostAppendsAtOnce = new AtomicInteger();

  volatile BeforeCall beforeCall = (_, _, _) -> CompletableFuture.completedFuture(null);

  /** With none, messages take no time. */
  volatile @Nullable NarrowLinks links;

  final AtomicLong messages = new AtomicLong();
  final AtomicLong bytes = new AtomicLong();
  UnaryOperator<Settings> tuning = settings -> settings;
  Function<List<Integer>, RecoveryBarrier> barriers = RecoveryBarrier::new;

  /** Where a seat's process runs from its next start on, if not on its usual machine. */
  final Map<Integer, String> machines = new ConcurrentHashMap<>();

  /** Without it, every start is like a reboot. */
  volatile boolean haveSharedMemory = true;

  private final Path memory = FloorFiles.SHARED_MEMORY.resolve("obligo-test-" + UUID.randomUUID());
  private final Path root;
  private final Group group;
  private final Opener<R> opener;
  private final Map<Integer, Running<R>> running = new ConcurrentHashMap<>();
  private final Set<Integer> cutOff = ConcurrentHashMap.newKeySet();
  private final Map<Integer, CompletableFuture<Void>> stalls = new ConcurrentHashMap<>();
  private volatile boolean pulsesPassStalls;
  private final Map<List<?>, AtomicInteger> appendsOnTheirWay = new ConcurrentHashMap<>();
  private volatile Set<Integer> parted = Set.of();

  Cluster(Path root, int seats, Opener<R> opener) {
    this.root = root;
    this.group = new Group(7, IntStream.range(0, seats).mapToObj(seat -> "p" + seat).toList());
    this.opener = opener;
  }

  static void await(String what, BooleanSupplier condition) {
    long deadline = System.nanoTime() + PATIENCE.toNanos();
    while (!condition.getAsBoolean()) {
      if (System.nanoTime() > deadline) {
        throw new AssertionError("gave up waiting until " + what);
      }
      LockSupport.parkNanos(2_000_000);
    }
  }

  List<Integer> seats() {
    return IntStream.range(0, group.seats().size()).boxed().toList();
  }

  Cluster<R> startAll() {
    seats().forEach(this::revive);
    return this;
  }

  void start(int seat) {
    Settings settings =
        new Settings(
            "p" + seat,
            disk(seat),
            40,
            Long.MAX_VALUE,
            () -> Instant.MIN,
            0,
            Duration.ofMillis(150),
            4096);
    Store store =
        new Store(
            tuning.apply(settings),
            (to, _, request) -> callOverTheLink(seat, to, request),
            healthOf(seat),
            barriers,
            size -> delaySync(seat, size),
            memoryOf(seat));
    AtomicLong termLed = new AtomicLong();
    Leadership leadership =
        new Leadership() {
          @Override
          public void gained(long term) {
            termLed.set(term);
          }

          @Override
          public void lost() {
            termLed.set(0);
          }

          @Override
          public Duration timeInStep() {
            return timesInStep.getOrDefault(seat, Duration.ZERO);
          }
        };
    running.put(seat, new Running<>(store, opener.open(store, group, leadership), termLed));
    cutOff.remove(seat);
  }

  private Path memoryOf(int seat) {
    Path own = memory.resolve(machines.getOrDefault(seat, "of-" + seat));
    if (haveSharedMemory) {
      boolean _ = own.toFile().mkdirs();
    }
    return own;
  }

  /** Ends the process, and all that its machine had in memory. */
  void cutPower(int seat) throws IOException {
    kill(seat);
    FileUtils.deleteFully(memoryOf(seat));
  }

  void delaySync(int seat, int bytes) {
    if (slowDisks.contains(seat) && bytes > quickUpToBytes) {
      new CompletableFuture<Boolean>()
          .completeOnTimeout(true, slowSyncMs, TimeUnit.MILLISECONDS)
          .join();
    }
  }

  private ProcessHealth healthOf(int seat) {
    return new ProcessHealth() {
      @Override
      public int slowdown() {
        return slowdowns.getOrDefault(seat, 1);
      }

      @Override
      public boolean isWarm() {
        return !cold.contains(seat);
      }

      @Override
      public long nanosSinceBytesFrom(String process) {
        return Optional.ofNullable(links)
            .map(it -> it.stillNanos(seat, group.seats().indexOf(process)))
            .orElse(Long.MAX_VALUE);
      }

      @Override
      public CompletableFuture<Boolean> isAcknowledgedBy(String process, Duration within) {
        return CompletableFuture.completedFuture(canReach(seat, group.seats().indexOf(process)));
      }
    };
  }

  private boolean canReach(int from, int to) {
    return running.containsKey(to)
        && !cutOff.contains(from)
        && !cutOff.contains(to)
        && !parted.equals(Set.of(from, to));
  }

  /**
   * Until the future is completed, the seat's calls and those to it wait, except perhaps pulses.
   */
  CompletableFuture<Void> stall(int seat, boolean hasPulse) {
    pulsesPassStalls = hasPulse;
    var end = new CompletableFuture<Void>();
    stalls.put(seat, end);
    return end;
  }

  /** The others hear nothing more from the process, from before it begins to close. */
  void kill(int seat) {
    cutOff.add(seat);
    Running<R> process = running.remove(seat);
    if (process != null) {
      process.store().close();
    }
  }

  void killAll() {
    cutOff.addAll(seats());
    try (var threads = Executors.newCachedThreadPool()) {
      seats().forEach(seat -> threads.execute(() -> kill(seat)));
    }
  }

  void cutOff(int seat) {
    cutOff.add(seat);
  }

  /** The two no longer reach each other, but both reach the third. */
  void part(int one, int other) {
    parted = Set.of(one, other);
  }

  /** Starts the process if it is dead, and lets it reach the others. */
  void revive(int seat) {
    if (!running.containsKey(seat)) {
      start(seat);
    }
    cutOff.remove(seat);
  }

  R at(int seat) {
    return process(seat).replica();
  }

  Store store(int seat) {
    return process(seat).store();
  }

  /** The term in which a seat believes that it leads, or 0. */
  long termLed(int seat) {
    Running<R> process = running.get(seat);
    return process == null ? 0 : process.termLed().get();
  }

  /** Waits for a leader that is not cut off. */
  int leader() {
    int[] leader = {-1};
    await(
        "there is a leader",
        () -> {
          seats().stream()
              .filter(seat -> termLed(seat) > 0 && !cutOff.contains(seat))
              .forEach(seat -> leader[0] = seat);
          return leader[0] >= 0;
        });
    return leader[0];
  }

  Path disk(int seat) {
    return root.resolve("p" + seat);
  }

  void wipe(int seat) throws IOException {
    FileUtils.deleteFully(disk(seat));
  }

  /** Copies the disk of a process that is not running. */
  void backUp(int seat) throws IOException {
    Path copy = root.resolve("copy" + seat);
    FileUtils.deleteFully(copy);
    copy(disk(seat), copy);
  }

  /** Puts back the disk of the last backup, or an empty one. */
  void rollBack(int seat) throws IOException {
    wipe(seat);
    if (Files.exists(root.resolve("copy" + seat))) {
      copy(root.resolve("copy" + seat), disk(seat));
    }
  }

  /** The files in use on a seat's disk whose names match. */
  List<Path> files(int seat, String pattern) {
    try (Stream<Path> files = Files.walk(disk(seat))) {
      return files
          .filter(file -> file.getFileName().toString().matches(pattern))
          .filter(file -> !file.toString().contains("damaged") && file.toFile().length() > 0)
          .sorted()
          .toList();
    } catch (UncheckedIOException e) {
      return files(seat, pattern); // One was purged during the walk.
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  static void flipByte(Path file, long place) throws IOException {
    byte[] content = Files.readAllBytes(file);
    content[(int) (place % content.length)] ^= 0x55;
    Files.write(file, content);
  }

  private static void copy(Path from, Path to) throws IOException {
    try (Stream<Path> files = Files.walk(from)) {
      for (Path file : files.toList()) {
        Files.copy(file, to.resolve(from.relativize(file)));
      }
    }
  }

  private Running<R> process(int seat) {
    Running<R> process = running.get(seat);
    if (process == null) {
      throw new NotRunning();
    }
    return process;
  }

  private CompletableFuture<byte[]> callOverTheLink(int from, String process, byte[] request) {
    int to = group.seats().indexOf(process);
    // A request begins with its group and its kind, each in one byte here.
    return beforeCall
        .of(from, to, Peers.Call.values()[request[1]])
        .thenCompose(_ -> carry(from, to, request))
        .thenCompose(_ -> callAfterTheDelay(from, process, request))
        .thenCompose(reply -> carry(to, from, reply));
  }

  private CompletableFuture<byte[]> carry(int from, int to, byte[] message) {
    NarrowLinks narrow = links;
    return narrow == null
        ? CompletableFuture.completedFuture(message)
        : narrow.carry(from, to, message);
  }

  private CompletableFuture<byte[]> callAfterTheDelay(int from, String process, byte[] request) {
    long millis = delayMs.getAsLong();
    if (millis == 0) {
      return call(from, process, request);
    }
    int appends = isOf(Peers.Call.APPEND, request) ? 1 : 0;
    AtomicInteger onTheirWay =
        appendsOnTheirWay.computeIfAbsent(List.of(from, process), _ -> new AtomicInteger());
    mostAppendsAtOnce.accumulateAndGet(onTheirWay.addAndGet(appends), Math::max);
    return new CompletableFuture<byte[]>()
        .completeOnTimeout(request, millis, TimeUnit.MILLISECONDS)
        .thenCompose(
            _ -> {
              onTheirWay.addAndGet(-appends);
              return call(from, process, request);
            });
  }

  private CompletableFuture<byte[]> call(int from, String process, byte[] request) {
    int to = group.seats().indexOf(process);
    Running<R> callee = running.get(to);
    if (callee == null || !canReach(from, to)) {
      return CompletableFuture.failedFuture(new IOException("cannot reach " + process));
    }
    if (busy.contains(to) && isOf(Peers.Call.STANDING, request)) {
      return new CompletableFuture<>();
    }
    for (int end : List.of(from, to)) {
      CompletableFuture<Void> stall = stalls.get(end);
      if (stall != null
          && !stall.isDone()
          && !(pulsesPassStalls && isOf(Peers.Call.PULSE, request))) {
        return stall.thenCompose(_ -> call(from, process, request));
      }
    }
    count(request);
    return callee
        .store()
        .serve("p" + from, request)
        .thenCompose(
            reply ->
                isVote(request)
                    ? afterTheVoteIsSaved(reply)
                    : CompletableFuture.completedFuture(reply))
        .thenCompose(
            reply ->
                cutOff.contains(from) || cutOff.contains(to)
                    ? CompletableFuture.failedFuture(new IOException("the reply was lost"))
                    : CompletableFuture.completedFuture(count(reply)));
  }

  private boolean isOf(Peers.Call call, byte[] request) {
    byte[] head = Peers.request(group, call).toByteArray();
    return Arrays.mismatch(head, request) == head.length;
  }

  /** A ballot ends by saying whether it is only a poll, for which nothing is saved. */
  private boolean isVote(byte[] request) {
    return isOf(Peers.Call.VOTE, request) && request[request.length - 1] == 0;
  }

  private CompletableFuture<byte[]> afterTheVoteIsSaved(byte[] reply) {
    return voteSavingMs == 0
        ? CompletableFuture.completedFuture(reply)
        : new CompletableFuture<byte[]>()
            .completeOnTimeout(reply, voteSavingMs, TimeUnit.MILLISECONDS);
  }

  private byte[] count(byte[] message) {
    messages.incrementAndGet();
    bytes.addAndGet(message.length);
    return message;
  }

  @Override
  public void close() {
    killAll();
    try {
      FileUtils.deleteFully(memory);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
