package obligo.verdicts;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Owners go on sending records while the log commits nothing. */
class SlowLogTest {
  private static final int SEGMENT_BYTES = 1 << 18;

  private static final class Deaf implements VerdictLogServer.Listener {
    @Override
    public void send(int owner, int replica, byte[] message, boolean urgent) {}

    @Override
    public void sendToEveryReplica(int to, byte[] message) {}

    @Override
    public void leased(int owner, int replica, long fencingToken) {}
  }

  private long proposedBytes;

  @ParameterizedTest
  @CsvSource({"0, 4", "6, 6", "1000, 16"})
  void whatWaitsForTheLogGoesWithTheRoomButHoldsOneOwnersWindow(long roomMib, long expectedMib) {
    Partition stalled = (command, _) -> proposedBytes += command.length;
    var server =
        new VerdictLogServer(
            Samples.LAYOUT, 0, 100, roomMib << 20, stalled, Log.GENEROUS, new Deaf());

    for (long offset = 0; offset < 32 << 20; offset += SEGMENT_BYTES) {
      var segment = new Message.Segment(1, offset, false, 0, new byte[SEGMENT_BYTES]);
      server.receive(0, 0, segment.toBytes(), 0);
    }

    assertThat(proposedBytes >> 20).isEqualTo(expectedMib);
  }
}
