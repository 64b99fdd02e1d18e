package obligo.node.deployment;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicInteger;
import obligo.model.BadInput;
import obligo.node.deployment.ProcessSpec.Ports;

/**
 * Hands out ports. Both plans keep each kind of traffic in a range of its own, below the ports that
 * the kernel gives to outgoing connections: HTTP from 4000, monitoring from 8000 and copies from
 * 12000.
 */
@FunctionalInterface
public interface PortPlan {
  /** The width of each kind's range, and the start of the first. */
  int RANGE = 4000;

  /** Browsers refuse these ports, so the console could not be opened at one. */
  Set<Integer> BAD_FOR_BROWSERS =
      Set.of(4045, 4190, 5060, 5061, 6000, 6566, 6665, 6666, 6667, 6668, 6669, 6679, 6697);

  /** Shared, as a port that one plan has given out still looks free until its process starts. */
  AtomicInteger NEXT_FREE = new AtomicInteger(ThreadLocalRandom.current().nextInt(RANGE));

  /** The ports of one more process on a machine. */
  Ports next(Machine machine);

  /** Counts up on each host: 4000, 8000 and 12000, then 4001, 8001 and 12001, and so on. */
  static PortPlan counting() {
    Map<String, Integer> given = new HashMap<>();
    return machine -> slot(given.merge(machine.host(), 1, Integer::sum) - 1);
  }

  /**
   * Ports that are free on this machine now, from a random start, and that no program has claimed.
   */
  static PortPlan free() {
    return _ -> {
      for (int tried = 0; tried < RANGE; tried++) {
        int slot = Math.floorMod(NEXT_FREE.getAndIncrement(), RANGE);
        Ports ports = slot(slot);
        if (!BAD_FOR_BROWSERS.contains(ports.http())
            && PortClaims.claim(4 * RANGE + slot)
            && isFree(ports.http())
            && isFree(ports.monitoring())
            && isFree(ports.copy())) {
          return ports;
        }
      }
      throw new BadInput("too few ports from 4000 to 15999 are free on this machine");
    };
  }

  private static Ports slot(int slot) {
    return new Ports(RANGE + slot, 2 * RANGE + slot, 3 * RANGE + slot);
  }

  private static boolean isFree(int port) {
    try (var _ = new ServerSocket(port, 1, InetAddress.getLoopbackAddress())) {
      return true;
    } catch (IOException inUse) {
      // The caller tries the next port.
      return false;
    }
  }
}
