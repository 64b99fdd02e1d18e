package obligo.engine.durable.rows;

import java.util.HashSet;
import java.util.Set;
import obligo.planner.Values;
import obligo.protocol.Matches;

/** Weighs the rows of one message, for credit. A long text counts once, as it is sent once. */
public final class Weight {
  /** To read a row costs about so many units of a step's work. */
  public static final int WORK_A_ROW = 16;

  /** To pass so many events through the filter costs about as much as to read one row. */
  public static final int EVENTS_A_UNIT = 16;

  private static final int CHARS_A_ROW = 256;

  private final Set<String> longTexts = new HashSet<>();
  private int rows;

  public static int of(Matches matches) {
    var weight = new Weight();
    for (int row = 0; row < matches.size(); row++) {
      weight.add(matches.report(row));
    }
    return weight.rows;
  }

  /** Adds a row with this report, or these arguments. */
  public void add(Values values) {
    rows++;
    for (String text : values.texts()) {
      rows += text.length() >= CHARS_A_ROW && longTexts.add(text) ? text.length() / CHARS_A_ROW : 0;
    }
  }

  /** It weighs as much as so many rows with no text. */
  public int rows() {
    return rows;
  }
}
