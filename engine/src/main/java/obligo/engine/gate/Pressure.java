package obligo.engine.gate;

import obligo.engine.heap.KeyRoom;
import obligo.model.Epochs;

/**
 * What the {@link IngestGate} must know of a node's monitor.
 *
 * @param isAwaited whether an instance, here or elsewhere, may be waiting for this node's next
 *     epochs
 * @param workingOn the first epoch that it has yet to start, if it is working flat out. Otherwise
 *     {@link Epochs#FOREVER}
 */
public record Pressure(KeyRoom keys, Overflow instances, boolean isAwaited, long workingOn) {
  public static final Pressure NONE =
      new Pressure(KeyRoom.PLENTY, Overflow.NONE, false, Epochs.FOREVER);
}
