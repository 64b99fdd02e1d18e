package obligo.storage.copies;

import java.util.function.Supplier;
import obligo.formats.ByteReader;
import obligo.model.Schema;
import org.jspecify.annotations.Nullable;

/**
 * Where the commands of a log have events. It is only a hint: what it misses or mistakes costs
 * bytes, and still arrives as it was.
 *
 * @param first the schema under which the events were stored
 * @param outlines gives a fresh one for each command
 */
public record EventLayout(Schema first, Supplier<Outline> outlines) {
  /** Events in a row, each perhaps after its time. It ends at either limit. */
  public record Run(long events, long bytes, boolean hasTimes) {}

  /** Reads what lies between the runs of one command. */
  public interface Outline {
    /**
     * Reads up to the next run, or gives null if there is no more. If it throws, as when the entry
     * ends too soon, it must not have changed.
     */
    @Nullable Run next(ByteReader in);
  }
}
