package obligo.node.host;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import obligo.engine.CannotResume;
import obligo.engine.Fenced;
import obligo.engine.Monitor;
import obligo.engine.MonitorStatus;
import obligo.engine.heap.HeapShare;
import obligo.engine.heap.ProcessHeap;
import obligo.formats.Format;
import obligo.model.BadInput;
import obligo.node.Await;
import obligo.state.StoreClosed;
import obligo.transport.Address;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class MonitorThreadTest {
  private static final Address PEER = new Address(1, 0);

  /** Sleeps for an hour unless woken, and throws what it is told to at the next packet. */
  private static final class Probe implements Monitor {
    final long term;
    final Inbox inbox;
    final AtomicInteger steps = new AtomicInteger();
    final AtomicInteger packets = new AtomicInteger();
    volatile Map<Integer, String> spoiled = Map.of();
    volatile boolean logIsFull;
    volatile boolean postpones;
    volatile List<String> rulesWithoutThePast = List.of();
    volatile Optional<String> whyTheLogWaits = Optional.empty();
    volatile Runnable onPacket = () -> {};

    Probe(long term, Inbox inbox) {
      this.term = term;
      this.inbox = inbox;
    }

    @Override
    public void receive(Address from, byte[] packet) {
      packets.incrementAndGet();
      onPacket.run();
    }

    @Override
    public long step(long nowMs) {
      steps.incrementAndGet();
      return nowMs + 3_600_000;
    }

    @Override
    public long workDone() {
      return 0;
    }

    @Override
    public Map<Integer, String> spoiled() {
      return spoiled;
    }

    @Override
    public List<String> rulesWithoutThePast() {
      return rulesWithoutThePast;
    }

    @Override
    public boolean logIsFull() {
      return logIsFull;
    }

    @Override
    public boolean postponesInstances() {
      return postpones;
    }

    @Override
    public Optional<String> whyTheLogWaits() {
      return whyTheLogWaits;
    }

    @Override
    public MonitorStatus status() {
      throw new UnsupportedOperationException();
    }
  }

  private final MonitorThread thread =
      new MonitorThread(0, String::valueOf, new ProcessHeap(1L << 30, 1));
  private final List<Probe> made = new CopyOnWriteArrayList<>();

  @BeforeEach
  void lead() {
    // The lead may come before there is a way to make a monitor.
    thread.gained(0);
    thread.start(
        (term, inbox) -> {
          made.add(new Probe(term, inbox));
          return made.getLast();
        });
  }

  @AfterEach
  void close() {
    thread.close();
  }

  @Test
  void stepsAfterAPacketAndAfterBeingWoken() {
    Probe probe = running(0);

    thread.deliver(PEER, new byte[1]);
    Await.until("it has stepped again", () -> probe.steps.get() == 2);
    probe.inbox.wake();
    Await.until("it has stepped once more", () -> probe.steps.get() == 3);

    assertThat(probe.packets).hasValue(1);
  }

  @Test
  void savedDataThatCannotBeReadIsReportedSoThatTheProcessStops() {
    running(0).inbox.execute(() -> Format.CHECKPOINT.open(new byte[] {'C', 99}));

    assertThat(thread.unreadable())
        .succeedsWithin(Duration.ofMinutes(1))
        .asString()
        .contains("version 99 of the checkpoint format");
  }

  @Test
  void whyAMonitorCannotWorkShowsUntilTheLeadMoves() {
    running(0)
        .inbox
        .execute(
            () -> {
              throw new CannotResume("restore every process");
            });

    Await.until("it shows", () -> thread.whyStopped().isPresent());
    thread.lost();
    assertThat(thread.whyStopped()).isEmpty();
  }

  @Test
  void rulesWithoutThePastShowUntilTheyAreAbandoned() {
    Probe probe = running(0);

    probe.rulesWithoutThePast = List.of("old", "older");
    Await.until(
        "it shows",
        () -> {
          probe.inbox.wake();
          return thread.whyStopped().isPresent();
        });
    assertThat(thread.whyStopped().orElse("")).contains("same copy", "abandon", "old, older");

    probe.rulesWithoutThePast = List.of();
    Await.until(
        "it has gone",
        () -> {
          probe.inbox.wake();
          return thread.whyStopped().isEmpty();
        });
  }

  @Test
  void aFullLogShowsWithTheWaysOut() {
    Probe probe = running(0);
    assertThat(thread.whyStopped()).isEmpty();

    probe.logIsFull = true;
    Await.until(
        "it shows",
        () -> {
          probe.inbox.wake();
          return thread.whyStopped().isPresent();
        });
    assertThat(thread.whyStopped().orElse("")).contains("no room", "gap", "abandon", "-Xmx");
  }

  @Test
  void postponedInstancesShowWithTheWaysOut() {
    Probe probe = running(0);

    probe.postpones = true;
    Await.until(
        "it shows",
        () -> {
          probe.inbox.wake();
          return thread.whyStopped().isPresent();
        });
    assertThat(thread.whyStopped().orElse("")).contains("no deadline", "abandon", "-Xmx");
  }

  @Test
  void soDoesAHubsWaitForTheControlLog() {
    Probe probe = running(0);

    probe.whyTheLogWaits = Optional.of("the control log does not answer");
    Await.until(
        "it shows",
        () -> {
          probe.inbox.wake();
          return thread.whyStopped().isPresent();
        });
    assertThat(thread.whyStopped().orElse("")).isEqualTo("the control log does not answer");
  }

  @Test
  void aSpoiledStreamShowsUntilItsMonitorEnds() {
    Probe probe = running(0);

    probe.spoiled = Map.of(1, "planted by a test");
    Await.until(
        "it shows",
        () -> {
          probe.inbox.wake();
          return thread.spoiledStreams() == 1;
        });
    thread.lost();
    Await.until("it is gone", () -> thread.spoiledStreams() == 0);
    assertThat(thread.malformedMessages()).isOne();
  }

  @Test
  void everyLeadGetsANewMonitorEvenInTheSameTerm() {
    running(0);

    thread.lost();
    thread.gained(0);
    running(1);
    thread.lost();
    Await.until("none runs", () -> thread.monitor().isEmpty());
    thread.gained(7);

    assertThat(running(2).term).isEqualTo(7);
    assertThat(thread.failures()).isZero();
  }

  @Test
  void aMonitorThatThrowsIsReplacedAndItsRepliesAreDropped() {
    Probe failed = running(0);
    AtomicInteger lateReplies = new AtomicInteger();

    throwAtNextPacket(failed, new IllegalStateException("planted by a test"));
    running(1);
    failed.inbox.execute(lateReplies::incrementAndGet);

    assertThat(thread.ask(_ -> lateReplies.get(), Duration.ofMinutes(1)).join()).contains(0);
    assertThat(thread.failures()).isEqualTo(1);
  }

  @Test
  void beingDeposedIsNoFailure() {
    throwAtNextPacket(running(0), new Fenced("planted by a test", 0));

    running(1);
    assertThat(thread.failures()).isZero();
  }

  @Test
  void norIsAStoreThatClosesJustBeforeTheLeadGoes() {
    throwAtNextPacket(running(0), new StoreClosed());

    running(1);
    assertThat(thread.failures()).isZero();
  }

  @Test
  void aMalformedPacketCostsOnlyItself() {
    throwAtNextPacket(running(0), new BadInput("planted by a test"));

    assertThat(thread.ask(_ -> thread.droppedPackets(), Duration.ofMinutes(1)).join()).contains(1L);
    assertThat(made).hasSize(1);
  }

  @Test
  void theTimeInAStepGrowsWhileTheMonitorHangsEvenAfterTheLeadHasGone() {
    Probe probe = running(0);
    Await.until("it rests", () -> thread.timeInStep().isZero());
    var mayGoOn = new CompletableFuture<Boolean>();

    probe.inbox.execute(mayGoOn::join);
    try {
      Await.until("it has hung a while", () -> thread.timeInStep().toMillis() > 50);
      thread.lost();
      Await.until("it hangs on", () -> thread.timeInStep().toMillis() > 100);
    } finally {
      mayGoOn.complete(true);
    }

    Await.until("it has ended", () -> thread.timeInStep().isZero());
  }

  @Test
  void aLaneThatHangsCountsForItsHub() {
    Inbox _ = running(0).inbox.part(2);

    Await.until("it shows", () -> thread.timeInStep().toMillis() > 50);
  }

  @Test
  void aFullInboxDropsPacketsButNoTasks() throws InterruptedException {
    Inbox inbox = new Inbox(1000);
    AtomicInteger ran = new AtomicInteger();

    assertThat(inbox.offerPacket(2000, ran::incrementAndGet)).isTrue();
    assertThat(inbox.offerPacket(1, ran::incrementAndGet)).isFalse();
    inbox.execute(ran::incrementAndGet);
    inbox.runBurst(0, 0);

    assertThat(ran).hasValue(2);
    assertThat(inbox.offerPacket(1, ran::incrementAndGet)).isTrue();
  }

  @Test
  void eachOfThreeSeatsKeepsAThirdOfTheShareForPackets() {
    long heap = 100 << 20;
    byte[] packet = new byte[64 << 10];
    int offered = 100;
    var isBusy = new CompletableFuture<Boolean>();
    var mayGoOn = new CompletableFuture<Boolean>();
    try (var seat = new MonitorThread(0, String::valueOf, new ProcessHeap(heap, 3))) {
      seat.gained(0);
      seat.start(
          (term, inbox) -> {
            // Its thread runs this once packets can be delivered, and reads none until it ends.
            inbox.execute(
                () -> {
                  isBusy.complete(true);
                  mayGoOn.join();
                });
            return new Probe(term, inbox);
          });
      try {
        assertThat(isBusy).succeedsWithin(Duration.ofMinutes(1));
        for (int i = 0; i < offered; i++) {
          seat.deliver(PEER, packet);
        }

        assertThat((offered - seat.droppedPackets()) * packet.length)
            .isCloseTo(HeapShare.INBOX.of(heap) / 3, within((long) packet.length));
      } finally {
        mayGoOn.complete(true);
      }
    }
  }

  private void throwAtNextPacket(Probe probe, RuntimeException failure) {
    probe.onPacket =
        () -> {
          throw failure;
        };
    thread.deliver(PEER, new byte[1]);
  }

  private Probe running(int number) {
    Await.until(
        "monitor " + number + " runs",
        () -> made.size() > number && made.get(number).steps.get() > 0);
    return made.get(number);
  }
}
