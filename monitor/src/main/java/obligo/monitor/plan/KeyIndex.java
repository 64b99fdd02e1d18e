package obligo.monitor.plan;

import java.util.List;
import obligo.model.Field;

/**
 * A way in which a settler finds events: those of one type, by the values of some fields.
 *
 * @param id small, and the same in all versions of one monitor; it never travels
 */
public record KeyIndex(int id, int eventType, List<Field> fields) {
  /** Stands for it in a small set, which may so seem to hold others too. */
  public int bit() {
    return bit(id);
  }

  public static int bit(int id) {
    return 1 << id;
  }
}
