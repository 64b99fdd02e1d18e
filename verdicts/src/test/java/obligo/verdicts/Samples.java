package obligo.verdicts;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import obligo.language.Amendment;
import obligo.language.RuleSet;
import obligo.language.Rulebook;
import obligo.language.Rules;
import obligo.model.Event;
import obligo.model.Evidence;
import obligo.model.Layout;
import obligo.model.Topology;
import org.jspecify.annotations.Nullable;

/** Random rules and events over three nodes and one hub. */
final class Samples {
  static final Layout LAYOUT = new Layout(List.of(0, 0, 0), 1);
  static final int HUB = LAYOUT.hub(0);

  private static final Topology TOPOLOGY =
      new Topology(List.of("a", "b", "c"), Map.of("ends", List.of("a", "c")));
  private static final String EVENTS =
      """
      event hold(id: uuid, amount: int, shop: int, urgent: bool, settle: node, currency: text)
      event ping()
      """;
  private static final List<String> FORMULAS =
      List.of(
          "eventually[0,%d] ping at b",
          "always[0,%d] not ping at all",
          "once[0,%d] ping at a",
          "count[0,%d](ping at c) <= 1",
          "(ping at a until[0,%d] ping at b) or always ping at c");

  private Samples() {}

  static RuleSet compile(String rules) {
    return Rules.compile(EVENTS + rules, TOPOLOGY);
  }

  static RuleSet rules(Random random, int count) {
    return compile(rulesText(random, count));
  }

  static String rulesText(Random random, int count) {
    var text = new StringBuilder();
    for (int rule = 0; rule < count; rule++) {
      String formula = pick(random, FORMULAS).formatted(random.nextInt(12));
      text.append("rule r%d on %s expect %s\n".formatted(rule, trigger(random), formula));
    }
    return text.toString();
  }

  static byte[] change(Rulebook book, RuleSet next) {
    return Amendment.of(book.versions().getLast().ruleSet(), next.sources(), TOPOLOGY).bytes();
  }

  static List<Event> events(Random random, int count) {
    List<Event> events = new ArrayList<>();
    for (int i = 0; i < count; i++) {
      events.add(
          switch (random.nextInt(8)) {
            case 0 -> Event.UNDECLARED;
            case 1 -> new Event(1, new long[0], Event.NO_TEXTS);
            default -> hold(random);
          });
    }
    return events;
  }

  static Event hold(Random random) {
    long[] words = {
      0, random.nextInt(4), number(random), number(random), random.nextInt(2), random.nextInt(3)
    };
    return new Event(0, words, new String[] {"é" + random.nextInt(6)});
  }

  static @Nullable Evidence evidence(Random random) {
    List<String> reasons =
        List.of(
            "", "007", "no ping at r%03d by epoch %d", "\ud800 %d%d", "-99999999999999999999%d");
    String reason = pick(random, reasons).formatted(random.nextInt(200), random.nextInt(50));
    return switch (random.nextInt(4)) {
      case 0 -> null;
      case 1 -> new Evidence(null, reason);
      default -> new Evidence(hold(random), reason);
    };
  }

  private static String trigger(Random random) {
    String place = pick(random, List.of("all", "all", "ends", "b"));
    return switch (random.nextInt(20)) {
      case 0 -> "start";
      case 1 -> "epoch";
      case 2 -> "p: ping at " + place;
      default ->
          IntStream.range(0, random.nextInt(5))
              .mapToObj(_ -> test(random))
              .collect(Collectors.joining(", ", "h: hold(", ") at " + place));
    };
  }

  private static String test(Random random) {
    String field = pick(random, List.of("id", "amount", "shop", "urgent", "settle", "currency"));
    List<String> comparisons =
        field.equals("amount") || field.equals("shop")
            ? List.of("in", "==", "!=", "<", "<=", ">", ">=")
            : List.of("in", "==", "!=");
    String comparison = pick(random, comparisons);
    if (!comparison.equals("in")) {
      return field + " " + comparison + " " + literal(random, field);
    }
    return IntStream.rangeClosed(0, random.nextInt(30))
        .mapToObj(_ -> literal(random, field))
        .collect(Collectors.joining(", ", field + " in [", "]"));
  }

  private static String literal(Random random, String field) {
    return switch (field) {
      case "id" -> "\"00000000-0000-0000-0000-00000000000" + random.nextInt(3) + "\"";
      case "urgent" -> String.valueOf(random.nextBoolean());
      case "settle" -> "\"" + pick(random, TOPOLOGY.nodes()) + "\"";
      case "currency" -> "\"é" + random.nextInt(5) + "\"";
      default -> String.valueOf(number(random));
    };
  }

  private static long number(Random random) {
    return switch (random.nextInt(30)) {
      case 0 -> Long.MIN_VALUE;
      case 1 -> Long.MAX_VALUE;
      default -> random.nextInt(80) - 10;
    };
  }

  private static <T> T pick(Random random, List<T> choices) {
    return choices.get(random.nextInt(choices.size()));
  }
}
