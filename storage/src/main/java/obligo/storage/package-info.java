/**
 * Journals and the verdict log, on Apache Ratis. It touches the disk and runs threads, and reaches
 * other processes only through a {@link obligo.storage.Transport}. No type of Ratis leaves it.
 *
 * <p>A {@code Replica} keeps one seat of a group alive. It runs a {@code Member}, which is one life
 * of a Ratis server, behind a {@code Gate}, and starts another when that fails. Committed commands
 * go to a {@code Machine}, of which there are two: the journal's and the partition's.
 */
package obligo.storage;
