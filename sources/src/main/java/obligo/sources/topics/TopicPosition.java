package obligo.sources.topics;

import java.util.List;

/**
 * Where the reader of a node's topic is to go on.
 *
 * @param nowMs the node's time, no later than when the reader gets this
 * @param id the topic that the offsets are of, or empty at first
 */
public record TopicPosition(long nowMs, String id, List<Partition> partitions) {
  /**
   * How far one is.
   *
   * @param offset the first that is not saved, or {@link TopicPost#NO_OFFSET}. During a {@link
   *     BacklogScan} it runs ahead, and afterwards it goes back
   * @param leaderEpoch by which Kafka can tell whether it still has what lay before that offset
   * @param read by which the reader can tell, if Kafka cannot
   * @param waits whether its next message would not be taken now
   * @param reachedMs its greatest time so far. The others may have to wait for the least
   */
  public record Partition(
      long offset, int leaderEpoch, ReadMessages read, boolean waits, long reachedMs) {}
}
