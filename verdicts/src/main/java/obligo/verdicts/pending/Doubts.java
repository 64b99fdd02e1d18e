package obligo.verdicts.pending;

import java.util.Set;
import java.util.function.LongPredicate;
import obligo.language.Formula;
import obligo.model.DelayedEvent;
import obligo.model.Event;
import obligo.model.Verdict;
import org.jspecify.annotations.Nullable;

/** The instances whose verdicts might be different if late events were in their own epochs. */
public interface Doubts {
  String REASON = "an event that it reads came late, and its time may matter";

  /**
   * What an owner has judged an instance by.
   *
   * @param delay its windows count from so many epochs earlier, since its trigger came late
   * @param mayHaveMatchIn false of an epoch if it has counted no event there
   * @param mayHaveBoundIn false of an epoch if it has bound no event there
   * @param moved the late events that it has counted in their own epochs
   */
  record Basis(
      int delay, LongPredicate mayHaveMatchIn, LongPredicate mayHaveBoundIn, Set<Moved> moved) {
    public static final Basis USUAL = new Basis(0);

    public Basis(int delay) {
      this(delay, Set.of());
    }

    public Basis(int delay, Set<Moved> moved) {
      this(delay, _ -> true, _ -> true, moved);
    }

    public Basis(int delay, LongPredicate mayHaveMatchIn, LongPredicate mayHaveBoundIn) {
      this(delay, mayHaveMatchIn, mayHaveBoundIn, Set.of());
    }
  }

  /** A node's late event, as one atom of a rule reads it. */
  record Moved(Formula.EventAtom atom, int node, DelayedEvent event) {}

  Doubts NONE =
      new Doubts() {
        @Override
        public boolean hasAny() {
          return false;
        }

        @Override
        public boolean includes(
            long epoch, int rule, @Nullable Event trigger, Verdict verdict, Basis basis) {
          return false;
        }
      };

  /** False if no instance is among them, whatever its trigger. */
  boolean hasAny();

  /** A trigger that is not given may have had any fields. */
  boolean includes(long epoch, int rule, @Nullable Event trigger, Verdict verdict, Basis basis);
}
