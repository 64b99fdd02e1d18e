package obligo.formats;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import obligo.model.BadInput;

/**
 * A place in the verdict log: a {@link LogPosition} for each partition. Every replica numbers a
 * partition's verdicts alike, so a cursor means the same at any process.
 *
 * <pre>
 * cursor   = "c" version "-" (position "_")+
 * position = "0" | count "." history | "x"      in base 36; "x" has not begun
 * </pre>
 */
public final class Cursor {
  static final int RADIX = 36;
  private static final String NOT_BEGUN = "x";

  /** Each position is terminated, so that a cursor cut short is not taken for an earlier one. */
  private static final Pattern TEXT =
      Pattern.compile("(?:[0x]_|[1-9a-z][0-9a-z]{0,11}+\\.[0-9a-z]{1,6}+_)++");

  private static final Pattern VERSIONED = Pattern.compile("c([0-9]{1,9})-(.*)");
  private static final Pattern VERSION_1 = Pattern.compile("c(?:[0-9a-z]{1,12}+_)++");

  private final List<LogPosition> positions;

  private Cursor(List<LogPosition> positions) {
    this.positions = List.copyOf(positions);
  }

  /** Before every verdict. */
  public static Cursor start(int partitions) {
    return new Cursor(Collections.nCopies(partitions, LogPosition.START));
  }

  /** Where a read with no cursor is, before it has reached any partition. */
  public static Cursor notBegun(int partitions) {
    return new Cursor(Collections.nCopies(partitions, LogPosition.NOT_BEGUN));
  }

  public static Cursor of(LogPosition... positions) {
    return new Cursor(List.of(positions));
  }

  /** Reads what {@link #toString} wrote. */
  public static Cursor parse(String text) {
    Matcher parts = VERSIONED.matcher(text);
    boolean versioned = parts.matches();
    if (versioned
        ? Integer.parseInt(parts.group(1)) != Format.CURSOR.version()
        : VERSION_1.matcher(text).matches()) {
      throw new CursorRefused(
          "the cursor is from a build of Obligo with another format of cursors. Read with no"
              + " cursor, and skip the instances that you already have");
    } else if (!versioned || !TEXT.matcher(parts.group(2)).matches()) {
      throw new BadInput(Json.quote(text) + " is not a cursor");
    }
    return new Cursor(Arrays.stream(parts.group(2).split("_")).map(Cursor::parsePosition).toList());
  }

  private static LogPosition parsePosition(String text) {
    if (text.equals(NOT_BEGUN)) {
      return LogPosition.NOT_BEGUN;
    }
    int dot = text.indexOf('.');
    return dot < 0
        ? LogPosition.START
        : new LogPosition(
            Long.parseLong(text.substring(0, dot), RADIX),
            Integer.parseUnsignedInt(text.substring(dot + 1), RADIX));
  }

  public int partitions() {
    return positions.size();
  }

  public LogPosition position(int partition) {
    return positions.get(partition);
  }

  /** The number of the partition's next verdict. */
  public long count(int partition) {
    return position(partition).count();
  }

  public Cursor with(int partition, LogPosition position) {
    List<LogPosition> moved = new ArrayList<>(positions);
    moved.set(partition, position);
    return new Cursor(moved);
  }

  @Override
  public String toString() {
    return textBefore(positions.size());
  }

  /** The text up to one partition's count, which is all that changes within a block. */
  String textBefore(int partition) {
    return "c" + Format.CURSOR.version() + "-" + text(0, partition);
  }

  /** The text after that count, when it lies in this history. */
  String textAfter(int partition, int history) {
    return textOf(history) + "_" + text(partition + 1, positions.size());
  }

  private String text(int from, int to) {
    StringBuilder text = new StringBuilder();
    for (LogPosition position : positions.subList(from, to)) {
      text.append(position.hasBegun() ? Long.toString(position.count(), RADIX) : NOT_BEGUN);
      text.append(position.count() == 0 ? "" : textOf(position.history())).append('_');
    }
    return text.toString();
  }

  private static String textOf(int history) {
    return "." + Integer.toUnsignedString(history, RADIX);
  }

  @Override
  public boolean equals(Object other) {
    return other instanceof Cursor that && positions.equals(that.positions);
  }

  @Override
  public int hashCode() {
    return positions.hashCode();
  }
}
