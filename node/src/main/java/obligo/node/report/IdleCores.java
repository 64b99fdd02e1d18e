package obligo.node.report;

import java.io.IOException;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;

/**
 * Measures how much of their time the cores that this process may use have been idle, less what a
 * virtual machine's host has taken from them. Such a host is slow to wake an idle core, too.
 */
final class IdleCores {
  private static final String ALLOWED = "Cpus_allowed:";

  /** The columns after these count a guest's time again. */
  private static final int COLUMNS = 8;

  private static final int IDLE = 3;
  private static final int WAITING_FOR_A_DISK = 4;
  private static final int STOLEN = 7;

  private final Path proc;
  private long idleTicks;
  private long allTicks;

  IdleCores(Path proc) {
    this.proc = proc;
  }

  /** Since the last call. Where Linux does not say, all of it. */
  double takeShare() {
    long idle = 0;
    long all = 0;
    try {
      BigInteger allowed = allowed();
      for (String line : Files.readAllLines(proc.resolve("stat"))) {
        List<String> words = List.of(line.split(" ", -1));
        String name = words.getFirst();
        if (name.startsWith("cpu")
            && !name.equals("cpu")
            && allowed.testBit(Integer.parseInt(name.substring("cpu".length())))) {
          long[] ticks = words.stream().skip(1).limit(COLUMNS).mapToLong(Long::parseLong).toArray();
          idle += ticks[IDLE] + ticks[WAITING_FOR_A_DISK] - ticks[STOLEN];
          all += Arrays.stream(ticks).sum();
        }
      }
    } catch (IOException _) {
      // Only Linux has these files.
      return 1;
    }
    double share = all > allTicks ? (double) (idle - idleTicks) / (all - allTicks) : 1;
    idleTicks = idle;
    allTicks = all;
    return share;
  }

  private BigInteger allowed() throws IOException {
    return Files.readAllLines(proc.resolve("self/status")).stream()
        .filter(line -> line.startsWith(ALLOWED))
        .map(line -> new BigInteger(line.substring(ALLOWED.length()).strip().replace(",", ""), 16))
        .findAny()
        .orElse(BigInteger.ZERO);
  }
}
