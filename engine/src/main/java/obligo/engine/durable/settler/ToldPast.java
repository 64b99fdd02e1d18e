package obligo.engine.durable.settler;

import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import obligo.protocol.Gap;
import obligo.protocol.Lasting.Tag;

/**
 * How far a {@link Feed} has got with the one instance whose past is too large for one answer. Its
 * matches go ahead of the cursor a span at a time, and each span has a {@link PastSearch} of its
 * own.
 */
final class ToldPast {
  /** By row, the last epoch of which the owner has been sent all matches. */
  final Map<Tag, Long> through = new HashMap<>(0);

  /** Those that the earlier searches have found. They go with the answer that includes the rows. */
  final Set<Gap> gaps = new LinkedHashSet<>(0);

  /** The cursor has come to include the instance. */
  void clear() {
    through.clear();
    gaps.clear();
  }
}
