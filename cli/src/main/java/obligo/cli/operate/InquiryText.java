package obligo.cli.operate;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.joining;
import static java.util.stream.Collectors.mapping;
import static java.util.stream.Collectors.toList;

import java.time.Instant;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongFunction;
import obligo.engine.explain.InstanceExplainer;
import obligo.engine.explain.InstanceHistory;
import obligo.engine.explain.JournalAnswer;
import obligo.formats.Json;
import obligo.model.EpochTimes;
import obligo.node.inquiry.Explanation;
import obligo.node.inquiry.Findings;

/** What {@code explain} and {@code find} print. */
final class InquiryText {
  private static final int MATCHES_SHOWN = 8;

  /** A question and its answers. Most nodes of a group have the same. */
  private record Exchange(String question, List<String> answers) {}

  private final StringBuilder out = new StringBuilder();
  private final LongFunction<String> names;

  private InquiryText(LongFunction<String> names) {
    this.names = names;
  }

  static String of(Explanation told) {
    InquiryText text = new InquiryText(epoch -> nameOf(epoch, told));
    text.heading(told);

    text.obligations(told.obligations());
    text.steps(told);
    return text.withNotes(told.notes());
  }

  static String of(Findings findings) {
    InquiryText text = new InquiryText(String::valueOf);
    if (findings.events().isEmpty()) {
      text.line("No event that was searched has the value %s.", Json.quote(findings.key()));
    }
    for (Findings.Event found : findings.events()) {
      text.line(
          "--node %s --epoch %d --index %d  %s%s",
          found.node(),
          found.epoch(),
          found.index(),
          event(found.event()),
          found.time() == null ? "" : "  " + found.time());
      for (Findings.Instance instance : found.instances()) {
        text.line(
            "  %-10s  %s%s",
            instance.verdict() == null ? "no verdict" : instance.verdict(),
            instance.rule(),
            instance.reason() == null ? "" : ": " + instance.reason());
      }
    }
    return text.withNotes(findings.notes());
  }

  /** Its number, or else its time of day, with the date if that is not the instance's. */
  private static String nameOf(long epoch, Explanation told) {
    String own = told.time();
    Long epochMs = told.epochMs();
    if (own == null || epochMs == null) {
      return String.valueOf(epoch);
    }
    String time =
        new EpochTimes(Instant.parse(own).toEpochMilli(), epochMs).startText(epoch - told.epoch());
    return time.replace(own.substring(0, own.indexOf('T') + 1), "");
  }

  private void heading(Explanation told) {
    line(
        "%s%s, epoch %d%s: %s%s",
        told.rule(),
        told.node() == null ? "" : " at " + told.node(),
        told.epoch(),
        told.index() == null ? "" : ", index " + told.index(),
        told.outcome(),
        told.decidedAt() == null
            ? ""
            : (told.epochMs() == null ? " at epoch " : " at ") + names.apply(told.decidedAt()));
    if (!told.description().isEmpty()) {
      line("  %s", told.description());
    }
    line("  rule     on %s expect %s", told.on(), told.formula());
    if (told.time() != null) {
      line("  time     %s", told.time());
    }
    line("  judged   at %s, under version %d of the rules", told.owner(), told.version());
    if (told.trigger() != null) {
      line("  trigger  %s", event(told.trigger()));
    }

    Explanation.Logged logged = told.logged();
    if (logged != null) {
      line(
          "  logged   %s%s",
          logged.verdict(), logged.reason() == null ? "" : ": " + logged.reason());
    }
  }

  private void obligations(List<InstanceHistory.Obligation> obligations) {
    Map<Exchange, List<String>> nodes =
        obligations.stream()
            .collect(
                groupingBy(
                    this::exchange,
                    LinkedHashMap::new,
                    mapping(InstanceHistory.Obligation::node, toList())));
    out.append(nodes.isEmpty() ? "" : "\n");
    nodes.forEach(
        (exchange, asked) -> {
          line("Asked %s about %s", InstanceExplainer.listed(asked), exchange.question);
          exchange.answers.forEach(answer -> line("  %s", answer));
        });
  }

  private Exchange exchange(InstanceHistory.Obligation asked) {
    List<InstanceHistory.Match> all = asked.matches();
    List<String> answers = new ArrayList<>();
    if (all.size() > MATCHES_SHOWN) {
      answers.add("...");
    }
    all.stream()
        .skip(Math.max(0, all.size() - MATCHES_SHOWN))
        .forEach(each -> answers.add(match(each)));
    asked.gaps().forEach(gap -> answers.add(epochs(gap.from(), gap.to()) + ": a gap, or closed"));
    Long through = asked.answeredThrough();
    JournalAnswer.Span unread = asked.unread();
    long firstRead = unread == null ? asked.from() : unread.to() + 1;
    if (through == null) {
      answers.add("no answer");
    } else if (through >= firstRead) {
      answers.add(
          (answers.isEmpty() ? "no match" : "nothing else")
              + (unread == null ? "" : " from " + names.apply(firstRead))
              + " through "
              + names.apply(through));
    } else if (answers.isEmpty() && unread == null) {
      answers.add("nothing yet");
    }
    if (unread != null) {
      answers.addFirst(epochs(unread.from(), unread.to()) + ": not read");
    }
    String window =
        asked.to() == null
            ? "from " + names.apply(asked.from()) + " on"
            : "in " + epochs(asked.from(), asked.to());
    return new Exchange(asked.atom() + " " + window, answers);
  }

  private String match(InstanceHistory.Match seen) {
    if (seen.count() == null) {
      return "from " + names.apply(seen.epoch()) + ": " + seen.state();
    }
    return "%s: %s, index %d%s"
        .formatted(
            names.apply(seen.epoch()),
            seen.event() == null ? "an event" : event(seen.event()),
            seen.index(),
            seen.count() > 1 ? ", and " + (seen.count() - 1) + " more" : "");
  }

  private void steps(Explanation told) {
    if (told.steps().isEmpty()) {
      return;
    }
    line(
        "\nLeft to prove after each epoch, with windows counted from %s:",
        names.apply(told.epoch()));
    int width =
        told.steps().stream()
            .mapToInt(step -> epochs(step.from(), step.epoch()).length())
            .reduce(12, Math::max);
    String row = "  %-" + width + "s %s";
    long next = told.epoch();
    for (InstanceHistory.Step step : told.steps()) {
      if (step.from() > next) {
        line("  (%d steps left out)", told.stepsLeftOut());
      }
      String epochs = epochs(step.from(), step.epoch());
      if (!step.news().isEmpty()) {
        line(row, epochs, "[" + String.join("; ", step.news()) + "]");
      }
      line(row, step.news().isEmpty() ? epochs : "", step.residual());
      next = step.epoch() + 1;
    }
  }

  private String withNotes(List<String> notes) {
    out.append(notes.isEmpty() ? "" : "\n");
    notes.forEach(note -> line("%s", note));
    return out.toString();
  }

  private String epochs(long from, long to) {
    return names.apply(from) + (from == to ? "" : ".." + names.apply(to));
  }

  /** As a scenario writes one. */
  private static String event(Map<String, Object> members) {
    return members.entrySet().stream()
        .filter(member -> !member.getKey().equals("type"))
        .map(member -> member.getKey() + " = " + value(member.getValue()))
        .collect(joining(", ", members.get("type") + "(", ")"));
  }

  private static String value(Object value) {
    return value instanceof String text ? Json.write(json -> json.writeString(text)) : "" + value;
  }

  @SuppressWarnings("AnnotateFormatMethod")
  private void line(String format, Object... values) {
    out.append(format.formatted(values)).append('\n');
  }
}
