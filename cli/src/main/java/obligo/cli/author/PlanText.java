package obligo.cli.author;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.joining;
import static java.util.stream.Collectors.toList;
import static obligo.cli.Words.counted;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.function.ToLongFunction;
import obligo.cli.plan.RuleOutline;
import obligo.cli.plan.RuleOutline.Warning;
import obligo.model.Epochs;

/** What {@code check --plan} prints. Rules that are monitored alike are described once. */
final class PlanText {
  private static final int NAMES_SHOWN = 3;

  private record Kind(String judged, List<String> asks, List<String> disk, List<Warning> warnings) {
    static Kind of(RuleOutline rule) {
      List<String> asks = rule.asks().stream().map(ask -> ask.what() + ask.travels()).toList();
      return new Kind(rule.judged(), asks, rule.disk(), rule.warnings());
    }
  }

  private final StringBuilder out = new StringBuilder();

  private PlanText() {}

  /** The costly kinds come last, where a terminal leaves them in sight. */
  static String of(List<RuleOutline> rules) {
    List<List<RuleOutline>> kinds =
        new ArrayList<>(
            rules.stream().collect(groupingBy(Kind::of, LinkedHashMap::new, toList())).values());
    kinds.sort(Comparator.comparing(kind -> isCostly(kind.getFirst())));
    PlanText text = new PlanText();
    kinds.forEach(text::describe);
    long costly = rules.stream().filter(PlanText::isCostly).count();
    return text.out
        + "%s of %s; %s stay cheap\n"
            .formatted(
                counted(rules.size(), "rule"),
                counted(kinds.size(), "kind"),
                costly == 0 ? "all can" : costly + " cannot");
  }

  private static boolean isCostly(RuleOutline rule) {
    return rule.warnings().stream().anyMatch(Warning::costly);
  }

  private void describe(List<RuleOutline> kind) {
    RuleOutline first = kind.getFirst();
    out.append(kind.stream().limit(NAMES_SHOWN).map(each -> each.name()).collect(joining(", ")))
        .append(kind.size() > NAMES_SHOWN ? " and " + (kind.size() - NAMES_SHOWN) + " more" : "")
        .append('\n');
    line(kind.size() == 1 ? "rule" : "such as", first.text().get());
    line("judged", first.judged());
    line("reads", reads(kind));
    for (int i = 0; i < first.asks().size(); i++) {
      int ask = i;
      String sharers = range(kind, each -> each.asks().get(ask).sharers());
      line(
          "asks",
          first.asks().get(i).what()
              + (sharers.equals("1") ? "" : ", in an obligation that " + sharers + " rules share"));
      line("travels", first.asks().get(i).travels());
    }

    first.disk().forEach(need -> line("disk", need));
    for (Warning warning : first.warnings()) {
      line(warning.costly() ? "COSTLY" : "note", warning.reason());
      line("to mend", warning.remedy());
    }
    out.append('\n');
  }

  private static String reads(List<RuleOutline> kind) {
    String back = range(kind, each -> Math.max(0, -each.reach().from()));
    String ahead = range(kind, each -> Math.max(0, each.reach().to()));
    if (back.equals("0")) {
      return ahead.equals("0") ? "its own epoch" : ahead + " epochs ahead";
    }
    return back + " epochs back" + (ahead.equals("0") ? "" : ", and " + ahead + " ahead");
  }

  private static String range(List<RuleOutline> kind, ToLongFunction<RuleOutline> number) {
    var all = kind.stream().mapToLong(number).summaryStatistics();
    String most = all.getMax() >= Epochs.FOREVER ? "all" : String.valueOf(all.getMax());
    return all.getMin() == all.getMax() ? most : all.getMin() + " to " + most;
  }

  private void line(String label, String text) {
    out.append("  %-8s %s\n".formatted(label, text));
  }
}
