package obligo.testbed.bench.drive;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/** Linux's count of the times that any TCP connection of this machine waited in vain for a peer. */
final class Timeouts {
  /** The kernel waits at least this long. It acknowledges even for a process that is paused. */
  static final long LEAST_MS = 200;

  private Timeouts() {}

  /** Always 0 on other systems. */
  static long count() {
    try {
      List<String> lines = Files.readAllLines(Path.of("/proc/net/netstat"));
      int column = List.of(lines.getFirst().split(" ", -1)).indexOf("TCPTimeouts");
      return column < 0 ? 0 : Long.parseLong(lines.get(1).split(" ", -1)[column]);
    } catch (IOException _) {
      return 0;
    }
  }
}
