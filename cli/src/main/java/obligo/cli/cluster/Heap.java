package obligo.cli.cluster;

import com.sun.management.HotSpotDiagnosticMXBean;
import com.sun.management.OperatingSystemMXBean;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import obligo.node.deployment.Deployment;
import obligo.node.deployment.ProcessSpec;

/**
 * Chooses a process's collector and the size of its heap, from what its machine has.
 *
 * @param hasShenandoah not every build of Java does
 */
record Heap(int cores, long memoryMib, boolean hasShenandoah, boolean hasHugePages) {
  private static final long LEAST_LIMIT_MIB = 3 * 1024;
  private static final long MOST_LIMIT_MIB = 8 * 1024;
  private static final long ROOMY_MACHINE_MIB = 6 * 1024;

  /** With more, G1 has threads enough to keep its pauses short. */
  private static final int FEW_CORES = 4;

  /**
   * Events live for seconds, so nearly all are promoted and then die. Left to itself, any collector
   * fills the heap to its limit with them; these settings keep the heap near what is alive. Marking
   * must begin below the share that is kept in use (35% against 45%), or a heap that has once grown
   * never shrinks.
   */
  private static final List<String> ELASTIC =
      List.of(
          "-XX:+UseG1GC",
          "-XX:MaxGCPauseMillis=30",
          "-XX:GCTimeRatio=1",
          "-XX:-G1UseAdaptiveIHOP",
          "-XX:InitiatingHeapOccupancyPercent=35",
          "-XX:MinHeapFreeRatio=20",
          "-XX:MaxHeapFreeRatio=55");

  /** It does not pause, but it uses all the heap that it may, so that is fixed. */
  private static final List<String> PAUSELESS =
      List.of(
          "-XX:+UseShenandoahGC", "-XX:ShenandoahGCMode=generational", "-Xms2300m", "-Xmx2300m");

  static Heap here() {
    var system = ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class);
    return new Heap(
        Runtime.getRuntime().availableProcessors(),
        system.getTotalMemorySize() >> 20,
        hasOption("ShenandoahGCMode"),
        Files.isDirectory(Path.of("/sys/kernel/mm/transparent_hugepage")));
  }

  /** The option that bounds any process's heap, unless a later one does. */
  String limit() {
    return "-Xmx" + Math.clamp(memoryMib / 2, LEAST_LIMIT_MIB, MOST_LIMIT_MIB) + "m";
  }

  /**
   * Most processes begin small and may grow large, since any replica may take over from a busy
   * node. A busy node that has no busy neighbour gets its memory at the start: a burst leaves no
   * time to fetch it.
   */
  List<String> optionsFor(ProcessSpec process, List<ProcessSpec> onMachine) {
    boolean hasRoom =
        process.role() == Deployment.Role.NODE
            && memoryMib >= ROOMY_MACHINE_MIB
            && onMachine.stream().filter(ProcessSpec::busy).toList().equals(List.of(process));
    List<String> options = new ArrayList<>();
    if (!hasRoom) {
      options.addAll(ELASTIC);
      options.add("-XX:MaxTenuringThreshold=1");
      options.add(process.busy() ? "-Xms256m" : "-Xms96m");
      return options;
    }
    if (hasShenandoah && cores <= FEW_CORES) {
      options.addAll(PAUSELESS);
    } else {
      options.addAll(ELASTIC);
      options.addAll(List.of("-XX:MaxTenuringThreshold=0", "-Xms2g"));
    }
    options.add("-XX:+AlwaysPreTouch");
    if (hasHugePages) {
      options.add("-XX:+UseTransparentHugePages");
    }
    return options;
  }

  private static boolean hasOption(String name) {
    try {
      var _ = ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class).getVMOption(name);
      return true;
    } catch (IllegalArgumentException _) {
      // This is how the JVM says that it has no such option.
      return false;
    }
  }
}
