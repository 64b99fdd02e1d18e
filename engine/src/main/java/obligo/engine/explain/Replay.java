package obligo.engine.explain;

import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Supplier;
import obligo.model.Verdict;
import org.jspecify.annotations.Nullable;

/**
 * Progresses one instance through its answers, as if each epoch had been heard of the moment it
 * ended. It leaps over the epochs in which progression says that nothing can be decided.
 */
final class Replay {
  private static final int STEPS_AT_EACH_END = 100;
  private static final int NEWS_A_STEP = 20;

  /** Progressions, times the answers that each of them reads. */
  private static final long MOST_WORK = 500_000;

  private record Step(long from, long epoch, List<String> news, Supplier<String> residual) {}

  private final ExplainedInstance subject;

  private final List<RecordedAnswer> recorded;
  private final Proof.Progress progress;
  private final List<Step> steps = new ArrayList<>();
  private long stepsLeftOut;
  private Proof.Left left;
  private long now;
  private boolean gaveUp;

  /** The answers are by question. It goes no further than {@code last}. */
  Replay(ExplainedInstance subject, Proof proof, List<List<RecordedAnswer>> answers, long last) {
    this.subject = subject;
    recorded = answers.stream().flatMap(List::stream).toList();
    progress = proof.begin(answers);
    now = subject.epoch() - 1;
    left = advanceTo(subject.epoch());
    run(Math.min(last, recorded.stream().mapToLong(RecordedAnswer::end).max().orElse(-1)));
  }

  /** Null if the answers fix none. */
  @Nullable Verdict verdict() {
    return left.verdict();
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

    return new InstanceHistory(
        outcome,
        decided ? subject.shown(now) : null,
        recorded.stream().filter(RecordedAnswer::isAsked).map(RecordedAnswer::obligation).toList(),
        steps.stream()
            .map(
                step ->
                    new InstanceHistory.Step(
                        subject.shown(step.from),
                        subject.shown(step.epoch),
                        step.news,
                        step.residual.get()))
            .toList(),
        stepsLeftOut,
        notes);
  }

  private void run(long last) {
    TreeSet<Long> changes = new TreeSet<>();
    recorded.forEach(each -> each.changes().forEach(changes::add));
    for (long work = 0; left.verdict() == null && now < last; work += left.work()) {
      if (work > MOST_WORK) {
        gaveUp = true;
        return;
      }
      long next = Math.min(last, Objects.requireNonNullElse(changes.higher(now), last));
      // A stop just before shows what the quiet epochs have done by themselves.
      left = advanceTo(Math.max(now + 1, Math.min(next, left.due()) - 1));
    }
  }

  private Proof.Left advanceTo(long epoch) {
    Set<String> heard = new LinkedHashSet<>();
    recorded.forEach(each -> each.reveal(epoch, heard::add));
    Proof.Left rest = progress.after(epoch);
    List<String> news = new ArrayList<>(heard.stream().limit(NEWS_A_STEP).toList());
    if (heard.size() > NEWS_A_STEP) {
      news.add("and " + (heard.size() - NEWS_A_STEP) + " more");
    }
    boolean stillQuiet =
        news.isEmpty()
            && steps.size() > 1
            && steps.getLast().news.isEmpty()
            && rest.verdict() == null;
    steps.add(new Step(stillQuiet ? steps.removeLast().from : now + 1, epoch, news, rest.text()));
    if (steps.size() > 2 * STEPS_AT_EACH_END) {
      steps.remove(STEPS_AT_EACH_END);
      stepsLeftOut++;
    }
    now = epoch;
    return rest;
  }
}
