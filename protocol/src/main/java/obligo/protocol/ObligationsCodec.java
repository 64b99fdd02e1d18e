package obligo.protocol;

import static obligo.model.Epochs.FOREVER;

import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.stream.Stream;
import obligo.formats.ByteReader;
import obligo.formats.ByteWriter;
import obligo.planner.Need;
import obligo.planner.QueryName;

/**
 * Codes the batches of one direction of a session. Rules ask the same questions about the same
 * windows again and again, so a row's <b>shape</b> comes from a dictionary, and its window is
 * expected to lie as far from the batch's anchor as that shape's last did.
 *
 * <pre>
 * batch    = 1: mixed | 0, place; is paced, count, questions that the rows do not imply, step of the anchor,
 *            count, rows
 * row      = shape, error of the expected first epoch, [place], key, arguments
 * shape    = question, length of the window, is due at its end
 * question = name (16 bytes), need, is feed
 * key      = 0, 12 bytes | 1, how many rows ago it stood
 * </pre>
 */
final class ObligationsCodec {
  /** A length of 0 stands for a window with no end. */
  private record Shape(Question question, long epochs, boolean isDueAtEnd) {}

  private final PlacesCodec places;
  private final Dictionary<Question> questions = new Dictionary<>(4_095);
  private final Dictionary<Shape> shapes = new Dictionary<>(1_023);
  private final ValuesCodec arguments = new ValuesCodec();

  /** By shape, its last window's first epoch less the anchor. */
  private final LongArrayList offsets = new LongArrayList();

  private long anchor;

  ObligationsCodec(int nodes) {
    places = new PlacesCodec(nodes);
  }

  void write(MessageWriter out, Obligations batch) {
    if (!out.flag(batch.isMixed())) {
      places.write(out, batch.nodes());
    }
    var _ = out.flag(batch.isPaced());
    int listed = rowsImplyQuestions(batch) ? 0 : batch.questions().size();
    out.number(listed);
    batch.questions().subList(0, listed).forEach(question -> write(out, question));
    long newAnchor = commonestEnd(batch);
    out.signed(newAnchor - anchor);
    anchor = newAnchor;
    out.number(batch.size());
    var rowOfKey = new Long2IntOpenHashMap(batch.size());
    rowOfKey.defaultReturnValue(-1);
    for (int row = 0; row < batch.size(); row++) {
      writeWindow(out, batch, row);
      if (batch.isMixed()) {
        places.write(out, batch.nodesOf(row), shapes.last());
      }
      int earlier = rowOfKey.put(batch.keyHigh(row), row);
      if (out.flag(earlier >= 0 && batch.keyLow(earlier) == batch.keyLow(row))) {
        out.number(row - 1L - earlier);
      } else {
        out.bytes.writeLong(batch.keyHigh(row));
        KeyCoding.writeLow(out.bytes, (int) batch.keyLow(row));
      }
      arguments.write(out, batch.arguments(row));
    }
  }

  private void write(MessageWriter out, Question question) {
    questions.write(out, question, each -> spell(out.bytes, each));
  }

  Obligations read(MessageReader in) {
    var batch = in.flag() ? new Obligations() : new Obligations(places.read(in));
    if (in.flag()) {
      batch.setPaced();
    }
    for (long left = in.number(); left > 0; left--) {
      var _ = batch.number(readQuestion(in));
    }
    anchor = in.within(anchor + in.signed(), 0, FOREVER - 1);
    for (long left = in.number(); left > 0; left--) {
      Shape shape = shapes.read(in, () -> new Shape(readQuestion(in), in.number(), in.flag()));
      long from = in.within(expectedFrom() + in.signed(), 0, FOREVER - 1);
      offsets.set(shapes.last(), from - anchor);
      long to = shape.epochs() == 0 ? FOREVER : in.within(from + shape.epochs() - 1, from, FOREVER);
      int[] place = batch.isMixed() ? places.read(in, shapes.last()) : null;
      int earlier = in.flag() ? (int) in.within(batch.size() - 1 - in.number(), 0, FOREVER) : -1;
      long high = earlier < 0 ? in.bytes.readLong() : batch.keyHigh(earlier);
      long low =
          earlier < 0 ? Integer.toUnsignedLong(KeyCoding.readLow(in.bytes)) : batch.keyLow(earlier);
      int row = batch.add(batch.number(shape.question()), high, low, arguments.read(in), from, to);
      batch.setDueAtEnd(row, shape.isDueAtEnd());
      if (place != null) {
        batch.setPlace(row, place);
      }
    }
    return batch;
  }

  private void writeWindow(MessageWriter out, Obligations batch, int row) {
    long from = batch.from(row);
    long epochs = batch.to(row) == FOREVER ? 0 : batch.to(row) - from + 1;
    shapes.write(
        out,
        new Shape(batch.questions().get(batch.question(row)), epochs, batch.isDueAtEnd(row)),
        shape -> {
          write(out, shape.question());
          out.number(shape.epochs());
          var _ = out.flag(shape.isDueAtEnd());
        });
    out.signed(from - expectedFrom());
    offsets.set(shapes.last(), from - anchor);
  }

  private long expectedFrom() {
    offsets.size(Math.max(offsets.size(), shapes.last() + 1));
    return Math.clamp(anchor + offsets.getLong(shapes.last()), 0, FOREVER);
  }

  /** Most windows begin or end at their instance's epoch, which the batch does not say. */
  private long commonestEnd(Obligations batch) {
    var counts = new Long2IntOpenHashMap();
    long commonest = anchor;
    int most = -1;
    for (int i = 0; i < 2 * Math.min(batch.size(), 16); i++) {
      long end = i % 2 == 0 ? batch.from(i / 2) : batch.to(i / 2);
      if (end < FOREVER && counts.addTo(end, 1) > most) {
        commonest = end;
        most++;
      }
    }
    return commonest;
  }

  /** Whether numbering the rows' questions as they come gives the batch's list. */
  private static boolean rowsImplyQuestions(Obligations batch) {
    int seen = 0;
    for (int row = 0; row < batch.size() && batch.question(row) <= seen; row++) {
      seen = Math.max(seen, batch.question(row) + 1);
    }
    return seen == batch.questions().size();
  }

  private static void spell(ByteWriter out, Question question) {
    question.query().write(out);
    out.writeText(question.need().name());
    out.writeBool(question.isFeed());
  }

  private Question readQuestion(MessageReader in) {
    return questions.read(in, () -> readSpelling(in.bytes));
  }

  private static Question readSpelling(ByteReader in) {
    QueryName query = QueryName.read(in);
    String name = in.readText();
    Need need =
        Stream.of(Need.values())
            .filter(each -> each.name().equals(name))
            .findAny()
            .orElseThrow(() -> in.bad("a question has an unknown need"));
    return new Question(query, need, in.readBool());
  }
}
