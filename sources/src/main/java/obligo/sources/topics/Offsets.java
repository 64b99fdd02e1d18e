package obligo.sources.topics;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.SequencedMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import obligo.formats.ByteReader;
import obligo.formats.ByteWriter;
import obligo.sources.writers.Rhythm;

/**
 * How far a topic has been read. This is saved in the same entries as the events, so each message
 * is saved exactly once. As a writer, a partition goes by its number.
 *
 * <pre>
 * offsets = "+++" name isCompacted watchedUntil trouble id partitions count (partition mark)* left?
 * mark    = offset hasLoss leaderEpoch last digest since newest rhythm      see {@link ReadMessages}
 * left    = count (id count mark*)*          only beside the marks of all partitions
 * </pre>
 *
 * <p>Journals of versions 7 and 8 begin with "++", and lack the {@link BrokerTrouble} and each
 * {@link Rhythm}. Those of version 6 begin with "+", and end each mark at its leader epoch. Earlier
 * ones begin at the id, which is neither, and lack the leader epochs and {@code left}.
 */
public final class Offsets {
  private static final String VERSION_6 = "+";
  private static final String VERSION_7 = "++";
  private static final String SINCE_VERSION_9 = "+++";
  private static final int MOST_TOPICS_LEFT = 4;

  /**
   * @param hasLoss whether messages are missing before the offset, whose times are not bounded yet
   */
  record Mark(long offset, boolean hasLoss, int leaderEpoch, ReadMessages read, Rhythm rhythm) {
    private static Mark unreadAt(long offset, boolean hasLoss) {
      return new Mark(
          offset,
          hasLoss,
          TopicPost.NO_LEADER_EPOCH,
          ReadMessages.unknownBefore(offset),
          Rhythm.NONE);
    }

    private void write(ByteWriter out) {
      out.writeVarint(offset + 1);
      out.writeBool(hasLoss);
      out.writeVarint(leaderEpoch + 1L);
      read.write(out);
      rhythm.write(out);
    }

    private static Mark read(ByteReader in, int version) {
      long offset = in.readVarint() - 1;
      return new Mark(
          offset,
          in.readBool(),
          version >= 6 ? in.readInt() - 1 : TopicPost.NO_LEADER_EPOCH,
          version >= 7 ? ReadMessages.read(in) : ReadMessages.unknownBefore(offset),
          version >= 9 ? Rhythm.read(in) : Rhythm.NONE);
    }
  }

  private final List<Mark> marks = new ArrayList<>();

  /** The numbers of the positions that the id and each mark were read from. */
  private final List<Long> readFrom = new ArrayList<>();

  /**
   * By id, where earlier topics were left. While a change of the topic has reached only some
   * machines, each failover may lead back to one, whose messages must not count again.
   */
  private SequencedMap<String, List<Mark>> left = new LinkedHashMap<>();

  private long leftReadFrom;
  private long idReadFrom;
  private String id = "";
  private String name = "";
  private boolean isCompacted;
  private long watchedUntilMs;
  private long scannedUntilMs;
  private BrokerTrouble trouble = new BrokerTrouble();

  /** These are not saved with the offsets. */
  public final Bookmarks bookmarks = new Bookmarks(this);

  /** Empty if an earlier version saved these. */
  String name() {
    return name;
  }

  /** Whether it was so when Kafka was last asked. */
  boolean isCompacted() {
    return isCompacted;
  }

  /** As {@link BrokerOutages} last gave it. Empty until the brokers have answered. */
  OptionalLong watchedUntilMs() {
    return watchedUntilMs == 0 ? OptionalLong.empty() : OptionalLong.of(watchedUntilMs);
  }

  /** The same, or further by what a {@link BacklogScan} has shown, which is not saved. */
  public OptionalLong scannedUntilMs() {
    return scannedUntilMs == 0 ? watchedUntilMs() : OptionalLong.of(scannedUntilMs);
  }

  void setWatchedUntil(long timeMs, long scannedMs) {
    watchedUntilMs = Math.min(timeMs, scannedMs);
    scannedUntilMs = scannedMs;
  }

  BrokerTrouble trouble() {
    return trouble;
  }

  Stream<Rhythm> rhythms() {
    return marks.stream().map(Mark::rhythm);
  }

  String id() {
    return id;
  }

  int partitions() {
    return marks.size();
  }

  public List<String> writers() {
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
  boolean describe(TopicPost.Description topic) {
    boolean isNews =
        !topic.id().equals(id)
            || !topic.name().equals(name)
            || topic.partitions() > marks.size()
            || topic.isCompacted() != isCompacted;
    boolean isRemade = isReplacedBy(topic);
    var beginning = Mark.unreadAt(id.isEmpty() ? TopicPost.NO_OFFSET : 0, isRemade);
    if (isRemade) {
      left.put(id, List.copyOf(marks));
      marks.clear();
      marks.addAll(Objects.requireNonNullElse(left.remove(topic.id()), List.of()));
      marks.replaceAll(it -> new Mark(it.offset, true, it.leaderEpoch, it.read, it.rhythm));
      if (left.size() > MOST_TOPICS_LEFT) {
        left.pollFirstEntry();
      }
    }
    while (marks.size() < topic.partitions()) {
      marks.add(beginning);
    }
    id = topic.id();
    name = topic.name();
    isCompacted = topic.isCompacted();
    return isNews;
  }

  boolean isReplacedBy(TopicPost.Description topic) {
    return !id.isEmpty() && !topic.id().equals(id);
  }

  public void write(List<String> writers, ByteWriter out) {
    out.writeText(SINCE_VERSION_9);
    out.writeText(name);
    out.writeBool(isCompacted);
    out.writeVarint(watchedUntilMs);
    trouble.write(out);
    out.writeText(id);
    out.writeVarint(marks.size());
    out.writeVarint(writers.size());
    for (String writer : writers) {
      int partition = Integer.parseInt(writer);
      out.writeVarint(partition);
      of(partition).write(out);
    }
    if (writers.size() == marks.size()) {
      out.writeVarint(left.size());
      left.forEach(
          (itsId, itsMarks) -> {
            out.writeText(itsId);
            out.writeVarint(itsMarks.size());
            itsMarks.forEach(mark -> mark.write(out));
          });
    }
  }

  /** Positions are not read in the order of their numbers. The latest word on each thing holds. */
  public void read(ByteReader in, long number) {
    String first = in.readText();
    int version =
        switch (first) {
          case SINCE_VERSION_9 -> 9;
          case VERSION_7 -> 7;
          case VERSION_6 -> 6;
          default -> 5;
        };
    boolean isRecent = version >= 6;
    String topicName = isRecent ? in.readText() : "";
    boolean wasCompacted = isRecent && in.readBool();
    long watchedMs = isRecent ? in.readVarint() : 0;
    BrokerTrouble itsTrouble = version >= 9 ? BrokerTrouble.read(in) : new BrokerTrouble();
    String topicId = isRecent ? in.readText() : first;
    int partitions = in.readInt();
    if (number > idReadFrom) {
      idReadFrom = number;
      id = topicId;
      name = topicName;
      isCompacted = wasCompacted;
      watchedUntilMs = watchedMs;
      trouble = itsTrouble;
      marks.subList(Math.min(partitions, marks.size()), marks.size()).clear();
      readFrom.subList(marks.size(), readFrom.size()).clear();
      while (marks.size() < partitions) {
        marks.add(Mark.unreadAt(TopicPost.NO_OFFSET, false));
        readFrom.add(0L);
      }
    }
    int count = in.readCount();
    for (int i = 0; i < count; i++) {
      int partition = in.readInt();
      Mark mark = Mark.read(in, version);
      if (partition < marks.size() && number > readFrom.get(partition)) {
        marks.set(partition, mark);
        readFrom.set(partition, number);
      }
    }
    if (isRecent && count == partitions) {
      readLeft(in, version, number);
    }
  }

  private void readLeft(ByteReader in, int version, long number) {
    SequencedMap<String, List<Mark>> topics = new LinkedHashMap<>();
    for (int count = in.readCount(); count > 0; count--) {
      List<Mark> its = new ArrayList<>();
      topics.put(in.readText(), its);
      for (int partitions = in.readCount(); partitions > 0; partitions--) {
        its.add(Mark.read(in, version));
      }
    }
    if (number > leftReadFrom) {
      leftReadFrom = number;
      left = topics;
    }
  }
}
