package obligo.verdicts;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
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

  @Test
  void recordsWaitWhileItsDisksAreNearlyFullAndItSaysSo() {
    var isFull = new AtomicBoolean(true);
    var partition =
        new Partition() {
          @Override
          public void propose(byte[] command, Consumer<byte[]> onReply) {
            proposedBytes += command.length;
          }

          @Override
          public boolean isOutOfDisk() {
            return isFull.get();
          }
        };
    var server =
        new VerdictLogServer(Samples.LAYOUT, 0, 100, 0, partition, Log.GENEROUS, new Deaf());
    byte[] record = new Message.Segment(1, 0, false, 0, new byte[SEGMENT_BYTES]).toBytes();

    server.receive(0, 0, record, 0);
    server.step(100);
    assertThat(proposedBytes).as("its own commands alone").isBetween(1L, 1000L);
    assertThat(server.whyWaiting(100).orElse("")).contains("nearly full");

    isFull.set(false);
    server.receive(0, 0, record, 200);
    server.step(300);
    assertThat(proposedBytes).isGreaterThan(SEGMENT_BYTES);
  }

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
