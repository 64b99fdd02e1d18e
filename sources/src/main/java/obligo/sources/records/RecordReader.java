package obligo.sources.records;

import org.jspecify.annotations.Nullable;

/**
 * Records in the order written. Complaints are {@link obligo.model.BadInput}, and name the line.
 */
public interface RecordReader extends AutoCloseable {
  /** Null at the end. */
  @Nullable SourceRecord next();

  /** The line of the last record, from 1. */
  long line();

  /** How a complaint about the last record begins. */
  default String where() {
    return "line " + line() + ": ";
  }

  @Override
  void close();
}
