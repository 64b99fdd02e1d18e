package obligo.verdicts.pending;

import it.unimi.dsi.fastutil.ints.IntList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What one record says: the changes to an owner's pending set since the record before.
 *
 * @param next the first epoch of which nothing is declared
 * @param restFrom see {@link PendingInstances#restFrom}
 * @param started how many versions have had their rules of {@code on start} declared, by now
 * @param selection the rules that its epochs are declared with
 * @param declared new pending epochs, by ascending key. The first may instead be a later slice
 * @param decided by ascending key, for old pending epochs and new ones
 * @param ofFormerRules for events that it declares, in their order and then in that of the rules
 */
public record Report(
    long next,
    int restFrom,
    int started,
    Selection selection,
    List<Declaration> declared,
    List<Decisions> decided,
    List<FormerRuleVerdict> ofFormerRules,
    byte @Nullable [] checkpoint) {

  /**
   * A new pending epoch, or one that has gained a slice.
   *
   * @param firstEntry the first of its entries that is new
   * @param skipped so many entries just before that were added closed, since their numbers are
   *     {@linkplain PendingInstances#reserveEntries reserved}
   * @param classIds for each new entry of a node, the event's type and then its predicate class in
   *     each dimension
   */
  public record Declaration(
      EpochInstances epochInstances, int firstEntry, int skipped, IntList classIds) {}
}
