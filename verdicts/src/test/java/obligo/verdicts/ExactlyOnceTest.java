package obligo.verdicts;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import obligo.language.Rulebook;
import obligo.model.Event;
import obligo.model.Verdict;
import obligo.model.VerdictSink;
import obligo.verdicts.Log.Instance;
import obligo.verdicts.Log.Outcome;
import obligo.verdicts.pending.EpochInstances;
import obligo.verdicts.pending.PendingInstances;
import obligo.verdicts.pending.Selection;
import obligo.verdicts.shelf.InstanceList;
import obligo.verdicts.shelf.ShelfKey;
import obligo.verdicts.shelf.ShelfSizes;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Monitors and hubs come and go, while their messages are dropped, repeated and reordered. */
class ExactlyOnceTest {
  private static final int EPOCHS = 60;

  static IntStream seeds() {
    return IntStream.range(0, Integer.getInteger("seeds", 60));
  }

  @ParameterizedTest(name = "seed {0}")
  @MethodSource("seeds")
  void everyInstanceGetsItsVerdictOnce(int seed) {
    new World(seed, Integer.MAX_VALUE, /* postpones= */ false).run();
  }

  @ParameterizedTest(name = "seed {0}")
  @MethodSource("seeds")
  void soDoThoseOfEpochsThatAreDeclaredInSlices(int seed) {
    new World(seed, 20 + 5 * (seed % 20), /* postpones= */ false).run();
  }

  @ParameterizedTest(name = "seed {0}")
  @MethodSource("seeds")
  void soDoThoseWithNoDeadlineThatArePostponed(int seed) {
    new World(seed, seed % 2 == 0 ? Integer.MAX_VALUE : 20 + seed, /* postpones= */ true).run();
  }

  @ParameterizedTest(name = "seed {0}")
  @MethodSource("seeds")
  void soDoThoseThatAreShelvedThoughTheirVerdictsAreRepeated(int seed) {
    var world = new World(seed, seed % 2 == 0 ? Integer.MAX_VALUE : 20 + seed, seed % 3 == 0);
    world.shelves = true;
    world.run();

    assertThat(world.log.rejected).isEmpty();
    assertThat(world.log.shelfManifest().files()).isEmpty();
  }

  private record Running(int owner, int replica, VerdictProducer producer) {}

  private static final class World implements VerdictLogServer.Listener {
    private final int seed;
    private final int instancesASlice;
    private final boolean postpones;
    private final Random random;
    private final Rulebook rulebook;
    private final Log log;
    private final Log twin;

    /** Earlier monitors stay here, and go on working until they learn that they are deposed. */
    private final List<Running> monitors = new ArrayList<>();

    private final Map<Integer, Running> latest = new HashMap<>();
    private final List<Runnable> network = new ArrayList<>();
    private final Deque<Runnable> uncommitted = new ArrayDeque<>();

    /** By owner: the last page of its shelf, whose instances may have been decided since. */
    private final Map<Integer, InstanceList> pages = new HashMap<>();

    private boolean shelves;
    private VerdictLogServer logServer;
    private int hubs;
    private long term;
    private long nowMs;
    private boolean faulty = true;

    World(int seed, int instancesASlice, boolean postpones) {
      this.postpones = postpones;
      this.instancesASlice = instancesASlice;
      this.seed = seed;
      random = new Random(seed);
      var first = Rulebook.of(Samples.rules(random, 1 + random.nextInt(seed % 4 == 0 ? 300 : 30)));
      int start = 1 + random.nextInt(EPOCHS);
      rulebook = first.extend(start, start, Samples.change(first, Samples.rules(random, 20)));
      // An owner here drains one page for each round trip, so only a small shelf has tiny pages.
      ShelfSizes sizes = seed % 4 == 0 ? Log.SIZES : ShelfSizes.TINY;
      log = new Log(rulebook, sizes);
      twin = new Log(rulebook, sizes);
      logServer = newLogServer();
    }

    void run() {
      for (int owner = 0; owner <= Samples.HUB; owner++) {
        start(owner);
      }
      for (; faulty || !latest.values().stream().allMatch(this::finished); nowMs += 50) {
        assertThat(nowMs).as("time to finish").isLessThan(200_000);
        faulty = nowMs < 20_000;
        if (faulty) {
          injectFaults();
        }
        List.copyOf(monitors).forEach(this::work);
        logServer.step(nowMs);
        while (!uncommitted.isEmpty() && random.nextInt(4) > 0) {
          uncommitted.remove().run();
        }
        deliver();
      }
      assertThat(log.verdicts).isEqualTo(expected());
      assertThat(twin.snapshot()).isEqualTo(log.snapshot());
    }

    @Override
    public void send(int owner, int replica, byte[] message, boolean urgent) {
      network.add(
          () ->
              monitors.stream()
                  .filter(monitor -> monitor.owner == owner && monitor.replica == replica)
                  .forEach(monitor -> monitor.producer.receive(message, nowMs)));
    }

    @Override
    public void sendToEveryReplica(int to, byte[] message) {}

    @Override
    public void leased(int owner, int replica, long fencingToken) {}

    private VerdictLogServer newLogServer() {
      var partition =
          new Partition() {
            @Override
            public void propose(byte[] command, Consumer<byte[]> onReply) {
              uncommitted.add(
                  () -> {
                    byte[] reply = log.apply(command);
                    assertThat(twin.apply(command)).isEqualTo(reply);
                    onReply.accept(reply);
                  });
            }

            // Under every other hub records wait, and requests for leases overtake them.
            @Override
            public long bytesASecond() {
              return (seed + hubs) % 2 == 0 ? 300 : Long.MAX_VALUE;
            }
          };
      hubs++;
      return new VerdictLogServer(
          Samples.LAYOUT, 0, 100, Long.MAX_VALUE, partition, Log.GENEROUS, this);
    }

    private void start(int owner) {
      int replica = random.nextInt(3);
      var producer = new VerdictProducer(Samples.LAYOUT, owner, term, random.nextLong(), rulebook);
      monitors.add(new Running(owner, replica, producer));
      latest.put(owner, monitors.getLast());
    }

    private void injectFaults() {
      switch (random.nextInt(60)) {
        case 0, 1 -> {
          term += random.nextInt(2);
          start(random.nextInt(Samples.HUB + 1));
        }
        case 2 -> {
          uncommitted.clear();
          logServer = newLogServer();
        }
        case 3, 4, 5 -> log.restartFromSnapshot();
        default -> {}
      }
    }

    private void deliver() {
      for (int left = network.size(); left > 0; left--) {
        Runnable packet = network.remove(faulty ? random.nextInt(network.size()) : 0);
        if (!faulty || random.nextInt(5) > 0) {
          packet.run();
        }
        if (faulty && random.nextInt(3) == 0) {
          network.add(packet);
        }
      }
    }

    private void work(Running monitor) {
      VerdictProducer producer = monitor.producer;
      if (producer.deposed()) {
        assertThat(producer.deposedBecause().orElseThrow()).contains("a later monitor");
        monitors.remove(monitor);
        if (monitor.equals(latest.get(monitor.owner))) {
          start(monitor.owner);
        }
        return;
      }
      if (producer.leased() && random.nextInt(4) == 0) {
        PendingInstances pending = producer.pending();
        if (postpones && pending.mayResume() && random.nextBoolean()) {
          producer.writeNews(nowMs);
          long epoch = pending.postponed().first();
          pending.resume(events(monitor.owner, epoch), epoch, instancesASlice);
        }
        Selection selection =
            pending.selectionFor(postpones && !pending.isHub() && random.nextInt(3) > 0);
        if (pending.restFrom() > 0 || !pending.changes().mayAdd(selection)) {
          producer.writeNews(nowMs);
        }
        declare(monitor.owner, pending, instancesASlice, selection);
        decideSome(monitor.owner, producer.pending());
      }
      if (shelves && producer.leased() && monitor.owner != Samples.HUB) {
        useTheShelf(monitor.owner, producer);
      }
      if (random.nextInt(5) == 0 || nowMs >= producer.retryAtMs()) {
        producer.drain(
            nowMs,
            bytes ->
                network.add(() -> logServer.receive(monitor.owner, monitor.replica, bytes, nowMs)));
      }
    }

    private void useTheShelf(int owner, VerdictProducer producer) {
      long undeclared = producer.pending().firstUndeclared();
      EpochInstances part = producer.pending().epochInstances(undeclared);
      if (part != null && faulty) {
        producer.shelved().shelveBefore(undeclared, part.size(), _ -> rule -> rule % 3 != 1);
      } else {
        producer.shelved().shelveBefore(producer.pending().next() - 2, _ -> rule -> rule % 3 != 1);
      }
      InstanceList last = pages.getOrDefault(owner, new InstanceList());
      for (int place = 0; place < last.size(); place++) {
        if (!faulty || random.nextInt(12) == 0) {
          Outcome outcome =
              outcome(new Instance(last.rule(place), owner, last.epoch(place), last.index(place)));
          producer.shelved().decide(last.key(place), outcome.verdict(), outcome.evidence());
        }
      }
      InstanceList page = producer.shelvedFrom(ShelfKey.firstOf(faulty ? nowMs / 500 : 0));
      if (page != null || !faulty) {
        pages.put(owner, page == null ? new InstanceList() : page);
      }
    }

    private void declare(
        int owner, PendingInstances pending, int mostInstances, Selection selection) {
      if (owner == Samples.HUB && (random.nextInt(5) == 0 || pending.next() > 3)) {
        pending.declareStart();
      }
      long epoch = pending.firstIncomplete();
      if (epoch < EPOCHS && owner == Samples.HUB) {
        pending.declareGlobal(epoch);
      } else if (epoch < EPOCHS) {
        pending.declare(epoch, events(owner, epoch), mostInstances, selection);
      }
    }

    private List<Event> events(int owner, long epoch) {
      var ledger = new Random(seed * 1_000_003L + epoch * 7919 + owner);
      return Samples.events(ledger, ledger.nextInt(epoch == 7 ? 700 : 8));
    }

    private void decideSome(int owner, PendingInstances pending) {
      for (EpochInstances epochInstances : pending.pendingEpochs()) {
        double share = faulty ? Math.pow(random.nextDouble(), 12) : 1;
        for (int entry = 0; entry < epochInstances.size(); entry++) {
          for (int slot = 0; slot < epochInstances.rules(entry).length; slot++) {
            if (epochInstances.isOpen(entry, slot) && random.nextDouble() < share) {
              Outcome outcome = outcome(instance(owner, epochInstances, entry, slot));
              pending.decide(epochInstances, entry, slot, outcome.verdict(), outcome.evidence());
            }
          }
        }
      }
    }

    private boolean finished(Running monitor) {
      VerdictProducer producer = monitor.producer;
      return producer.leased()
          && producer.pending().firstUndeclared() == EPOCHS
          && producer.openInstances() == 0
          && producer.pending().openEntries() == 0
          && producer.logged(producer.newsStamp());
    }

    private Map<Instance, Outcome> expected() {
      Map<Instance, Outcome> expected = new HashMap<>();
      for (int owner = 0; owner <= Samples.HUB; owner++) {
        var pending = new PendingInstances(Samples.LAYOUT, owner, rulebook);
        while (pending.next() < EPOCHS) {
          declare(owner, pending, Integer.MAX_VALUE, new Selection.All());
        }
        for (EpochInstances epochInstances : pending.pendingEpochs()) {
          for (int entry = 0; entry < epochInstances.size(); entry++) {
            for (int slot = 0; slot < epochInstances.rules(entry).length; slot++) {
              Instance instance = instance(owner, epochInstances, entry, slot);
              expected.put(instance, outcome(instance));
            }
          }
        }
      }
      return expected;
    }

    private static Instance instance(
        int owner, EpochInstances epochInstances, int entry, int slot) {
      int node = owner == Samples.HUB ? VerdictSink.NONE : owner;
      return new Instance(
          epochInstances.rules(entry)[slot],
          node,
          epochInstances.epoch(),
          epochInstances.index(entry));
    }

    private static Outcome outcome(Instance instance) {
      var truth = new Random(instance.hashCode());
      return switch (truth.nextInt(21)) {
        case 0 -> new Outcome(Verdict.BROKEN, Samples.evidence(truth));
        case 1 -> new Outcome(Verdict.UNDECIDED, Samples.evidence(truth));
        default -> new Outcome(Verdict.MET, null);
      };
    }
  }
}
