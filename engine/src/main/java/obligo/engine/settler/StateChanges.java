package obligo.engine.settler;

import java.util.ArrayList;
import java.util.List;
import obligo.protocol.Feed;

/** What the durable path reads of one state's history at this node. */
public final class StateChanges {
  /** Takes a key's value from an epoch on. It may be the value that the key had before. */
  public interface Values {
    void accept(long epoch, int value);
  }

  /** Takes the digest of a key. */
  public interface Keys {
    void accept(long high, int low);
  }

  private final StateHistory history;

  StateChanges(StateHistory history) {
    this.history = history;
  }

  /** The first epoch that may not be asked about yet. */
  public long next() {
    return history.next();
  }

  /** Gives the keys that change in these epochs, or none and false if all of them may. */
  public boolean keysSetIn(long from, long to, Keys keys) {
    List<StateHistory.Change> changes = new ArrayList<>();
    for (long start = from; start <= to; start = history.endOfPart(start)) {
      long last = Math.min(to, history.endOfPart(start) - 1);
      changes.addAll(Differences.in(history, start, last, _ -> true));
    }
    if (changes.stream().anyMatch(change -> change.value() >= Feed.RESET)) {
      return false;
    }
    changes.stream()
        .map(change -> new StateKey(change.keyHigh(), change.keyLow()))
        .distinct()
        .forEach(key -> keys.accept(key.high(), key.low()));
    return true;
  }

  /** Gives a key's value in the epoch {@code from}, and wherever it is set through {@code to}. */
  public void read(long keyHigh, int keyLow, long from, long to, Values values) {
    for (long start = from; start <= to; start = history.endOfPart(start)) {
      long last = Math.min(to, history.endOfPart(start) - 1);
      history.partWith(start).read(keyHigh, keyLow, start, last, values::accept);
    }
  }
}
