package obligo.verdicts.pending;

import java.util.Comparator;
import obligo.model.Evidence;
import obligo.model.Verdict;
import org.jspecify.annotations.Nullable;

/**
 * The verdict of a late event under a rule that it triggered when it happened, but does not where
 * it is saved. Such an instance is never open. It is logged once, by the report that declares its
 * event.
 *
 * @param rule a number among the {@link obligo.language.Rulebook.Version#ruleNames} of its epoch
 * @param evidence null if it is met, unless its owner {@linkplain PendingInstances#logMetTriggers
 *     logs that too}
 */
public record FormerRuleVerdict(
    long epoch, int index, int rule, Verdict verdict, @Nullable Evidence evidence) {
  static final Comparator<FormerRuleVerdict> ORDER =
      Comparator.comparingLong(FormerRuleVerdict::epoch)
          .thenComparingInt(FormerRuleVerdict::index)
          .thenComparingInt(FormerRuleVerdict::rule);

  /** Whether its event is declared at this {@link PendingInstances#next} and rest. */
  boolean isDeclaredBy(long next, int restFrom) {
    return epoch < next - 1 || (epoch == next - 1 && (restFrom == 0 || index < restFrom));
  }
}
