package obligo.storage;

import java.nio.file.Path;
import java.time.Duration;

/**
 * How one process keeps its replicas.
 *
 * @param process this process's name, as in {@link Group#seats}
 * @param journalEpochs a journal keeps at least this many of its latest epochs
 * @param verdictBytes a partition keeps at least this many bytes of its latest verdicts
 * @param verdictExpiry but none that were logged by the time that this gives
 * @param reserveBytes with less than this free on the disk, batches are refused
 * @param electionTimeout how long a follower waits for its leader, at least
 * @param segmentBytes the size of a log's files, which is also the step in which they are dropped
 */
public record Settings(
    String process,
    Path directory,
    long journalEpochs,
    long verdictBytes,
    Expiry verdictExpiry,
    long reserveBytes,
    Duration electionTimeout,
    int segmentBytes) {

  private static final int USUAL_SEGMENT_BYTES = 1 << 20;
  private static final int LEAST_SEGMENT_BYTES = 256 << 10;

  // What a journal's replica keeps in the heap. Tiny entries take the most: they were measured at
  // 10 MiB and some 30 sizes of a file, for Ratis's records and cache, our index and sealed files.
  private static final long FIXED_BUFFER_BYTES = 10 << 20;
  private static final int SEGMENTS_OF_DECODED_EVENTS = 10;
  private static final int SEGMENTS_IN_HEAP = 30 + SEGMENTS_OF_DECODED_EVENTS;

  public static Settings defaults(String process, Path directory) {
    return new Settings(
        process,
        directory,
        3_000,
        Long.MAX_VALUE,
        Expiry.NEVER,
        256L << 20,
        Duration.ofMillis(600),
        USUAL_SEGMENT_BYTES);
  }

  /**
   * How many of a log's latest entries are each known in the heap: 32,768 by default. That is more
   * than a journal usually has, and more than fit in one file.
   */
  public int entriesInHeap() {
    return segmentBytes / 32;
  }

  /** How much heap a journal's leader gives to events that its monitor has yet to read. */
  public long decodedEventBytes() {
    return (long) SEGMENTS_OF_DECODED_EVENTS * segmentBytes;
  }

  /**
   * With files so small that a replica's buffers fit in that much heap, or else in 20 MiB. This is
   * for journals alone: a partition cuts its chunks by the size of a file, which its replicas must
   * agree on.
   */
  public Settings withJournalBuffers(long bytes) {
    return new Settings(
        process,
        directory,
        journalEpochs,
        verdictBytes,
        verdictExpiry,
        reserveBytes,
        electionTimeout,
        Math.clamp(
            (bytes - FIXED_BUFFER_BYTES) / SEGMENTS_IN_HEAP,
            LEAST_SEGMENT_BYTES,
            USUAL_SEGMENT_BYTES));
  }

  /** How many of an archive's files are named in one list: 256 by default. */
  public int filesInList() {
    return Math.max(3, segmentBytes / 4096);
  }

  public Settings withRetention(long journalEpochs, long verdictBytes) {
    return new Settings(
        process,
        directory,
        journalEpochs,
        verdictBytes,
        verdictExpiry,
        reserveBytes,
        electionTimeout,
        segmentBytes);
  }

  public Settings withVerdictExpiry(Expiry verdictExpiry) {
    return new Settings(
        process,
        directory,
        journalEpochs,
        verdictBytes,
        verdictExpiry,
        reserveBytes,
        electionTimeout,
        segmentBytes);
  }

  public Settings withReserveBytes(long reserveBytes) {
    return new Settings(
        process,
        directory,
        journalEpochs,
        verdictBytes,
        verdictExpiry,
        reserveBytes,
        electionTimeout,
        segmentBytes);
  }
}
