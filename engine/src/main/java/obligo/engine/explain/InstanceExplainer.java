package obligo.engine.explain;

import static obligo.model.Epochs.FOREVER;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.IntFunction;
import java.util.function.Predicate;
import obligo.engine.explain.JournalAnswer.Rest;
import obligo.engine.explain.JournalAnswer.Span;
import obligo.model.Epochs;
import obligo.model.Verdict;
import org.jspecify.annotations.Nullable;

/**
 * Works out one instance's story. Most are over long before their deadline, so it first asks about
 * the epochs near the instance's own, and about more only while the answer is in doubt.
 */
public final class InstanceExplainer {
  /** Holds a {@link JournalQuery} at each of some nodes. Those that do not answer are left out. */
  @FunctionalInterface
  public interface Nodes {
    Map<Integer, JournalAnswer> ask(
        List<Integer> nodes, IntFunction<List<Lookup>> lookups, Span epochs);
  }

  private static final int NAMES_SHOWN = 5;
  private static final int WIDENING = 16;

  private final ExplainedInstance subject;
  private final Proof proof;
  private final Nodes nodes;
  private final Set<Integer> silent = new TreeSet<>();
  private final long lastChance;
  private Map<Integer, JournalAnswer> answers = new HashMap<>();
  private long from;

  /**
   * {@code changedAt} is the epoch from which its rule is changed or removed, or {@code FOREVER}.
   */
  public InstanceExplainer(ExplainedInstance subject, Nodes nodes, long changedAt) {
    this.subject = subject;
    this.proof = subject.rule().proofOf(subject);
    this.nodes = nodes;
    boolean hasDeadline = subject.last() < FOREVER && subject.rule().rule().formula().hasDeadline();
    this.lastChance = hasDeadline ? FOREVER : Epochs.plus(changedAt, -1);
  }

  /** Asks first about so many epochs on either side of the instance's. */
  public InstanceHistory tell(long nearEpochs) {

    @Nullable InstanceHistory narrower = null;
    for (long width = nearEpochs; ; width = Math.min(width, FOREVER / WIDENING) * WIDENING) {
      from = Math.max(subject.first(), subject.epoch() - width);
      long to = Math.min(Math.min(subject.last(), lastChance), subject.epoch() + width);
      Replay replay = new Replay(subject, proof, gather(new Span(from, to)), lastChance);
      if (narrower != null && !isProven(replay)) {
        return narrower;
      }
      if (answers.isEmpty() || !isWorthWidening(replay, to)) {
        return conclude(replay);
      }
      narrower = isProven(replay) ? conclude(replay) : null;
    }
  }

  /** The nodes that the story has asked so far, or else would ask first. */
  public List<Integer> nodes() {
    return proof.questions().stream()
        .flatMap(each -> each.nodes().stream())
        .distinct()
        .sorted()
        .toList();
  }

  /** What it asks of one node. */
  public List<Lookup> lookupsAt(int node) {
    return proof.questions().stream()
        .filter(each -> each.nodes().contains(node))
        .map(Question::lookup)
        .toList();
  }

  /** Asks again for as long as the events that come back raise further questions. */
  private List<List<RecordedAnswer>> gather(Span epochs) {
    List<List<RecordedAnswer>> recorded;
    do {
      List<Integer> asked = nodes().stream().filter(node -> !silent.contains(node)).toList();
      answers = nodes.ask(asked, this::lookupsAt, epochs);
      asked.stream().filter(node -> !answers.containsKey(node)).forEach(silent::add);
      recorded = proof.questions().stream().map(this::answersTo).toList();
    } while (proof.follow(recorded));
    return recorded;
  }

  private List<RecordedAnswer> answersTo(Question question) {
    return question.nodes().stream()
        .map(node -> new RecordedAnswer(subject, question, node, from, answers.get(node)))
        .toList();
  }

  private boolean isWorthWidening(Replay replay, long to) {
    if (replay.gaveUp()
        || proof.isCutShort()
        || answers.values().stream().anyMatch(its(Rest.NOT_READ))) {
      return false;
    }
    if (from > subject.first()) {
      // The past that was not read could have decided it sooner.
      return !(isProven(replay) && replay.epoch() == subject.epoch());
    }
    return replay.verdict() == null
        && to < Math.min(subject.last(), lastChance)
        && answers.values().stream().anyMatch(its(Rest.NOT_ASKED));
  }

  private InstanceHistory conclude(Replay replay) {
    List<String> notes = whatIsMissing(replay);
    if (isProven(replay)) {
      if (!notes.isEmpty() && replay.epoch() > subject.epoch()) {
        notes.add("What could be read proves the verdict, but it may have been decided sooner.");
      }
      return replay.story(replay.verdict() == Verdict.MET ? "met" : "broken", true, notes);
    }
    if (!notes.isEmpty()) {
      return replay.story("unknown", false, notes);
    }
    if (replay.verdict() == Verdict.UNDECIDED) {
      if (proof.readsUnknownPast()) {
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

    List<Integer> purged = answering(each -> each.firstKept() > subject.first());
    List<Integer> cut =
        answering(
            its(Rest.NOT_READ).and(each -> !isProven(replay) || each.through() < replay.epoch()));
    if (!silent.isEmpty()) {
      notes.add("No answer came from " + names(List.copyOf(silent)) + ".");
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
    if (proof.isCutShort()) {
      notes.add(
          "Its events raise more than "
              + JournalQuery.MOST_LOOKUPS
              + " questions, and the rest were not asked.");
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
    return replay.verdict() == Verdict.MET || replay.verdict() == Verdict.BROKEN;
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
