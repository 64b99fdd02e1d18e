package obligo.monitor.explain;

import static obligo.model.Epochs.FOREVER;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Predicate;
import obligo.model.Epochs;
import obligo.monitor.explain.JournalAnswer.Rest;
import obligo.monitor.explain.JournalAnswer.Span;
import obligo.monitor.logic.CoreFormula.Truth;
import org.jspecify.annotations.Nullable;

/**
 * Works out one instance's story. Most are over long before their deadline, so it first asks about
 * the epochs near the instance's own, and about more only while the answer is in doubt.
 */
public final class InstanceExplainer {
  /** Holds a {@link JournalQuery} at each of some nodes. Those that do not answer are left out. */
  @FunctionalInterface
  public interface Nodes {
    Map<Integer, JournalAnswer> ask(List<Integer> nodes, Span epochs);
  }

  private static final int NAMES_SHOWN = 5;
  private static final int WIDENING = 16;

  private final ExplainedInstance subject;
  private final Nodes nodes;
  private final long lastChance;
  private Map<Integer, JournalAnswer> answers = new HashMap<>();
  private long from;

  /**
   * {@code changedAt} is the epoch from which its rule is changed or removed, or {@code FOREVER}.
   */
  public InstanceExplainer(ExplainedInstance subject, Nodes nodes, long changedAt) {
    this.subject = subject;
    this.nodes = nodes;
    this.lastChance = subject.last() < FOREVER ? FOREVER : Epochs.plus(changedAt, -1);
  }

  /** Asks first about so many epochs on either side of the instance's. */
  public InstanceHistory tell(long nearEpochs) {
    List<Integer> asked = subject.nodes();
    @Nullable InstanceHistory narrower = null;
    for (long width = nearEpochs; ; width = Math.min(width, FOREVER / WIDENING) * WIDENING) {
      from = Math.max(subject.first(), subject.epoch() - width);
      long to = Math.min(Math.min(subject.last(), lastChance), subject.epoch() + width);
      answers = nodes.ask(asked, new Span(from, to));
      asked = asked.stream().filter(answers::containsKey).toList();
      Replay replay = new Replay(subject, answers, from, lastChance);
      if (narrower != null && !isProven(replay)) {
        return narrower;
      }
      if (asked.isEmpty() || !isWorthWidening(replay, to)) {
        return conclude(replay);
      }
      narrower = isProven(replay) ? conclude(replay) : null;
    }
  }

  private boolean isWorthWidening(Replay replay, long to) {
    if (replay.gaveUp() || answers.values().stream().anyMatch(its(Rest.NOT_READ))) {
      return false;
    }
    if (from > subject.first()) {
      // The past that was not read could have decided it sooner.
      return !(isProven(replay) && replay.epoch() == subject.epoch());
    }
    return !(replay.residual() instanceof Truth)
        && to < Math.min(subject.last(), lastChance)
        && answers.values().stream().anyMatch(its(Rest.NOT_ASKED));
  }

  private InstanceHistory conclude(Replay replay) {
    List<String> notes = whatIsMissing(replay);
    if (isProven(replay)) {
      if (!notes.isEmpty() && replay.epoch() > subject.epoch()) {
        notes.add("What could be read proves the verdict, but it may have been decided sooner.");
      }
      return replay.story(replay.residual() == Truth.TRUE ? "met" : "broken", true, notes);
    }
    if (!notes.isEmpty()) {
      return replay.story("unknown", false, notes);
    }
    if (replay.residual() == Truth.UNKNOWN) {
      if (!subject.past().isEmpty()) {
        notes.add(
            "It reads the time before the first epoch, "
                + subject.shown(0)
                + ", which is unknown.");
      }
      return replay.story("undecided", true, notes);
    }
    if (replay.epoch() >= lastChance
        && answering(its(Rest.NOT_SAVED).and(each -> each.through() < lastChance)).isEmpty()) {
      notes.add(
          "It has no deadline, and its rule was changed or removed after "
              + subject.shown(lastChance)
              + ".");
      return replay.story("undecided", true, notes);
    }
    return replay.story("open", false, notes);
  }

  private List<String> whatIsMissing(Replay replay) {
    List<String> notes = new ArrayList<>();
    List<Integer> silent =
        subject.nodes().stream().filter(node -> !answers.containsKey(node)).toList();
    List<Integer> purged = answering(each -> each.firstKept() > subject.first());
    List<Integer> cut =
        answering(
            its(Rest.NOT_READ).and(each -> !isProven(replay) || each.through() < replay.epoch()));
    if (!silent.isEmpty()) {
      notes.add("No answer came from " + names(silent) + ".");
    }
    if (!purged.isEmpty()) {
      notes.add(
          "The journal's retention has passed at %s: epochs from %d on are needed, and the first of these nodes keeps those from %d."
              .formatted(
                  names(purged),
                  subject.shown(subject.first()),
                  subject.shown(
                      Objects.requireNonNull(answers.get(purged.getFirst())).firstKept())));
    }
    if (!cut.isEmpty()) {
      notes.add("There is more to read than one request may at " + names(cut) + ".");
    } else if (replay.gaveUp()) {
      notes.add(
          "The story is too long to tell beyond epoch " + subject.shown(replay.epoch()) + ".");
    }
    if (from > subject.first() && !(isProven(replay) && replay.epoch() == subject.epoch())) {
      notes.add("The epochs before " + subject.shown(from) + " were not read.");
    }
    return notes;
  }

  private List<Integer> answering(Predicate<JournalAnswer> so) {
    return answers.entrySet().stream()
        .filter(entry -> so.test(entry.getValue()))
        .map(Map.Entry::getKey)
        .sorted()
        .toList();
  }

  private static boolean isProven(Replay replay) {
    return replay.residual() == Truth.TRUE || replay.residual() == Truth.FALSE;
  }

  private static Predicate<JournalAnswer> its(Rest rest) {
    return answer -> answer.rest() == rest;
  }

  private String names(List<Integer> numbers) {
    return listed(numbers.stream().map(subject::nameOf).toList());
  }

  /** A few of the names, and how many more there are. */
  public static String listed(List<String> names) {
    return String.join(", ", names.subList(0, Math.min(names.size(), NAMES_SHOWN)))
        + (names.size() > NAMES_SHOWN ? " and " + (names.size() - NAMES_SHOWN) + " more" : "");
  }
}
