/**
 * Journals and the verdict log, on Apache Ratis. It touches the disk and runs threads, and reaches
 * other processes only through a {@link obligo.storage.Transport}. No type of Ratis leaves it.
 *
 * <p>This package is what a process sees. Behind it, a {@code journal} or a {@code partition} is a
 * machine that {@code raft} feeds with committed commands, and {@code disk} has their files.
 */
package obligo.storage;
