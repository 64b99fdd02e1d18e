package obligo.protocol;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import obligo.formats.ByteReader;
import obligo.formats.ByteWriter;
import obligo.planner.Need;
import obligo.planner.QueryName;
import obligo.planner.Values;

/**
 * Codes the batches of one direction of a session, in which each question is spelt out once.
 *
 * <pre>
 * batch    = count, steps between nodes, count, questions, count, rows
 * question = its number in the session [, name (16 bytes), need, is feed: if that is new]
 * row      = question * 2 + has arguments, key (12 bytes), step of from, length [, arguments]
 * </pre>
 */
final class ObligationsCodec {
  private final int nodes;
  private final List<Question> questions = new ArrayList<>();
  private final Map<Question, Integer> numbers = new HashMap<>();

  ObligationsCodec(int nodes) {
    this.nodes = nodes;
  }

  void write(ByteWriter out, Obligations batch) {
    out.writeVarint(batch.nodes().length);
    int next = 0;
    for (int node : batch.nodes()) {
      out.writeVarint(node - next);
      next = node + 1;
    }
    out.writeVarint(batch.questions().size());
    batch.questions().forEach(question -> write(out, question));
    out.writeVarint(batch.size());
    for (int row = 0; row < batch.size(); row++) {
      boolean hasArguments = !batch.arguments(row).equals(Values.NONE);
      out.writeVarint(2L * batch.question(row) + (hasArguments ? 1 : 0));
      out.writeLong(batch.keyHigh(row));
      KeyCoding.writeLow(out, (int) batch.keyLow(row));
      out.writeZigzag(batch.from(row) - (row == 0 ? 0 : batch.from(row - 1)));
      EpochCoding.writeEnd(out, batch.from(row), batch.to(row));
      if (hasArguments) {
        batch.arguments(row).write(out);
      }
    }
  }

  private void write(ByteWriter out, Question question) {
    int next = numbers.size();
    Integer known = numbers.putIfAbsent(question, next);
    out.writeVarint(known == null ? next : known);
    if (known == null) {
      question.query().write(out);
      out.writeText(question.need().name());
      out.writeBool(question.isFeed());
    }
  }

  Obligations read(ByteReader in) {
    int[] place = new int[in.readCount()];
    for (int i = 0, next = 0; i < place.length; next = place[i++] + 1) {
      place[i] = next + in.readBelow(nodes - next);
    }
    var batch = new Obligations(place);
    int[] asked = new int[in.readCount()];
    Arrays.setAll(asked, _ -> batch.number(readQuestion(in)));
    long from = 0;
    for (int left = in.readCount(); left > 0; left--) {
      int head = in.readBelow(2 * asked.length);
      long high = in.readLong();
      long low = Integer.toUnsignedLong(KeyCoding.readLow(in));
      from = EpochCoding.readNear(in, from);
      long to = EpochCoding.readEnd(in, from);
      batch.add(
          asked[head / 2], high, low, head % 2 == 0 ? Values.NONE : Values.read(in), from, to);
    }
    return batch;
  }

  private Question readQuestion(ByteReader in) {
    int number = in.readBelow(questions.size() + 1);
    if (number == questions.size()) {
      QueryName query = QueryName.read(in);
      String name = in.readText();
      Need need =
          Stream.of(Need.values())
              .filter(each -> each.name().equals(name))
              .findAny()
              .orElseThrow(() -> in.bad("a question has an unknown need"));
      questions.add(new Question(query, need, in.readBool()));
    }
    return questions.get(number);
  }
}
