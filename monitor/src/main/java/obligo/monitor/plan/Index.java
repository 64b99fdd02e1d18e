package obligo.monitor.plan;

import static java.util.Objects.requireNonNull;

import java.util.List;
import obligo.language.State;
import obligo.model.EventType;
import obligo.model.Field;
import org.jspecify.annotations.Nullable;

/**
 * The events of one type, or the values of one state, as found by a key. Versions of the rules that
 * need the same index share one object, so indexes are compared by identity.
 */
public final class Index {
  /**
   * What an index holds.
   *
   * @param state null for an index of events
   * @param values the fields besides the key that some rule tests
   * @param lookBack how many epochs before its own an obligation can ask about
   */
  record Definition(
      EventType type, @Nullable State state, List<Field> key, List<Field> values, long lookBack) {}

  private final int id;
  private final Definition definition;
  private final boolean ofState;
  private final int signature;
  private final int keyWidth;
  private final int rowWidth;
  private final int[] offsets;

  Index(int id, Definition definition) {
    this.id = id;
    this.definition = definition;
    ofState = definition.state != null;
    signature = toString().hashCode() + (ofState() ? 1 : 0);
    keyWidth = Digests.width(definition.key);
    rowWidth = Digests.width(definition.values);
    offsets = new int[definition.values.size() + 1];
    for (int i = 0; i < definition.values.size(); i++) {
      offsets[i + 1] = offsets[i] + Digests.width(definition.values.get(i));
    }
  }

  /** A small number that means something only in this process. Messages use the plan's. */
  public int id() {
    return id;
  }

  /** A hash of its name and key, which is the same in every process and version of the rules. */
  public int signature() {
    return signature;
  }

  public EventType type() {
    return definition.type;
  }

  /** The event's or the state's. */
  public String name() {
    return ofState() ? state().name() : type().name();
  }

  public boolean ofState() {
    return ofState;
  }

  public State state() {
    return requireNonNull(definition.state);
  }

  public List<Field> key() {
    return definition.key;
  }

  public int keyWidth() {
    return keyWidth;
  }

  /** The tested fields. An event's <b>row</b> is their words, one after another. */
  public List<Field> values() {
    return definition.values;
  }

  public int rowWidth() {
    return rowWidth;
  }

  /** Where the value at this position of {@link #values} begins in a row. */
  public int offset(int position) {
    return offsets[position];
  }

  /** The bit that stands for a value in a set of them. All beyond the 63rd share the last. */
  public static long bit(int position) {
    return 1L << Math.min(position, Long.SIZE - 1);
  }

  public long lookBack() {
    return definition.lookBack;
  }

  @Override
  public String toString() {
    return name() + key().stream().map(Field::name).toList();
  }
}
