package obligo.planner;

import obligo.language.Value.Summary;
import obligo.model.Field;
import org.jspecify.annotations.Nullable;

/**
 * What an answer gives of each match.
 *
 * @param summary set if the rule reads nothing of the matches but this summary of one field
 */
public record Report(Projection projection, @Nullable Summary summary) {
  @Nullable Values merge(Values one, Values other) {
    if (summary == null) {
      return null;
    }
    Field field = projection.packed().fields().getFirst();
    if (field.isAbsentIn(one.asEvent()) || field.isAbsentIn(other.asEvent())) {
      return field.isAbsentIn(one.asEvent()) ? other : one;
    }
    int slot = field.slot();
    return switch (summary) {
      case DISTINCT -> one.equals(other) ? one : null;
      case MIN -> one.words()[slot] <= other.words()[slot] ? one : other;
      case MAX -> one.words()[slot] >= other.words()[slot] ? one : other;
      case SUM -> {
        long[] words = one.words().clone();
        words[slot] += other.words()[slot];
        boolean overflows = (words[slot] < one.words()[slot]) != (other.words()[slot] < 0);
        yield overflows ? null : new Values(words, one.texts());
      }
    };
  }
}
