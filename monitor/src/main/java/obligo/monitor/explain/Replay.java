package obligo.monitor.explain;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import obligo.monitor.logic.CoreFormula;
import obligo.monitor.logic.Progression;

/**
 * Progresses one instance through its answers, as if each epoch had been heard of the moment it
 * ended. It leaps over the epochs in which progression says that nothing can be decided.
 */
final class Replay {
  private static final int STEPS_AT_EACH_END = 100;
  private static final int NEWS_A_STEP = 20;

  /** Progressions, times the answers that each of them reads. */
  private static final long MOST_WORK = 500_000;

  private record Step(long from, long epoch, List<String> news, CoreFormula residual) {}

  private final ExplainedInstance subject;
  private final RecordedAnswer[][] byQuery;
  private final List<RecordedAnswer> recorded;
  private final Progression progression = new Progression();
  private final List<Step> steps = new ArrayList<>();
  private long stepsLeftOut;
  private CoreFormula residual;
  private long now;
  private boolean gaveUp;

  /** The answers are by node, and begin at {@code from}. It goes no further than {@code last}. */
  Replay(ExplainedInstance subject, Map<Integer, JournalAnswer> answers, long from, long last) {
    this.subject = subject;
    byQuery =
        subject.rule().queries().stream()
            .map(
                query ->
                    subject.nodesOf(query).stream()
                        .map(
                            node ->
                                new RecordedAnswer(subject, query, node, from, answers.get(node)))
                        .toArray(RecordedAnswer[]::new))
            .toArray(RecordedAnswer[][]::new);
    recorded = Arrays.stream(byQuery).flatMap(Arrays::stream).toList();
    residual = subject.rule().compiled.formula();
    now = subject.epoch() - 1;
    run(Math.min(last, recorded.stream().mapToLong(RecordedAnswer::end).max().orElse(-1)));
  }

  CoreFormula residual() {
    return residual;
  }

  /** The epoch of the last step. */
  long epoch() {
    return now;
  }

  /** Whether it stopped before the answers did, because they are too long. */
  boolean gaveUp() {
    return gaveUp;
  }

  InstanceHistory story(String outcome, boolean decided, List<String> notes) {
    FormulaPrinter printer = subject.rule().printer;
    return new InstanceHistory(
        outcome,
        decided ? subject.shown(now) : null,
        recorded.stream().map(RecordedAnswer::obligation).toList(),
        steps.stream()
            .map(
                step ->
                    new InstanceHistory.Step(
                        subject.shown(step.from),
                        subject.shown(step.epoch),
                        step.news,
                        printer.of(step.residual)))
            .toList(),
        stepsLeftOut,
        notes);
  }

  private void run(long last) {
    TreeSet<Long> changes = new TreeSet<>();
    recorded.forEach(each -> each.changes().forEach(changes::add));
    advanceTo(subject.epoch());
    for (long work = 0;
        !(residual instanceof CoreFormula.Truth) && now < last;
        work += recorded.size()) {
      if (work > MOST_WORK) {
        gaveUp = true;
        return;
      }
      long next = Math.min(last, Objects.requireNonNullElse(changes.higher(now), last));
      for (int i = 0; i < progression.awaited().size(); i++) {
        next = Math.min(next, progression.awaited().epoch(i));
      }
      // A stop just before shows what the quiet epochs have done by themselves.
      advanceTo(Math.max(now + 1, next - 1));
    }
  }

  private void advanceTo(long epoch) {
    Set<String> heard = new LinkedHashSet<>();
    recorded.forEach(each -> each.reveal(epoch, heard::add));
    progression.begin(query -> byQuery[query], subject.epoch());
    residual = progression.progress(residual, subject.past());
    List<String> news = new ArrayList<>(heard.stream().limit(NEWS_A_STEP).toList());
    if (heard.size() > NEWS_A_STEP) {
      news.add("and " + (heard.size() - NEWS_A_STEP) + " more");
    }
    boolean stillQuiet =
        news.isEmpty()
            && steps.size() > 1
            && steps.getLast().news.isEmpty()
            && !(residual instanceof CoreFormula.Truth);
    steps.add(new Step(stillQuiet ? steps.removeLast().from : now + 1, epoch, news, residual));
    if (steps.size() > 2 * STEPS_AT_EACH_END) {
      steps.remove(STEPS_AT_EACH_END);
      stepsLeftOut++;
    }
    now = epoch;
  }
}
