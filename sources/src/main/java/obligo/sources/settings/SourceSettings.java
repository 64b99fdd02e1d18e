package obligo.sources.settings;

import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import obligo.formats.ByteReader;
import obligo.formats.ByteWriter;
import obligo.formats.Json;

/**
 * One node's source, as one version of the rules left it.
 *
 * @param written its member of {@code sources.json}
 * @param version the number of that version, or 1 if it is as the cluster's own file says
 * @param versionId tells that version from one of the same number which has been undone
 * @param lastGapId the id of the last version whose change left a gap here, or 0
 * @param addedAtMs when the node was added, or 0 if the cluster began with it
 * @param widenedBy for a type, the id of the last version that made such events of records which it
 *     had passed over
 * @param former a topic's settings before each change, oldest first
 * @param earlierTimings those of its earlier settings, by their version
 */
public record SourceSettings(
    Source source,
    Json written,
    int version,
    long versionId,
    long lastGapId,
    long addedAtMs,
    Map<String, Long> widenedBy,
    List<Former> former,
    Map<Integer, Source.Timing> earlierTimings) {
  /** For settings whose timing has never been another. */
  public SourceSettings(
      Source source,
      Json written,
      int version,
      long versionId,
      long lastGapId,
      long addedAtMs,
      Map<String, Long> widenedBy,
      List<Former> former) {
    this(source, written, version, versionId, lastGapId, addedAtMs, widenedBy, former, Map.of());
  }

  /**
   * Settings that a topic's messages were written for, until a change was made.
   *
   * @param leftAGap false if the next settings make the same events of each message
   */
  public record Former(Source source, long untilMs, boolean leftAGap) {}

  /**
   * What a node's journal says of the settings that it was last written by. So a leader that has
   * not heard of them waits, and the first that has leaves the gap.
   *
   * <pre>
   * note = version lastGapId history
   * </pre>
   *
   * @param history differs after anything that can undo a version
   */
  public record Note(int version, long lastGapId, long history) {
    /** It is never saved. */
    public static final Note FIRST = new Note(1, 0, 0);

    public static final int TAG = 12;

    public void write(ByteWriter out) {
      out.writeVarint(version);
      out.writeLong(lastGapId);
      out.writeLong(history);
    }

    public static Note read(ByteReader in) {
      return new Note(in.readInt(), in.readLong(), in.readLong());
    }
  }

  public Note noteIn(long history) {
    return version == 1 ? Note.FIRST : new Note(version, lastGapId, history);
  }

  /** The greatest {@code max_ahead} of its settings from that version's on. */
  public long mostAheadMsSince(int since) {
    return timingsSince(since).mapToLong(Source.Timing::maxAheadMs).max().orElseThrow();
  }

  /** The writers that its settings from that version's on have listed. */
  public List<String> writersSince(int since) {
    return timingsSince(since).flatMap(it -> it.writers().stream()).distinct().toList();
  }

  private Stream<Source.Timing> timingsSince(int since) {
    return Stream.concat(
        earlierTimings.entrySet().stream()
            .filter(it -> it.getKey() >= since)
            .map(Map.Entry::getValue),
        Stream.of(source.timing()));
  }

  public boolean isAdded() {
    return addedAtMs > 0;
  }

  /** An added node begins as a cluster would that was made when it was added. */
  public long firstEpoch(long ofTheCluster) {
    return Math.max(ofTheCluster, source.times().epochAt(addedAtMs));
  }
}
