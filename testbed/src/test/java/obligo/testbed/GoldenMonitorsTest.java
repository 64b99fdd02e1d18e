package obligo.testbed;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.function.LongConsumer;
import java.util.stream.Stream;
import obligo.backtest.Conditions;
import obligo.backtest.VirtualCluster;
import obligo.backtest.VirtualTime;
import obligo.engine.Tuning;
import obligo.formats.ByteWriter;
import obligo.formats.Format;
import obligo.formats.Sha256;
import obligo.golden.Golden;
import obligo.golden.OldCoreOnly;
import obligo.language.Rules;
import obligo.model.Batch;
import obligo.model.Event;
import obligo.model.Layout;
import obligo.model.Topology;
import obligo.transport.Address;
import org.junit.jupiter.api.Test;

/**
 * Pins what monitors send and save in one small, fixed run. It knows nothing of their codecs, so it
 * fails for any change of those bytes, even one that older monitors could have read.
 */
@OldCoreOnly("the old core's packets and checkpoints")
class GoldenMonitorsTest {
  private static final int EPOCHS = 80;
  private static final String RULES =
      """
      event ask(id: int, who: uuid, word: text, to: node)
      event reply(id: int, who: uuid, word: text)
      state busy(id) from ask to reply
      rule addressed on q: ask at all expect eventually[0,6] reply(who == q.who) at q.to
      rule anywhere on q: ask at all expect count[0,9](reply(id == q.id) at all) <= 1
      rule worded on q: ask(id > 20) at all expect once[0,4] reply(word == q.word) at a
      rule idle on q: ask at b expect not busy(id == q.id) at c
      rule open on q: ask(id < 3) at all expect eventually reply(id == 99) at d
      rule few on epoch expect nodes(busy(id == 1) at all) <= 1
      rule never on start expect always not reply(id == 99) at all
      """;

  private final Map<String, ByteWriter> packets = new TreeMap<>();
  private final Map<String, ByteWriter> checkpoints = new TreeMap<>();

  private final Conditions recorder =
      new Conditions() {
        @Override
        public void carry(Address from, Address to, byte[] packet, LongConsumer arriveAfterMs) {
          String link = from.participant() + " to " + to.participant();
          packets.computeIfAbsent(link, _ -> new ByteWriter()).writeBytes(packet);
          arriveAfterMs.accept(5);
        }

        @Override
        public long checkpointMs(int node, byte[] checkpoint) {
          checkpoints.computeIfAbsent("of " + node, _ -> new ByteWriter()).writeBytes(checkpoint);
          return 0;
        }
      };

  @Test
  void monitorsSendTheSamePackets() {
    run();
    Golden.of(Format.MONITOR_PACKETS.id()).pin("packets.txt", hashes(packets));
  }

  @Test
  void monitorsSaveTheSameCheckpoints() {
    run();
    Golden.of(Format.CHECKPOINT.id()).pin("checkpoints.txt", hashes(checkpoints));
  }

  private void run() {
    var topology = new Topology(List.of("a", "b", "c", "d"), Map.of());
    var tuning =
        new Tuning(
            100,
            100,
            true,
            Tuning.ADAPTIVE,
            Tuning.Choice.ALWAYS,
            Tuning.Choice.WHEN_CHEAPER,
            1000,
            16,
            20,
            2);
    var plan =
        new VirtualCluster.Plan(
            Rules.compile(RULES, topology), new Layout(List.of(0, 1, 0, 1), 2), tuning, 1, false);
    var cluster = new VirtualCluster(plan, new VirtualTime(), recorder, (_, _, _, _, _, _) -> {});
    var random = new Random(1);
    cluster.start();
    for (int epoch = 0; epoch < EPOCHS; epoch++) {
      for (int node = 0; node < topology.nodes().size(); node++) {
        List<Event> events = Stream.generate(() -> event(random)).limit(random.nextInt(5)).toList();
        Batch.End end = random.nextInt(40) == 0 ? Batch.End.GAP : Batch.End.SEAL;
        cluster.save(node, new Batch(epoch, 0, events, end, epoch, false, false));
      }
      if (epoch == EPOCHS / 2) {
        cluster.lead(new Address(2, 1), 1);
      }
      cluster.runFor(tuning.epochMs());
    }
  }

  private static Event event(Random random) {
    long id = random.nextInt(30);
    String[] word = {"w" + id % 5};
    return random.nextBoolean()
        ? new Event(0, new long[] {id, -id, id, random.nextInt(4)}, word)
        : new Event(1, new long[] {id, -id, id}, word);
  }

  private static String hashes(Map<String, ByteWriter> streams) {
    assertThat(streams).isNotEmpty();
    var lines = new StringBuilder();
    streams.forEach(
        (name, bytes) -> {
          String hash = HexFormat.of().formatHex(Sha256.begin().digest(bytes.toByteArray()), 0, 8);
          lines.append("%s: %d bytes, %s\n".formatted(name, bytes.size(), hash));
        });
    return lines.toString();
  }
}
