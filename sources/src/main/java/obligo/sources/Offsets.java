package obligo.sources;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import obligo.formats.ByteReader;
import obligo.formats.ByteWriter;

/**
 * How far a topic has been read. This is saved in the same entries as the events, so each message
 * is saved exactly once. As a writer, a partition goes by its number.
 *
 * <pre>
 * offsets = id partitions count (partition offset hasLoss)*
 * </pre>
 */
final class Offsets {
  /**
   * @param hasLoss whether messages are missing before the offset, whose times are not bounded yet
   */
  record Mark(long offset, boolean hasLoss) {}

  private final List<Mark> marks = new ArrayList<>();

  /** The numbers of the positions that the id and each mark were read from. */
  private final List<Long> readFrom = new ArrayList<>();

  private long idReadFrom;
  private String id = "";

  String id() {
    return id;
  }

  int partitions() {
    return marks.size();
  }

  List<String> writers() {
    return IntStream.range(0, marks.size()).mapToObj(Integer::toString).toList();
  }

  Mark of(int partition) {
    return marks.get(partition);
  }

  void set(int partition, Mark mark) {
    marks.set(partition, mark);
  }

  /**
   * Takes what Kafka says of the topic. One with another id was deleted and made again, with
   * whatever had not been read.
   *
   * @return whether that is news
   */
  boolean describe(String topicId, int partitions) {
    boolean isNews = !topicId.equals(id) || partitions > marks.size();
    boolean isRemade = !id.isEmpty() && !topicId.equals(id);
    var beginning = new Mark(id.isEmpty() ? TopicPost.NO_OFFSET : 0, isRemade);
    if (isRemade) {
      marks.clear();
    }
    while (marks.size() < partitions) {
      marks.add(beginning);
    }
    id = topicId;
    return isNews;
  }

  void write(List<String> writers, ByteWriter out) {
    out.writeText(id);
    out.writeVarint(marks.size());
    out.writeVarint(writers.size());
    for (String writer : writers) {
      int partition = Integer.parseInt(writer);
      out.writeVarint(partition);
      out.writeVarint(of(partition).offset + 1);
      out.writeBool(of(partition).hasLoss);
    }
  }

  /** Positions are not read in the order of their numbers. The latest word on each thing holds. */
  void read(ByteReader in, long number) {
    String topicId = in.readText();
    int partitions = in.readInt();
    if (number > idReadFrom) {
      idReadFrom = number;
      id = topicId;
      marks.subList(Math.min(partitions, marks.size()), marks.size()).clear();
      readFrom.subList(marks.size(), readFrom.size()).clear();
      while (marks.size() < partitions) {
        marks.add(new Mark(TopicPost.NO_OFFSET, false));
        readFrom.add(0L);
      }
    }
    for (int count = in.readCount(); count > 0; count--) {
      int partition = in.readInt();
      var mark = new Mark(in.readVarint() - 1, in.readBool());
      if (partition < marks.size() && number > readFrom.get(partition)) {
        marks.set(partition, mark);
        readFrom.set(partition, number);
      }
    }
  }
}
