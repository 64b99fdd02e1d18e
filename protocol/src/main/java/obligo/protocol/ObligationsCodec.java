package obligo.protocol;

import static obligo.model.Epochs.FOREVER;

import java.util.Arrays;
import obligo.planner.Values;
import obligo.protocol.Shapes.Asked;
import obligo.protocol.Shapes.Shape;
import org.jspecify.annotations.Nullable;

/**
 * Codes the batches of one direction of a session. Rules ask the same questions about the same
 * windows again and again, so a row has one of few {@link Shapes}, which the row before predicts.
 * Its window is expected to lie at that shape's offset from the <b>anchor</b>, which is the epoch
 * of the last row's instance.
 *
 * <pre>
 * batch = traits, [place], [questions], [bits of a prefix], count, rows
 * row   = shape and marks, [error of the expected first epoch], [place], [key], arguments
 * </pre>
 */
final class ObligationsCodec {
  // The traits of a batch.
  private static final int MIXED = 1;
  private static final int PACED = 1 << 1;
  private static final int LISTS_QUESTIONS = 1 << 2;
  private static final int PREFIXES = 1 << 3;
  private static final int SAME_PLACE = 1 << 4;
  private static final int URGENT = 1 << 5;
  private static final int OVERDUE = 1 << 6;
  private static final int PATIENT = 1 << 8;
  private static final int DECLINABLE = 1 << 7;

  // The marks of a row.
  private static final int SAME_KEY = 1;
  private static final int MOVED = 1 << 1;
  private static final int MARK_BITS = 2;
  private static final int MARKS = (1 << MARK_BITS) - 1;

  /** A shape that has been used so often learns what follows it. */
  private static final int COMMON_USES = 16;

  private static final int MOST_SUCCESSORS = 24;

  /** In place of a shape's number plus one: the {@link Shape#follower} of the row before. */
  private static final int FOLLOWER = 0;

  /** A reader makes room for no more rows than this before it has read them. */
  private static final int MOST_RESERVED = 1 << 12;

  private final PlacesCodec places;
  private final KeyCodec keys;
  private final Shapes shapes;
  private final ValuesCodec arguments = new ValuesCodec();
  private final Odds traits = new Odds();
  private final Odds prefixLengths = new Odds();
  private final Odds counts = new Odds();

  /** By the marks that the row's shape last had. */
  private final Contexts marks = new Contexts(MARKS + 2);

  private final Odds errors = new Odds();

  /** What follows a rare shape, or begins a batch. */
  private Odds anySuccessors = new Odds(MOST_SUCCESSORS);

  private int[] lastPlace = {};
  private long anchor;
  private long batches;

  /** The last row's shape, and the last arguments that came with its key. */
  private @Nullable Shape previous;

  private Values argumentsOfKey = Values.NONE;

  ObligationsCodec(int nodes, KeyCodec keys, Shapes shapes) {
    this.shapes = shapes;
    places = new PlacesCodec(nodes);
    this.keys = keys;
  }

  RowOrder cheapestOrder(Obligations batch, boolean mayHavePrefixes) {
    return RowOrder.by(
        batch.size(),
        row -> keys.rankOf(batch.keyHigh(row), (int) batch.keyLow(row), mayHavePrefixes));
  }

  /** With {@code prefixBits} of 0, the reader gets every key whole. */
  void write(MessageWriter out, Obligations batch, int prefixBits, RowOrder order) {
    begin();
    Asked[] asked = new Asked[batch.questions().size()];
    for (int question = 0; question < asked.length; question++) {
      asked[question] = shapes.of(batch.questions().get(question));
    }
    writeHead(out, batch, asked, prefixBits);
    out.number(counts, batch.size());
    boolean hasPrefix = false;
    keys.beginBatch(batch.size(), prefixBits);
    for (int position = 0; position < batch.size(); position++) {
      int row = order.rowAt(position);
      int bits = Crowd.mayShorten(batch, row) ? prefixBits : 0;
      boolean isSameKey = position > 0 && hasLastKey(batch, row) && (bits > 0 || !hasPrefix);
      Shape shape = shapes.of(asked[batch.question(row)], batch, row);
      writeWindow(out, shape, batch.from(row), isSameKey);
      if (batch.isMixed()) {
        places.write(out, batch.nodesOf(row), shape.number, isSameKey);
      }
      if (!isSameKey) {
        int low = (int) batch.keyLow(row);
        int least = bits == 0 && batch.nodesOf(row).length == 1 ? KeyCodec.LIKELY_NEW : bits;
        shape.keyForm = keys.write(out, batch.keyHigh(row), low, shape.keyForm, least);
        hasPrefix = shape.keyForm == KeyCodec.PREFIX;
        argumentsOfKey = Values.NONE;
      }
      if (shape.layout != ValuesCodec.EMPTY) {
        arguments.write(out, batch.arguments(row), argumentsOfKey);
        argumentsOfKey = batch.arguments(row);
      }
    }
  }

  private boolean hasLastKey(Obligations batch, int row) {
    return batch.keyHigh(row) == keys.high() && (int) batch.keyLow(row) == keys.low();
  }

  private void writeHead(MessageWriter out, Obligations batch, Asked[] asked, int prefixBits) {
    int of = batch.isMixed() ? MIXED : Arrays.equals(batch.nodes(), lastPlace) ? SAME_PLACE : 0;
    of |= batch.isUrgent() ? URGENT : 0;
    of |= batch.isOverdue() ? OVERDUE : 0;
    of |= batch.isPaced() ? PACED : 0;
    of |= batch.isDeclinable() ? DECLINABLE : 0;
    of |= batch.isPatient() ? PATIENT : 0;
    of |= rowsImplyQuestions(batch) ? 0 : LISTS_QUESTIONS;
    of |= prefixBits > 0 ? PREFIXES : 0;
    out.symbol(traits, of);
    if ((of & (MIXED | SAME_PLACE)) == 0) {
      lastPlace = batch.nodes();
      places.write(out, lastPlace);
    }
    if ((of & LISTS_QUESTIONS) != 0) {
      out.number(asked.length);
      for (Asked question : asked) {
        shapes.write(out, question);
      }
    }
    if (prefixBits > 0) {
      out.symbol(prefixLengths, prefixBits);
    }
  }

  private void writeWindow(MessageWriter out, Shape shape, long from, boolean isSameKey) {
    long error = from - anchor - shape.offset;
    int marked = (isSameKey ? SAME_KEY : 0) | (error != 0 ? MOVED : 0);
    Odds successors = successors();
    if (!out.guess(successors, shape.number < 0 ? -1 : symbolOf(shape, marked))) {
      shapes.write(out, shape, previous);
      out.symbol(marks.get(shape.lastMarks + 1), marked);
      learn(successors, shape, marked);
    }
    if (error != 0) {
      out.signed(errors, error);
    }
    follow(shape, from, marked);
  }

  Obligations read(MessageReader in) {
    begin();
    int of = in.symbol(traits);
    if ((of & (MIXED | SAME_PLACE)) == 0) {
      lastPlace = places.read(in);
    }
    var batch = (of & MIXED) != 0 ? new Obligations() : new Obligations(lastPlace);
    if ((of & URGENT) != 0) {
      batch.setUrgent();
    }
    if ((of & OVERDUE) != 0) {
      batch.setOverdue();
    }
    if ((of & PATIENT) != 0) {
      batch.setPatient();
    }
    if ((of & DECLINABLE) != 0) {
      batch.setDeclinable();
    }
    if ((of & PACED) != 0) {
      batch.setPaced();
    }
    for (long left = (of & LISTS_QUESTIONS) != 0 ? in.number() : 0; left > 0; left--) {
      var _ = numberIn(batch, shapes.readQuestion(in));
    }
    int prefixBits = (of & PREFIXES) != 0 ? in.symbol(prefixLengths) : 0;
    prefixBits = (int) in.within(prefixBits, 0, Long.SIZE - 1);
    long count = in.within(in.number(counts), 0, Integer.MAX_VALUE);
    batch.reserve((int) Math.min(count, MOST_RESERVED));
    keys.beginBatch(count, prefixBits);
    while (batch.size() < count) {
      readRow(in, batch, prefixBits);
    }
    return batch;
  }

  private void readRow(MessageReader in, Obligations batch, int prefixBits) {
    Odds successors = successors();
    int symbol = in.guess(successors);
    Shape shape = symbol == Odds.ESCAPE ? shapes.read(in, previous) : shapeOf(in, symbol);
    int marked =
        (symbol == Odds.ESCAPE ? in.symbol(marks.get(shape.lastMarks + 1)) : symbol) & MARKS;
    if (symbol == Odds.ESCAPE) {
      learn(successors, shape, marked);
    }
    long error = (marked & MOVED) != 0 ? in.signed(errors) : 0;
    long from = in.within(anchor + shape.offset + error, 0, FOREVER - 1);
    long to = shape.epochs == 0 ? FOREVER : in.within(from + shape.epochs - 1, from, FOREVER);
    follow(shape, from, marked);
    int[] place = batch.isMixed() ? places.read(in, shape.number, (marked & SAME_KEY) != 0) : null;
    boolean hasPrefix;
    if ((marked & SAME_KEY) != 0) {
      hasPrefix = batch.prefixBits((int) in.within(batch.size() - 1L, 0, FOREVER)) > 0;
    } else {
      shape.keyForm = keys.read(in, shape.keyForm, prefixBits);
      hasPrefix = shape.keyForm == KeyCodec.PREFIX;
      argumentsOfKey = Values.NONE;
    }
    Values values = arguments.read(in, shape.layout, argumentsOfKey);
    argumentsOfKey = shape.layout == ValuesCodec.EMPTY ? argumentsOfKey : values;
    int row = batch.add(numberIn(batch, shape.asked), keys.high(), keys.low(), values, from, to);
    batch.setDueAtEnd(row, shape.isDueAtEnd);
    batch.setPrefixBits(row, hasPrefix ? prefixBits : 0);
    if (place != null) {
      batch.setPlace(row, place);
    }
  }

  private int numberIn(Obligations batch, Asked asked) {
    if (asked.batch != batches) {
      asked.batch = batches;
      asked.numberInBatch = batch.append(asked.question);
    }
    return asked.numberInBatch;
  }

  private void begin() {
    batches++;
    previous = null;
    if (shapes.forgetIfFull()) {
      anySuccessors = new Odds(MOST_SUCCESSORS);
    }
  }

  private Odds successors() {
    return previous == null || previous.successors == null ? anySuccessors : previous.successors;
  }

  @SuppressWarnings("ReferenceEquality") // A session has one object for each shape.
  private int symbolOf(Shape shape, int marked) {
    boolean isFollower = previous != null && previous.follower == shape;
    return (isFollower ? FOLLOWER : shape.number + 1) << MARK_BITS | marked;
  }

  private Shape shapeOf(MessageReader in, int symbol) {
    if (symbol >>> MARK_BITS != FOLLOWER) {
      return shapes.get((symbol >>> MARK_BITS) - 1);
    } else if (previous == null || previous.follower == null) {
      throw in.bytes.bad("a row repeats a shape that was never told");
    }
    return previous.follower;
  }

  /** A rare shape would only push the likely ones out. */
  private void learn(Odds successors, Shape shape, int marked) {
    int symbol = symbolOf(shape, marked);
    if (shape.uses >= COMMON_USES || symbol >>> MARK_BITS == FOLLOWER) {
      successors.learn(symbol);
    }
  }

  private void follow(Shape shape, long from, int marked) {
    if (shape.isAsListed) {
      anchor = from - shape.offset;
    } else {
      shape.offset = from - anchor;
    }
    if (previous != null && previous.successors == null && (marked & SAME_KEY) != 0) {
      previous.follower = shape;
    }
    if (++shape.uses == COMMON_USES) {
      shape.successors = new Odds(MOST_SUCCESSORS);
      shape.follower = null;
    }
    shape.lastMarks = marked;
    previous = shape;
  }

  /** Whether numbering the rows' questions as they come gives the batch's list. */
  private static boolean rowsImplyQuestions(Obligations batch) {
    int seen = 0;
    for (int row = 0; row < batch.size() && batch.question(row) <= seen; row++) {
      seen = Math.max(seen, batch.question(row) + 1);
    }
    return seen == batch.questions().size();
  }
}
