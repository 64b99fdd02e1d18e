package obligo.node.report;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;

/** What this process has taken of its machine. Memory reads as 0 where there is no /proc. */
public record Usage(double cpuS, double rssMib, double maxRssMib) {
  public static Usage now() {
    Duration cpu = ProcessHandle.current().info().totalCpuDuration().orElse(Duration.ZERO);
    return new Usage(cpu.toMillis() / 1000.0, mib("VmRSS:"), mib("VmHWM:"));
  }

  private static double mib(String label) {
    try {
      return Files.readAllLines(Path.of("/proc/self/status")).stream()
          .filter(line -> line.startsWith(label))
          .mapToDouble(line -> Long.parseLong(line.replaceAll("\\D", "")) / 1024.0)
          .sum();
    } catch (IOException notLinux) {
      // Only Linux has this file, and elsewhere memory is not reported.
      return 0;
    }
  }
}
