package obligo.testbed.bench.gauge;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Set;
import obligo.cli.report.Traffic;
import org.junit.jupiter.api.Test;

class SocketsTest {
  private final Sockets sockets = new Sockets(Set.of(8000), Set.of(12000));

  @Test
  void countsOurProcessesPacketsByPortAndRemembersSocketsThatHaveClosed() {
    sockets.add(
        socket(8000, 40000, 1, 1000) + socket(40001, 12000, 1, 500) + socket(8000, 40002, 2, 9999),
        Set.of(1L));
    assertThat(sockets.add(socket(8000, 40000, 1, 1500) + socket(4000, 40003, 1, 777), Set.of(1L)))
        .isEqualTo(new Traffic(0, 1500 + 520, 500 + 520));
  }

  private static String socket(int port, int peerPort, int pid, int bytes) {
    return "ESTAB 0 0   127.0.0.1:%d   127.0.0.1:%d users:((\"java\",pid=%d,fd=9)) cubic"
            .formatted(port, peerPort, pid)
        + " bytes_sent:%d segs_out:10 segs_in:4 data_segs_out:7\n".formatted(bytes);
  }
}
