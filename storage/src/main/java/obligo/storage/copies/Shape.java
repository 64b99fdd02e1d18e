package obligo.storage.copies;

import java.util.List;

/**
 * How the events of one type lie in an entry: some varints that never vary, and then the fields. A
 * stream describes each shape when it first uses it, so a follower needs no schema.
 */
record Shape(List<Long> prefix, List<Part> fields) {
  static final int MOST_FIELDS = 255;
  static final int MOST_COLUMNS = 256;
  static final int MOST_EVENT_BYTES = 8 << 10;
  private static final int PREFIX_LIMIT = 3;

  enum Kind {
    /** A zigzag varint. */
    INT,

    /** A varint that has few values. */
    CHOICE,
    UUID,
    TEXT
  }

  /**
   * A field.
   *
   * @param column fields of any types that have one name and kind share this number
   */
  record Part(Kind kind, boolean isOptional, int column) {}

  static final Shape UNKNOWN = new Shape(List.of(), List.of());

  /** Describes this shape, or gives the one that is described. */
  Shape code(Coder coder, Coder.Numbers odds) {
    Long[] numbers = new Long[1 + coder.below(odds, PREFIX_LIMIT, prefix.size() - 1)];
    for (int i = 0; i < numbers.length; i++) {
      numbers[i] = coder.number(odds, coder.reads ? 0 : prefix.get(i));
    }
    Part[] parts = new Part[coder.below(odds, MOST_FIELDS + 1, fields.size())];
    for (int i = 0; i < parts.length; i++) {
      Part part = coder.reads ? new Part(Kind.INT, false, 0) : fields.get(i);
      parts[i] =
          new Part(
              Kind.values()[(int) coder.plain(part.kind.ordinal(), 2)],
              coder.plain(part.isOptional ? 1 : 0, 1) == 1,
              coder.below(odds, MOST_COLUMNS, part.column));
    }
    return new Shape(List.of(numbers), List.of(parts));
  }
}
