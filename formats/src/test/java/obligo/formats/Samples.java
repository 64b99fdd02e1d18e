package obligo.formats;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import obligo.model.Batch;
import obligo.model.Epochs;
import obligo.model.Event;
import obligo.model.Evidence;
import obligo.model.Verdict;
import obligo.model.VerdictSink;
import org.jspecify.annotations.Nullable;

/** Declarations that use every type of field, and random values that lean towards the extremes. */
final class Samples {
  static final Vocabulary VOCABULARY =
      SchemaJson.fromText(
          """
          {"nodes": ["r0", "r1", "s0"], "allows_undeclared": false, "events": [
            {"name": "hold", "fields": [
              {"name": "id", "type": "uuid"}, {"name": "amount", "type": "int"},
              {"name": "currency", "type": "text"}, {"name": "settle", "type": "node"},
              {"name": "wire", "type": "bool"}]},
            {"name": "tick", "fields": []},
            {"name": "note", "fields": [{"name": "text", "type": "text"}]}]}
          """);
  static final Vocabulary LENIENT =
      new Vocabulary(VOCABULARY.schema(), VOCABULARY.topology(), true);

  private Samples() {}

  record Given(
      int rule, int node, long epoch, int index, Verdict verdict, @Nullable Evidence evidence) {}

  static List<Given> verdictsOf(VerdictBlock block) {
    List<Given> all = new ArrayList<>();
    block.replay((r, n, e, i, v, why) -> all.add(new Given(r, n, e, i, v, why)));
    return all;
  }

  static VerdictBlock blockOf(List<Given> all, VerdictBlock.Builder builder) {
    all.forEach(v -> builder.accept(v.rule, v.node, v.epoch, v.index, v.verdict, v.evidence));
    return builder.build();
  }

  static Batch batch(Random random) {
    List<Event> events = new ArrayList<>();
    for (int left = random.nextInt(8); left > 0; left--) {
      events.add(random.nextInt(8) == 0 ? Event.UNDECLARED : event(random));
    }
    Batch.End end = Batch.End.values()[random.nextInt(3)];
    long epoch = random.nextLong(Epochs.MAX - 100_000) >> random.nextInt(42);
    long through = end == Batch.End.MORE || random.nextBoolean() ? 0 : random.nextInt(100_001);
    int offset = random.nextInt(1 << 30) >> random.nextInt(32);
    return new Batch(
        epoch, offset, events, end, epoch + through, random.nextBoolean(), random.nextBoolean());
  }

  static Event event(Random random) {
    return switch (random.nextInt(3)) {
      case 0 ->
          new Event(
              0,
              new long[] {
                word(random), word(random), word(random), random.nextInt(3), random.nextInt(2)
              },
              new String[] {text(random)});
      case 1 -> new Event(1, new long[0], Event.NO_TEXTS);
      default -> new Event(2, new long[0], new String[] {text(random)});
    };
  }

  static List<Given> verdicts(Random random) {
    List<Given> all = new ArrayList<>();
    int node = 0;
    long epoch = 0;
    int index = 0;
    for (int left = random.nextInt(60); left > 0; left--) {
      if (random.nextInt(8) == 0) {
        node = random.nextInt(4) - 1;
        epoch = random.nextLong(Epochs.MAX) >> random.nextInt(42);
      }
      index = random.nextInt(6) == 0 ? random.nextInt(1 << 30) : index + random.nextInt(2);
      Verdict verdict = random.nextBoolean() ? Verdict.MET : Verdict.values()[random.nextInt(3)];
      Evidence evidence =
          random.nextInt(4) > 0
              ? null
              : new Evidence(random.nextBoolean() ? event(random) : null, text(random));
      int at = node == VerdictSink.NONE ? VerdictSink.NONE : index;
      all.add(
          new Given(
              random.nextInt(60_000) >> random.nextInt(16), node, epoch, at, verdict, evidence));
    }
    return all;
  }

  private static long word(Random random) {
    return random.nextInt(10) == 0 ? Long.MIN_VALUE : random.nextLong() >> random.nextInt(64);
  }

  private static String text(Random random) {
    String units = "aZ \"\\\n\0\u007f\u0080\u00e9\u20ac\ud83d\ude00\uffff";
    StringBuilder text = new StringBuilder();
    for (int left = random.nextInt(4); left > 0; left--) {
      text.append(units.charAt(random.nextInt(units.length())));
    }
    return text.toString();
  }
}
