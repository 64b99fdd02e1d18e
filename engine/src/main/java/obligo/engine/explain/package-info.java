/** Finds events in journals, and recomputes an instance's story from them. */
@NullMarked
package obligo.engine.explain;

import org.jspecify.annotations.NullMarked;
