package obligo.monitor.owner;

import static java.util.stream.Collectors.joining;
import static obligo.model.Epochs.plus;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import obligo.language.Abandonments;
import obligo.model.Verdict;
import obligo.monitor.logic.CoreFormula;
import obligo.monitor.logic.EpochSet;
import obligo.monitor.logic.MatchSeries;
import obligo.monitor.logic.NodeAnswer;
import obligo.monitor.obligation.Status;
import obligo.monitor.plan.AtomQuery;
import obligo.monitor.plan.Plan;
import obligo.monitor.plan.RulePlan;
import obligo.monitor.plan.Subformula;

/**
 * Says in a line what was seen for an instance, such as "no capture; release at +4". Epochs count
 * from the instance's own, so that lines repeat and cost the log little.
 */
final class Reasons {
  static final String RETIRED = "the rule was changed or removed";
  static final String ABANDONED = Abandonments.REASON;
  static final String SLICED = "the matches of its window were too many to keep as evidence";
  static final String LOST = "the triggering event was lost with a disk";
  static final String PAST_LOST =
      "its progress was lost with a journal, and the epochs that it reads are no longer kept";

  private static final int MOST_ITEMS = 4;

  private Reasons() {}

  static Verdict verdictOf(CoreFormula.Truth truth) {
    return switch (truth) {
      case TRUE -> Verdict.MET;
      case FALSE -> Verdict.BROKEN;
      case UNKNOWN -> Verdict.UNDECIDED;
    };
  }

  static String of(
      Plan plan, RulePlan rule, Answers answers, long anchor, boolean undecided, boolean hasPast) {
    long first = anchor + rule.reach().first();
    long last = plus(anchor, rule.reach().last());
    List<String> nodes = plan.version().ruleSet().topology().nodes();
    Set<String> parts = new LinkedHashSet<>();
    if (undecided && hasPast && first < 0) {
      parts.add("the time before the first epoch is unknown");
    }
    for (int i = 0; i < rule.queries().length; i++) {
      int id = rule.queries()[i];
      if (!(plan.query(id) instanceof AtomQuery query)) {
        Subformula part = (Subformula) plan.query(id);
        describe(plan, part, answers.statusOf(part)).ifPresent(parts::add);
        continue;
      }
      NodeAnswer[] nodeAnswers = answers.nodeAnswers(id);
      RulePlan.Window window = rule.windows()[i];
      List<String> found = new ArrayList<>();
      List<String> unknown = new ArrayList<>();
      boolean mayBeUnread = false;
      for (NodeAnswer nodeAnswer : nodeAnswers) {
        int node = ((Answers.AnswerView) nodeAnswer).node;
        String name = node == Answers.AnswerView.SEVERAL ? "a member" : nodes.get(node);
        long readable = answers.firstReadable(node);
        if (undecided
            && parts.size() <= MOST_ITEMS
            && nodeAnswer.gaps().meets(Math.max(0, first), last)) {
          boolean isGap = nodeAnswer.gaps().meets(Math.max(readable, first), last);
          parts.add(name + (isGap ? " has a gap or is closed" : " has trimmed the first epochs"));
        }
        String where = nodeAnswers.length > 1 ? name + " " : "";
        list(epochs(nodeAnswer, query, MatchSeries.ON, first, last), where, anchor, found);
        if (query.index().ofState()) {
          // Outside its own window a key's value is not told, and so looks unknown after a gap.
          long from = Math.max(anchor + window.first(), readable > 0 ? readable : Long.MIN_VALUE);
          mayBeUnread |= undecided && from > anchor + window.first();
          long to = plus(anchor, window.last());
          list(epochs(nodeAnswer, query, MatchSeries.UNKNOWN, from, to), where, anchor, unknown);
        }
      }
      if (!found.isEmpty()) {
        parts.add(query.name() + " at " + listed(found, ", "));
      } else if (unknown.isEmpty() && !mayBeUnread) {
        absence(query, window, answers, anchor, hasPast).ifPresent(parts::add);
      }
      if (!unknown.isEmpty() && (undecided || found.isEmpty())) {
        parts.add(query.name() + " unknown at " + listed(unknown, ", "));
      }
    }
    return listed(new ArrayList<>(parts), "; ");
  }

  private static void list(List<Long> epochs, String where, long anchor, List<String> items) {
    for (int i = 0; i < epochs.size() && items.size() <= MOST_ITEMS; i++) {
      items.add(where + offset(epochs.get(i), anchor));
    }
  }

  /** Says that an atom was absent, but only of the epochs in its window that were answered for. */
  private static Optional<String> absence(
      AtomQuery query, RulePlan.Window read, Answers answers, long anchor, boolean hasPast) {
    boolean readsThePast = hasPast && anchor + read.first() < 0;
    EpochSet window =
        EpochSet.of(Math.max(0, anchor + read.first()), plus(plus(anchor, read.last()), 1));
    EpochSet answered = window.intersection(answers.answeredEpochs(query));
    if (answered.isEmpty() && (readsThePast || !window.isEmpty())) {
      return Optional.empty();
    }
    String text = "no " + query.name();
    if (!window.isEmpty() && (readsThePast || answered.start(0) > window.start(0))) {
      text += " from " + offset(answered.start(0), anchor);
    }
    if (!window.isEmpty() && answered.end(0) < window.end(0)) {
      text += " up to " + offset(answered.end(0) - 1, anchor);
    }
    return Optional.of(text);
  }

  private static Optional<String> describe(Plan plan, Subformula part, Status status) {
    if (!status.isTruth()) {
      return Optional.empty();
    }
    String names =
        Arrays.stream(part.body().queries())
            .mapToObj(id -> ((AtomQuery) plan.query(id)).name())
            .distinct()
            .collect(joining(", "));
    String outcome =
        switch (status) {
          case TRUE -> "is true";
          case FALSE -> "is false";
          case ABANDONED -> "was not judged, since " + ABANDONED;
          default -> "is unknown, for a gap or a close";
        };
    return Optional.of("the part about " + names + " " + outcome);
  }

  private static String offset(long epoch, long anchor) {
    return (epoch < anchor ? "" : "+") + (epoch - anchor);
  }

  /** The first few epochs of the query's events, or those from which its state had a value. */
  private static List<Long> epochs(
      NodeAnswer answer, AtomQuery query, int value, long first, long last) {
    MatchSeries series = answer.series();
    List<Long> epochs = new ArrayList<>();
    for (int i = 0; i < series.size() && epochs.size() <= MOST_ITEMS; i++) {
      long epoch = series.epoch(i);
      if (query.index().ofState()) {
        // The last value is known only as far as its node has answered.
        long end =
            i + 1 < series.size()
                ? series.epoch(i + 1)
                : plus(Math.max(epoch, answer.through()), 1);
        // After a gap a key looks unknown until its node has answered for the epoch.
        boolean isTold = value != MatchSeries.UNKNOWN || Math.max(epoch, first) <= answer.through();
        if (series.amount(i) == value && isTold && end > first && epoch <= last) {
          epochs.add(Math.max(epoch, first));
        }
      } else if (epoch >= first && epoch <= last) {
        for (int times = Math.min(series.amount(i), MOST_ITEMS + 1); times > 0; times--) {
          epochs.add(epoch);
        }
      }
    }
    epochs.sort(null);
    return epochs;
  }

  private static String listed(List<String> items, String separator) {
    String shown = String.join(separator, items.subList(0, Math.min(items.size(), MOST_ITEMS)));
    return items.size() > MOST_ITEMS ? shown + separator + "..." : shown;
  }
}
