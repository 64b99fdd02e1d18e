/**
 * Ordinary timestamped records in, batches out. {@link obligo.sources.settings.Sources} reads
 * {@code sources.json}, {@link obligo.sources.records.RecordJson} reads records, and {@link
 * obligo.sources.batches.Batcher} gives each an epoch and an index. {@link
 * obligo.sources.LiveSource} adds what a running node needs: when an epoch may be sealed, and what
 * to save so that a successor can go on.
 *
 * <p>Nothing here touches a file, a thread or a clock. The time is always an argument.
 */
package obligo.sources;
