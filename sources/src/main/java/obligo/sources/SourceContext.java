package obligo.sources;

import java.util.List;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import obligo.model.Schema;
import obligo.sources.batches.EpochLimits;
import obligo.sources.batches.OpenEpochs;
import obligo.sources.batches.RecentIds;
import obligo.sources.batches.SavedPosts;
import obligo.sources.settings.Source;
import obligo.sources.settings.SourceSettings;
import obligo.sources.topics.TopicSource;

/**
 * What one node's source needs of its surroundings.
 *
 * @param expectsHistory whether named writers were asked for what happened before it first served
 * @param first the schema that the cluster began with
 * @param newest the schema as far as the node has heard
 * @param roomBytes how much heap it may take now
 * @param former see {@link SourceSettings#former}
 */
public record SourceContext(
    Source source,
    long firstEpoch,
    boolean expectsHistory,
    Schema first,
    Supplier<Schema> newest,
    EpochLimits limits,
    SavedPosts journal,
    LongSupplier roomBytes,
    List<SourceSettings.Former> former) {

  /** For a source that has never been changed. */
  public SourceContext(
      Source source,
      long firstEpoch,
      boolean expectsHistory,
      Schema first,
      Supplier<Schema> newest,
      EpochLimits limits,
      SavedPosts journal,
      LongSupplier roomBytes) {
    this(source, firstEpoch, expectsHistory, first, newest, limits, journal, roomBytes, List.of());
  }

  /** Ids get most of the room, since they alone cannot wait in the journal. */
  public long mostIds() {
    return roomBytes.getAsLong() / 4 * 3 / RecentIds.BYTES_OF_AN_ID;
  }

  public long roomForEvents() {
    return roomBytes.getAsLong() / 8;
  }

  /**
   * The epochs of the lateness, and those by which a topic's partitions may differ, must fit, or
   * nothing could be sealed.
   */
  public long mostOpenEpochs() {
    long ofLeads =
        source.isOfATopic() ? 4 * TopicSource.MOST_LEAD_MS / source.times().epochMs() : 0;
    long ofLateness = 3 * source.timing().latenessMs() / source.times().epochMs();
    return ofLeads + Math.max(ofLateness, roomBytes.getAsLong() / 8 / OpenEpochs.BYTES_OF_AN_EPOCH);
  }
}
