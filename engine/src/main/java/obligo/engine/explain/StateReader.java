package obligo.engine.explain;

import java.util.List;
import obligo.language.Literal;
import obligo.language.RuleSet;
import obligo.language.State;
import obligo.model.Batch;
import obligo.model.SavedEpochs;

/** Follows a few keys of a node's states from its checkpoint, in the form that its core saves. */
public interface StateReader {
  int OFF = 0;
  int ON = 1;
  int UNKNOWN = 2;

  /** A key, in the order of {@link State#fromKey}, and the first epoch that is asked about. */
  record Key(State state, List<Literal> values, long from) {}

  /** Takes a key's value from an epoch on. */
  @FunctionalInterface
  interface Changes {
    void accept(long epoch, int value);
  }

  /** Makes a reader that holds only these keys, since the past of all may exceed the heap. */
  @FunctionalInterface
  interface Opener {
    StateReader open(RuleSet declared, List<Key> keys, SavedEpochs journal, boolean hasPast);
  }

  /** The first epoch that it lacks. */
  long next();

  void follow(Batch epochs);

  /** The node has closed, so every key is unknown from this epoch on. */
  void close(long epoch);

  /** The first epoch whose values the checkpoint has not forgotten. */
  default long firstKept() {
    return 0;
  }

  /** Gives a key's first value unless that is off, and its changes through {@code to}. */
  void read(Key key, long to, Changes changes);
}
