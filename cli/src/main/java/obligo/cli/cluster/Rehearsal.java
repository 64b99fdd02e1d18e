package obligo.cli.cluster;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Iterator;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import obligo.backtest.Backtest;
import obligo.formats.BatchBytes;
import obligo.formats.TopologyJson;
import obligo.language.RuleSet;
import obligo.language.Rules;
import obligo.model.BadInput;
import obligo.model.Batch;
import obligo.model.Event;
import obligo.node.Main;
import obligo.node.deployment.DeploymentFile;
import obligo.node.deployment.ProcessSpec;

/**
 * Starts a process after monitoring made-up events in memory, so that its first real epoch meets
 * compiled code. The rules are its own, and use each kind of claim once.
 */
final class Rehearsal {
  private static final int NODES = 4;
  private static final int EPOCHS = 60;

  /** For each node and epoch. The optimising compiler needs the larger number. */
  private static final int BUSY_ASKS = 400;

  private static final int QUIET_ASKS = 40;
  static final String TOPOLOGY = "{\"nodes\": [\"a\", \"b\", \"c\", \"d\"]}";
  static final String RULES =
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

  private final RuleSet rules = Rules.compile(RULES, TopologyJson.fromText(TOPOLOGY));
  private final BatchBytes bytes = new BatchBytes(rules.schema(), NODES);
  private final int asksAnEpoch;
  private long verdicts;

  Rehearsal(int asksAnEpoch) {
    this.asksAnEpoch = asksAnEpoch;
  }

  /**
   * Takes the arguments of {@link Main}. A process that restarts is awaited, so it does not wait.
   */
  public static void main(String[] arguments) throws InterruptedException {
    try {
      ProcessSpec process = DeploymentFile.read(Path.of(arguments[0])).process(arguments[1]);
      if (!Files.exists(Path.of(process.data()))) {
        var _ = new Rehearsal(process.busy() ? BUSY_ASKS : QUIET_ASKS).run();
      }
    } catch (BadInput _) {
      // The process will meet the same, and report it.
    }
    Main.main(arguments);
  }

  /** Returns the number of verdicts. */
  long run() {
    Backtest.run(rules, ledgers(), (_, _, _, _, _, _) -> verdicts++);
    return verdicts;
  }

  List<Iterator<Batch>> ledgers() {
    return IntStream.range(0, NODES).mapToObj(this::ledger).toList();
  }

  private Iterator<Batch> ledger(int node) {
    return LongStream.range(0, EPOCHS)
        .mapToObj(epoch -> bytes.decode(bytes.encode(batch(node, epoch))))
        .iterator();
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
