package obligo.verdicts.pending;

import it.unimi.dsi.fastutil.ints.IntList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What one record says: the changes to an owner's docket since the record before.
 *
 * @param next the first epoch that is still not declared
 * @param started how many versions have had their rules of {@code on start} declared, by now
 * @param declared new pages, by ascending key
 * @param decided by ascending key, for old pages and new ones
 */
public record Report(
    long next,
    int started,
    List<Declaration> declared,
    List<Decisions> decided,
    byte @Nullable [] checkpoint) {

  /**
   * A new page.
   *
   * @param classIds for each entry of a node's page, the event's type and then its cell on each
   *     axis
   */
  public record Declaration(EpochInstances epochInstances, IntList classIds) {}
}
