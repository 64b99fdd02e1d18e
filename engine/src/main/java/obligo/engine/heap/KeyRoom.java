package obligo.engine.heap;

import java.util.Set;
import obligo.model.Batch;

/**
 * Whether a node's states may have more keys. Keys cannot wait in the journal, so a ledger is
 * refused for them however long it insists.
 *
 * @param refusedTypes the event types that would set more, while over {@code mostKeys} are set
 */
public record KeyRoom(long mostKeys, Set<Integer> refusedTypes) {
  public static final KeyRoom PLENTY = new KeyRoom(Long.MAX_VALUE, Set.of());

  /** Its row, and its copies while a checkpoint is written or read. */
  private static final int KEY_BYTES = 100;

  /** The keys of all of a process's seats must fit at once, since it may come to lead them all. */
  public static long mostKeysIn(ProcessHeap heap) {
    return 2 * heap.partOf(HeapShare.STATES) / KEY_BYTES;
  }

  public boolean admits(Batch batch) {
    return refusedTypes.isEmpty()
        || batch.events().stream().noneMatch(event -> refusedTypes.contains(event.type()));
  }
}
