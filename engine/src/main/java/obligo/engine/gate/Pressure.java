package obligo.engine.gate;

import obligo.engine.heap.KeyRoom;

/**
 * What the {@link IngestGate} must know of a node's monitor.
 *
 * @param isAwaited whether an instance, here or elsewhere, may be waiting for this node's next
 *     epochs
 */
public record Pressure(KeyRoom keys, Overflow instances, boolean isAwaited) {
  public static final Pressure NONE = new Pressure(KeyRoom.PLENTY, Overflow.NONE, false);
}
