package obligo.cli.cluster;

import com.sun.management.OperatingSystemMXBean;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import obligo.node.deployment.Deployment;
import obligo.node.deployment.ProcessSpec;

/** Chooses the size of a process's heap, and how it is collected, from what its machine has. */
record Heap(long memoryMib, boolean hasHugePages) {
  private static final long LEAST_LIMIT_MIB = 3 * 1024;
  private static final long MOST_LIMIT_MIB = 8 * 1024;

  /** What an ordinary process takes at the start. Under 5,000 rules it keeps a quarter alive. */
  private static final long ORDINARY_MIB = 256;

  /** For each unit of a busy process's weight: the least that is worth taking, and the most. */
  private static final long LEAST_RESERVED_MIB = 400;

  private static final long MOST_RESERVED_MIB = 800;

  /** A busy node takes this many times as much, and a busy replica of the log more still. */
  private static final int BUSY_WEIGHT = 3;

  private static final int BUSY_LOG_WEIGHT = 5;

  /** The young space, for each unit of weight. A larger one promotes less, but pauses longer. */
  private static final int YOUNG_MIB = 80;

  /**
   * Events live for seconds, so nearly all are promoted and then die. Left to itself, any collector
   * fills the heap to its limit with them; these settings keep the heap near what is alive. Marking
   * must begin below the share that is kept in use (35% against 45%), or a heap that has once grown
   * never shrinks.
   */
  private static final List<String> COLLECTOR =
      List.of(
          "-XX:+UseG1GC",
          "-XX:MaxGCPauseMillis=30",
          "-XX:GCTimeRatio=1",
          "-XX:-G1UseAdaptiveIHOP",
          "-XX:InitiatingHeapOccupancyPercent=35",
          "-XX:MinHeapFreeRatio=20",
          "-XX:MaxHeapFreeRatio=55",
          "-XX:MaxTenuringThreshold=1");

  /**
   * Fresh memory can cost milliseconds a megabyte on a virtual machine, and a heap grows during a
   * pause. So it is touched at the start, and a few slow pauses are no reason to grow it.
   */
  private static final List<String> RESERVED =
      List.of(
          "-XX:+AlwaysPreTouch",
          "-XX:+UnlockExperimentalVMOptions",
          "-XX:G1ExpandByPercentOfAvailable=0");

  /**
   * A busy monitor writes to the same old objects again and again. If G1 cleans their cards between
   * pauses, each such write takes the slow path of its barrier.
   */
  private static final List<String> FEW_BARRIERS =
      List.of(
          "-XX:+UnlockDiagnosticVMOptions",
          "-XX:-G1UseConcRefinement",
          "-XX:MaxTenuringThreshold=0");

  static Heap here() {
    var system = ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class);
    return new Heap(
        system.getTotalMemorySize() >> 20,
        Files.isDirectory(Path.of("/sys/kernel/mm/transparent_hugepage")));
  }

  /** The option that bounds any process's heap, unless a later one does. */
  String limit() {
    return "-Xmx" + Math.clamp(memoryMib / 2, LEAST_LIMIT_MIB, MOST_LIMIT_MIB) + "m";
  }

  /**
   * Any heap may grow to the limit, since any replica may take over from a busy node. Where load is
   * expected, a machine's processes share out up to half its memory at the start: a burst leaves no
   * time to fetch it. Elsewhere they begin small.
   */
  List<String> optionsFor(ProcessSpec process, List<ProcessSpec> onMachine, boolean expectsLoad) {
    List<String> options = new ArrayList<>(COLLECTOR);
    long shareMib =
        Math.min(
            MOST_RESERVED_MIB, memoryMib / 2 / onMachine.stream().mapToInt(Heap::weight).sum());
    if (!expectsLoad || shareMib < LEAST_RESERVED_MIB) {
      options.add(process.busy() ? "-Xms256m" : "-Xms96m");
      return options;
    }
    options.addAll(RESERVED);
    options.add("-Xms" + (process.busy() ? shareMib * weight(process) : ORDINARY_MIB) + "m");
    options.add("-Xmn" + YOUNG_MIB * weight(process) + "m");
    if (process.busy()) {
      options.addAll(FEW_BARRIERS);
    }
    if (hasHugePages) {
      options.add("-XX:+UseTransparentHugePages");
    }
    return options;
  }

  private static int weight(ProcessSpec process) {
    int busy = process.role() == Deployment.Role.LOG ? BUSY_LOG_WEIGHT : BUSY_WEIGHT;
    return process.busy() ? busy : 1;
  }
}
