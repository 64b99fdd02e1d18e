package obligo.node.host;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntFunction;
import obligo.engine.CannotResume;
import obligo.engine.Fenced;
import obligo.engine.Monitor;
import obligo.engine.heap.HeapShare;
import obligo.engine.heap.ProcessHeap;
import obligo.formats.UnreadableData;
import obligo.model.BadInput;
import obligo.state.StoreClosed;
import obligo.storage.Leadership;
import obligo.transport.Address;
import obligo.verdicts.PartitionHalted;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs one replica's monitor while the replica leads. One thread runs all its monitors, one after
 * another, so two never overlap; and each has its own inbox, so none hears the replies to another.
 * The thread is never interrupted, since that would close the files that it is reading.
 */
final class MonitorThread implements Leadership, AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(MonitorThread.class);
  private static final long NO_TERM = -1;
  private static final long MOST_INBOX_BYTES = 128L << 20;
  private static final long INSPECT_MS = 1000;

  /**
   * A hub gets thousands of packets a second. Waking for each would cost more than reading it, so
   * those that come this soon after a step began wait for each other, unless something is due.
   */
  private static final long BETWEEN_STEPS_MS = 5;

  private static final long SLOW_LEASE_MS = 1000;
  private static final long MIN_PAUSE_MS = 100;
  private static final long MAX_PAUSE_MS = 5000;
  private static final long ORIGIN_NANOS = System.nanoTime();

  /** Makes a monitor, on its thread. */
  @FunctionalInterface
  interface Factory {
    Monitor create(long term, Inbox inbox);
  }

  private static final String LOG_LACKS_DISK =
      "the verdict log's disks have less free than min_free_disk_mib, so it takes no events. Make"
          + " room there, or lower verdict_retention_mib";

  private static final String LOG_IS_FULL =
      "the verdict log has no room for more open instances, so it starts none, and its epochs wait in"
          + " the journal until some are decided. End a silent ledger's epochs as a gap, abandon the rule"
          + " that keeps so many open, or restart the log's processes with a larger -Xmx";

  private static final String POSTPONES =
      "it has had no room for more instances with no deadline, so those wait in the journal until"
          + " earlier ones are decided. Rules with a deadline go on. To make room, abandon the rule that"
          + " keeps so many open, or restart its processes and the log's with a larger -Xmx";

  private record Running(Monitor monitor, Inbox inbox) {}

  /** Why a monitor could not work, under which lead, and when. */
  private record Refusal(String reason, long change, long atMs) {}

  private final String name;
  private final ProcessHeap heap;
  private final IntFunction<String> names;
  private final LongAdder failures = new LongAdder();
  private final LongAdder malformedMessages = new LongAdder();
  private final LongAdder droppedPackets = new LongAdder();
  private final CompletableFuture<UnreadableData> unreadable = new CompletableFuture<>();
  private @Nullable Thread thread;
  private volatile long term = NO_TERM;

  /** Counts the changes of leadership, since a journal with one replica always has term 0. */
  private volatile long changes;

  private volatile boolean closed;
  private volatile @Nullable Running running;

  /** That of the monitor which runs or is being made. */
  private volatile @Nullable Inbox inboxInUse;

  private volatile Map<Integer, String> spoiled = Map.of();
  private volatile @Nullable String whyTheLogWaits;
  private volatile @Nullable String whyThePartitionHalted;
  private volatile long laterTerm;
  private volatile @Nullable String lackOfThePast;
  private volatile boolean logIsFull;
  private volatile boolean logLacksDisk;
  private volatile boolean postpones;
  private volatile boolean hasBegun;
  private volatile boolean hasLease;
  private volatile boolean isCatchingUp;
  private volatile @Nullable Refusal refusal;
  private long beganMs;
  private long inspectedMs = -INSPECT_MS;
  private volatile long complainedMs = -MAX_PAUSE_MS;

  MonitorThread(int participant, IntFunction<String> names, ProcessHeap heap) {
    this.heap = heap;
    this.name = names.apply(participant);
    this.names = names;
  }

  synchronized void start(Factory factory) {
    thread = Thread.ofPlatform().name("monitor " + name).daemon().start(() -> work(factory));
  }

  @Override
  public void gained(long newTerm) {
    LOG.info("Leading {} in term {}", name, newTerm);
    change(newTerm);
  }

  @Override
  public void lost() {
    LOG.info("No longer leading {}", name);
    change(NO_TERM);
  }

  @Override
  public boolean isCatchingUp() {
    return isCatchingUp;
  }

  @Override
  public Duration timeInStep() {
    Inbox inbox = inboxInUse;
    return Duration.ofNanos(inbox == null ? 0 : inbox.nanosInStep());
  }

  private synchronized void change(long newTerm) {
    term = newTerm;
    changes = changes + 1;
    notifyAll();
    current().ifPresent(now -> now.inbox().wake());
  }

  boolean leading() {
    return term != NO_TERM;
  }

  /** Whether its first monitor is still being made, which takes as long as compiling the rules. */
  boolean isBeginning() {
    return leading() && !hasBegun;
  }

  /** See {@link Monitor#hasLease}. */
  boolean hasLease() {
    return hasLease;
  }

  void deliver(Address from, byte[] packet) {
    deliver(from, packet, monitor -> monitor.receive(from, packet));
  }

  /** The same for a packet that the monitor is to take in another way. */
  void deliver(Address from, byte[] packet, Consumer<Monitor> taking) {
    Running now = running;
    if (now != null) {
      offer(now.inbox(), from, packet, () -> taking.accept(now.monitor()));
    }
  }

  /** Queues a packet for its monitor or one of that's lanes, and counts it if it is dropped. */
  void offer(Inbox inbox, Address from, byte[] packet, Runnable taking) {
    if (!inbox.offerPacket(packet.length, () -> receive(from, taking))) {
      droppedPackets.increment();
    }
  }

  /** Puts a question to the monitor on its own thread. Empty if none runs, or it takes too long. */
  <T> CompletableFuture<Optional<T>> ask(Function<Monitor, T> question, Duration patience) {
    CompletableFuture<Optional<T>> answer = new CompletableFuture<>();
    current()
        .ifPresentOrElse(
            now ->
                now.inbox()
                    .execute(
                        () -> {
                          if (!answer.isDone()) {
                            answer.complete(Optional.of(question.apply(now.monitor())));
                          }
                        }),
            () -> answer.complete(Optional.empty()));
    return answer.completeOnTimeout(Optional.empty(), patience.toMillis(), TimeUnit.MILLISECONDS);
  }

  /** The monitor that runs now, for those of its methods that any thread may call. */
  Optional<Monitor> monitor() {
    return current().map(Running::monitor);
  }

  /** Completes if a monitor finds saved data that this build cannot read. */
  CompletableFuture<UnreadableData> unreadable() {
    return unreadable.copy();
  }

  /**
   * Why all or some of its work waits. A refusal holds while the next monitor is finding it out.
   */
  Optional<String> whyStopped() {
    return Optional.ofNullable(refusal)
        .filter(last -> last.change() == changes && nowMs() - last.atMs() < 3 * MAX_PAUSE_MS)
        .map(Refusal::reason)
        .or(() -> Optional.ofNullable(whyTheLogWaits))
        .or(() -> Optional.ofNullable(lackOfThePast))
        .or(this::whyTheLogLacksDisk)
        .or(() -> logIsFull ? Optional.of(LOG_IS_FULL) : Optional.empty())
        .or(() -> postpones ? Optional.of(POSTPONES) : Optional.empty());
  }

  /** Present while its node should take no events for the sake of the log's disks. */
  Optional<String> whyTheLogLacksDisk() {
    return logLacksDisk ? Optional.of(LOG_LACKS_DISK) : Optional.empty();
  }

  /** Present from when one of its hubs throws {@link PartitionHalted} until one gets a lease. */
  Optional<String> whyThePartitionHalted() {
    return Optional.ofNullable(whyThePartitionHalted);
  }

  /** The highest term for which one of its monitors was denied the lease, or else 0. */
  long laterTerm() {
    return laterTerm;
  }

  long failures() {
    return failures.sum();
  }

  int spoiledStreams() {
    return spoiled.size();
  }

  long malformedMessages() {
    return malformedMessages.sum();
  }

  long droppedPackets() {
    return droppedPackets.sum();
  }

  @Override
  public void close() {
    Thread last;
    synchronized (this) {
      closed = true;
      change(NO_TERM);
      last = thread;
    }
    try {
      if (last != null) {
        last.join(MAX_PAUSE_MS);
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  private Optional<Running> current() {
    return Optional.ofNullable(running);
  }

  private void work(Factory factory) {
    long pauseMs = MIN_PAUSE_MS;
    try {
      while (awaitLead()) {
        long change = changes;
        long startedMs = nowMs();
        runMonitor(factory, change);
        boolean again = changes == change && nowMs() - startedMs < 2 * MAX_PAUSE_MS;
        pauseMs = again ? Math.min(2 * pauseMs, MAX_PAUSE_MS) : MIN_PAUSE_MS;
        pause(pauseMs, change);
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  private synchronized boolean awaitLead() throws InterruptedException {
    while (!closed && !leading()) {
      wait();
    }
    return !closed;
  }

  private synchronized void pause(long pauseMs, long change) throws InterruptedException {
    long untilMs = nowMs() + pauseMs;
    for (long left = pauseMs; left > 0 && changes == change; left = untilMs - nowMs()) {
      wait(left);
    }
  }

  /** Returns when the lead has changed or the monitor has thrown. */
  private void runMonitor(Factory factory, long change) throws InterruptedException {
    Inbox inbox = new Inbox(Math.min(heap.partOf(HeapShare.INBOX), MOST_INBOX_BYTES));
    inboxInUse = inbox;
    try (var _ = heap.open()) {
      long ownTerm = term;
      if (ownTerm != NO_TERM) {
        beganMs = nowMs();
        Monitor monitor = factory.create(ownTerm, inbox);
        running = new Running(monitor, inbox);
        hasBegun = true;
        while (changes == change) {
          step(monitor, inbox);
        }
      }
    } catch (Fenced deposed) {
      laterTerm = Math.max(laterTerm, deposed.laterTerm());
      LOG.info("Another monitor has taken over {}: {}", name, deposed.getMessage());
    } catch (StoreClosed e) {
      // It may hear of this before the lead goes. A store that is at fault says so itself.
      LOG.info("The monitor of {} ends: {}", name, e.getMessage());
    } catch (UnreadableData e) {
      unreadable.complete(new UnreadableData("what is saved for the monitor of " + name, e));
    } catch (BadInput e) {
      if (e instanceof PartitionHalted) {
        whyThePartitionHalted = e.getMessage();
      }
      failures.increment();
      refusal = new Refusal(String.valueOf(e.getMessage()), change, nowMs());
      LOG.error("The monitor of {} cannot work: {}", name, e.getMessage());
    } catch (RuntimeException | Error failure) {
      // Once the lead has gone, the journal may well refuse to be read.
      if (changes == change) {
        failures.increment();
        LOG.error(
            "The monitor of {} failed, and will start again from what is saved", name, failure);
      }
    } finally {
      running = null;
      inboxInUse = null;
      hasBegun = true;
      hasLease = false;
      isCatchingUp = false;
      spoiled = Map.of();
      whyTheLogWaits = null;
      lackOfThePast = null;
      logIsFull = false;
      logLacksDisk = false;
      postpones = false;
      inbox.close();
    }
  }

  private void step(Monitor monitor, Inbox inbox) throws InterruptedException {
    long startMs = nowMs();
    long dueMs = monitor.step(startMs);
    if (!hasLease && monitor.hasLease() && startMs - beganMs > SLOW_LEASE_MS) {
      LOG.info("The monitor of {} has waited {} ms for its lease", name, startMs - beganMs);
    }
    hasLease = monitor.hasLease();
    if (hasLease) {
      whyThePartitionHalted = null;
    }
    isCatchingUp = monitor.isCatchingUp();
    logLacksDisk = monitor.logIsShortOfDisk();
    if (startMs - inspectedMs >= INSPECT_MS) {
      inspectedMs = startMs;
      noteSpoiled(monitor.spoiled());
      whyTheLogWaits = monitor.whyTheLogWaits().orElse(null);
      noteRulesWithoutThePast(monitor.rulesWithoutThePast());
      logIsFull = monitor.logIsFull();
      postpones = monitor.postponesInstances();
    }
    rest(inbox, startMs, dueMs);
  }

  /** Takes in what comes until the step after the one that began at this time. */
  static void rest(Inbox inbox, long startMs, long dueMs) throws InterruptedException {
    long endMs = nowMs();
    inbox.runBurst(dueMs - endMs, endMs - startMs);
    long restMs = Math.min(dueMs, startMs + BETWEEN_STEPS_MS) - nowMs();
    if (restMs > 0) {
      inbox.runBurstAfter(restMs);
    }
  }

  private void noteRulesWithoutThePast(List<String> rules) {
    String why = rules.isEmpty() ? null : CannotResume.withoutThePastOf(rules).getMessage();
    if (why != null && !why.equals(lackOfThePast)) {
      LOG.error("The monitor of {} cannot judge some instances: {}", name, why);
    }
    lackOfThePast = why;
  }

  private void noteSpoiled(Map<Integer, String> now) {
    now.forEach(
        (peer, why) -> {
          if (!spoiled.containsKey(peer)) {
            malformedMessages.increment();
            LOG.error(
                "{} could not read a message from {}, and what it said will be sent again: {}",
                name,
                names.apply(peer),
                why);
          }
        });
    spoiled = now;
  }

  private void receive(Address from, Runnable taking) {
    try {
      taking.run();
    } catch (BadInput malformed) {
      droppedPackets.increment();
      if (nowMs() - complainedMs >= MAX_PAUSE_MS) {
        complainedMs = nowMs();
        LOG.warn("{} dropped a packet from {}: {}", name, from, malformed.getMessage());
      }
    }
  }

  static long nowMs() {
    return (System.nanoTime() - ORIGIN_NANOS) / 1_000_000;
  }
}
