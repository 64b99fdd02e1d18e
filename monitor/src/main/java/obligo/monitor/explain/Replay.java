package obligo.monitor.explain;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import obligo.monitor.logic.Progression;
import obligo.monitor.logic.Term;

/**
 * Progresses one instance through its testimonies, as if each epoch had been heard of the moment it
 * ended. It leaps over the epochs in which progression says that nothing can be decided.
 */
final class Replay {
  private static final int STEPS_AT_EACH_END = 100;
  private static final int NEWS_A_STEP = 20;

  /** Progressions, times the accounts that each of them reads. */
  private static final long MOST_WORK = 500_000;

  private record Step(long from, long epoch, List<String> news, Term residual) {}

  private final Inquest subject;
  private final Recollection[][] byProbe;
  private final List<Recollection> accounts;
  private final Progression progression = new Progression();
  private final List<Step> steps = new ArrayList<>();
  private long stepsLeftOut;
  private Term residual;
  private long now;
  private boolean gaveUp;

  /**
   * The testimonies are by node, and begin at {@code from}. It goes no further than {@code last}.
   */
  Replay(Inquest subject, Map<Integer, Testimony> testimonies, long from, long last) {
    this.subject = subject;
    byProbe =
        subject.rule().probes().stream()
            .map(
                probe ->
                    subject.nodesOf(probe).stream()
                        .map(
                            node ->
                                new Recollection(subject, probe, node, from, testimonies.get(node)))
                        .toArray(Recollection[]::new))
            .toArray(Recollection[][]::new);
    accounts = Arrays.stream(byProbe).flatMap(Arrays::stream).toList();
    residual = subject.rule().compiled.term();
    now = subject.epoch() - 1;
    run(Math.min(last, accounts.stream().mapToLong(Recollection::end).max().orElse(-1)));
  }

  Term residual() {
    return residual;
  }

  /** The epoch of the last step. */
  long epoch() {
    return now;
  }

  /** Whether it stopped before the testimonies did, because they are too long. */
  boolean gaveUp() {
    return gaveUp;
  }

  Story story(String outcome, boolean decided, List<String> notes) {
    Wording wording = subject.rule().wording;
    return new Story(
        outcome,
        decided ? subject.shown(now) : null,
        accounts.stream().map(Recollection::obligation).toList(),
        steps.stream()
            .map(
                step ->
                    new Story.Step(
                        subject.shown(step.from),
                        subject.shown(step.epoch),
                        step.news,
                        wording.of(step.residual)))
            .toList(),
        stepsLeftOut,
        notes);
  }

  private void run(long last) {
    TreeSet<Long> turns = new TreeSet<>();
    accounts.forEach(account -> account.turns().forEach(turns::add));
    advanceTo(subject.epoch());
    for (long work = 0; !(residual instanceof Term.Truth) && now < last; work += accounts.size()) {
      if (work > MOST_WORK) {
        gaveUp = true;
        return;
      }
      long next = Math.min(last, Objects.requireNonNullElse(turns.higher(now), last));
      for (int i = 0; i < progression.awaited(); i++) {
        next = Math.min(next, progression.awaitedEpoch(i));
      }
      // A stop just before shows what the quiet epochs have done by themselves.
      advanceTo(Math.max(now + 1, next - 1));
    }
  }

  private void advanceTo(long epoch) {
    Set<String> heard = new LinkedHashSet<>();
    accounts.forEach(account -> account.reveal(epoch, heard::add));
    progression.begin(probe -> byProbe[probe], subject.epoch());
    residual = progression.progress(residual);
    List<String> news = new ArrayList<>(heard.stream().limit(NEWS_A_STEP).toList());
    if (heard.size() > NEWS_A_STEP) {
      news.add("and " + (heard.size() - NEWS_A_STEP) + " more");
    }
    boolean stillQuiet =
        news.isEmpty()
            && steps.size() > 1
            && steps.getLast().news.isEmpty()
            && !(residual instanceof Term.Truth);
    steps.add(new Step(stillQuiet ? steps.removeLast().from : now + 1, epoch, news, residual));
    if (steps.size() > 2 * STEPS_AT_EACH_END) {
      steps.remove(STEPS_AT_EACH_END);
      stepsLeftOut++;
    }
    now = epoch;
  }
}
