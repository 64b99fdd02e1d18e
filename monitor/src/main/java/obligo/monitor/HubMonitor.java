package obligo.monitor;

import obligo.verdicts.Partition;

/**
 * The monitor of a partition's leader: registrar, relay, and owner of rules that no event triggers.
 */
public final class HubMonitor implements Monitor {
  public HubMonitor(Seating seating, Partition partition, Wire wire) {}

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
