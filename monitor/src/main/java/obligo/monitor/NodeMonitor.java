package obligo.monitor;

import obligo.model.SavedEpochs;

/**
 * A ledger node's monitor: the owner of what its events trigger, and the settler of what they
 * prove.
 */
public final class NodeMonitor implements Monitor {
  public NodeMonitor(Seating seating, SavedEpochs journal, Wire wire) {}

  /** Whether ingest should be refused, because too many instances are open. Any thread may ask. */
  public boolean overloaded() {
    return false;
  }

  @Override
  public void receive(Address from, byte[] packet) {}

  @Override
  public long step(long nowMs) {
    return nowMs + 100;
  }

  @Override
  public MonitorStatus status() {
    return new MonitorStatus(false, -1, 0, false, java.util.List.of());
  }
}
