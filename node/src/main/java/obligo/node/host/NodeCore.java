package obligo.node.host;

import java.util.List;
import java.util.Optional;
import obligo.engine.Monitor;
import obligo.engine.Standing;
import obligo.engine.explain.Recollection;
import obligo.engine.explain.Travel;
import obligo.engine.heap.ProcessHeap;
import obligo.engine.store.StateStore;
import obligo.model.Batch;
import obligo.model.Position;
import obligo.model.SavedEpochs;
import obligo.verdicts.pending.PendingInstances;

/**
 * Makes a journal replica's monitors, and tells it what {@link Monitor} does not about the one that
 * runs. Any thread may ask, unless a method says otherwise.
 */
interface NodeCore {
  /** See {@link MonitorThread.Factory}. */
  Monitor start(long term, Inbox inbox, ProcessHeap.Account account, SavedEpochs journal);

  /** Empty until the monitor has heard from the verdict log. */
  Optional<Standing> standing();

  /** Why the monitor has no room for these batches after that position, if that is so. */
  Optional<String> whyNoRoom(List<Batch> more, Position saved);

  /** What is open, once it has recovered. For the monitor's own thread. */
  Optional<PendingInstances> pending();

  /** See {@link obligo.verdicts.LoggedGap#extendTo}. For the monitor's own thread. */
  long logGapBefore(long end);

  /** Where an instance's subformulas were sent. For the monitor's own thread. */
  Travel travel(String rule, long epoch, int index);

  /** What the state store says of an open instance. For the monitor's own thread. */
  default Recollection recall(String rule, long epoch, int index) {
    return Recollection.NONE;
  }

  /** The store of the last monitor. Any thread may read it, and is told if it has been closed. */
  default Optional<StateStore> store() {
    return Optional.empty();
  }
}
