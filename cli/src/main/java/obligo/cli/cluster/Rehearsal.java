package obligo.cli.cluster;

import java.io.IOException;
import java.io.OutputStream;
import java.io.PrintStream;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.IntStream;
import obligo.client.Ledger;
import obligo.client.Subscriber;
import obligo.client.Unavailable;
import obligo.formats.VerdictQuery;
import obligo.language.WorkloadFolder;
import obligo.model.BadInput;
import obligo.model.Batch;
import obligo.model.Event;
import obligo.node.Main;
import obligo.node.Server;
import obligo.node.deployment.Deployment;
import obligo.node.deployment.DeploymentFile;
import obligo.node.deployment.Machine;
import obligo.node.deployment.Placement;
import obligo.node.deployment.PortPlan;
import obligo.node.deployment.ProcessSpec;
import obligo.node.deployment.Settings;

/**
 * A tiny cluster inside this JVM, with made-up events, and rules that use each kind of claim once.
 * It takes the whole way from a ledger to a subscriber, so the first real epoch meets no class that
 * has yet to be loaded, and little code that has yet to be compiled.
 */
final class Rehearsal {
  private static final List<String> NAMES = List.of("a", "b", "c", "d");
  private static final int NODES = NAMES.size();
  private static final int EPOCHS = 60;
  private static final Duration PATIENCE = Duration.ofSeconds(20);

  /** A machine that is too slow for the whole of it must still come to serve. */
  private static final Duration LIMIT = Duration.ofSeconds(35);

  /** For each node and epoch. The optimising compiler needs the larger number. */
  private static final int BUSY_ASKS = 300;

  private static final int QUIET_ASKS = 20;
  private static final String TOPOLOGY = "{\"nodes\": [\"a\", \"b\", \"c\", \"d\"]}";
  private static final String RULES =
      """
      event ask(id: uuid, to: node, size: int, tag: text)
      event reply(id: uuid, to: node, size: int, tag: text)
      event note(id: uuid, to: node, size: int, tag: text)
      state asked() from ask to reply
      rule replied on e: ask at all expect eventually[0,5] reply(id == e.id) at e.to
      rule tagged on e: ask(tag == "t1") at all
        expect eventually[0,9] (reply(id == e.id) at e.to or note(id == e.id) at e.to)
      rule unnoted on e: ask(size > 50) at all expect always[0,8] not note(id == e.id) at e.to
      rule single on e: ask at all expect count[0,6](reply(id == e.id) at e.to) <= 1
      rule caused on e: note at all expect once[0,9] ask(id == e.id) at here
      rule ordered on e: ask(size < 30) at all
        expect (not note(id == e.id) at here) until[0,9] reply(id == e.id) at e.to
      rule slow on e: ask(size == 7) at all expect count[0,9](ask(size == e.size) at here) <= 20
      rule alone on epoch expect nodes(asked at all) <= 1
      """;

  private final int asksAnEpoch;
  private final long untilNanos;

  Rehearsal(int asksAnEpoch, Duration limit) {
    this.untilNanos = System.nanoTime() + limit.toNanos();
    this.asksAnEpoch = asksAnEpoch;
  }

  /**
   * Takes the arguments of {@link Main}, and starts that process after rehearsing, unless it is
   * restarting and so is awaited. With no arguments it only rehearses, for the {@link AotCache}.
   */
  public static void main(String[] arguments) throws IOException, InterruptedException {
    if (arguments.length == 0) {
      var _ = new Rehearsal(QUIET_ASKS, LIMIT).run();
      System.exit(0);
    }
    try {
      ProcessSpec process = DeploymentFile.read(Path.of(arguments[0])).process(arguments[1]);
      if (!Files.exists(Path.of(process.data()))) {
        attempt(process.busy());
        // Now, and not in the first epochs, and so that the heap starts small.
        System.gc();
      }
    } catch (BadInput _) {
      // The process will meet the same, and report it.
    }
    Main.main(arguments);
  }

  /** Rehearses, logging nothing. A failure costs only a slower start, so it is merely reported. */
  private static void attempt(boolean busy) throws InterruptedException {
    PrintStream log = System.err;
    System.setErr(new PrintStream(OutputStream.nullOutputStream()));
    try {
      var _ = new Rehearsal(busy ? BUSY_ASKS : QUIET_ASKS, LIMIT).run();
    } catch (IOException | RuntimeException e) {
      log.println("going on without a rehearsal: " + e);
    } finally {
      System.setErr(log);
    }
  }

  /** Returns the number of verdicts. */
  long run() throws IOException, InterruptedException {
    var folder = new DataFolder(Files.createTempDirectory("obligo-rehearsal-"));
    List<Server> servers = new ArrayList<>();
    try {
      Deployment deployment = create(folder);
      for (ProcessSpec process : deployment.processes()) {
        servers.add(Server.start(folder.deploymentFile(), process.name()));
      }
      var connection = new Connection(deployment, folder.operatorToken(deployment));
      play(connection);
      return count(new Subscriber(connection.any(), VerdictQuery.ALL));
    } finally {
      servers.parallelStream().forEach(Server::close);
      folder.delete();
    }
  }

  private static Deployment create(DataFolder folder) throws IOException {
    Files.writeString(folder.path().resolve("rules.obl"), RULES);
    Files.writeString(folder.path().resolve("topology.json"), TOPOLOGY);
    List<Machine> here = List.of(stage());
    return folder.create(
        WorkloadFolder.load(folder.path()),
        Placement.plan(
            DataFolder.WORKLOAD,
            Placement.spread(NAMES, Set.of(), here),
            here,
            Settings.DEFAULT.withClientTls(true),
            PortPlan.free()));
  }

  /**
   * A loopback address made of the pid, whose ports no other process is about to need. Where only
   * the usual one exists, it takes ports that look free.
   */
  private static Machine stage() {
    long pid = ProcessHandle.current().pid();
    String host = "127.%d.%d.%d".formatted(128 + (pid >> 16 & 63), pid >> 8 & 255, pid & 255);
    try (var _ = new ServerSocket(0, 1, InetAddress.getByName(host))) {
      return new Machine("stage", "stage", host);
    } catch (IOException _) {
      return Machine.LOCAL;
    }
  }

  private void play(Connection connection) throws InterruptedException {
    var any = connection.any().withPatience(PATIENCE);
    List<Ledger> ledgers = new ArrayList<>();
    try (var subscriber = new Subscriber(any, VerdictQuery.ALL.following())) {
      for (int node = 0; node < NODES; node++) {
        ledgers.add(
            Ledger.open(connection.replicasOf(node).withPatience(PATIENCE), NAMES.get(node)));
      }
      Thread.startVirtualThread(() -> count(subscriber));
      for (int epoch = 0; epoch < EPOCHS && hasTime(); epoch++) {
        for (int node = 0; node < NODES; node++) {
          var _ = ledgers.get(node).send(batch(node, epoch));
        }
        ledgers.forEach(Ledger::flush);
      }
      if (hasTime()) {
        ledgers.forEach(ledger -> ledger.closeNode().join());
        connection.awaitSettled(() -> {});
      }
      var _ = connection.traffic();
    } finally {
      ledgers.forEach(Ledger::abort);
    }
  }

  private boolean hasTime() {
    return untilNanos - System.nanoTime() > 0;
  }

  private static long count(Subscriber subscriber) {
    var verdicts = new LongAdder();
    try (subscriber) {
      subscriber.run((_, _, _, _, _, _) -> verdicts.increment());
    } catch (Unavailable _) {
      // The ledgers meet the same, and throw it.
    }
    return verdicts.sum();
  }

  /** Each node asks the next, which nearly always replies, and then notes what it asked. */
  private Batch batch(int node, long epoch) {
    int asker = (node + NODES - 1) % NODES;
    List<Event> events =
        IntStream.range(0, asksAnEpoch)
            .mapToObj(
                n ->
                    List.of(
                        event(0, node, epoch, n),
                        event(1, asker, epoch - 1 - n % 4, n % 37 == epoch % 37 ? -1 : n),
                        event(2, node, epoch - 6, n)))
            .flatMap(List::stream)
            .toList();
    return Batch.sealed(epoch, events);
  }

  private static Event event(int type, int asker, long epoch, int serial) {
    var random = new SplittableRandom((epoch * NODES + asker) * 1_000_000 + serial);
    long[] words = {random.nextLong(), random.nextLong(), (asker + 1) % NODES, random.nextInt(100)};
    return new Event(type, words, new String[] {"t" + random.nextInt(4)});
  }
}
