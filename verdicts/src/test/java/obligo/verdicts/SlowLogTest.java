package obligo.verdicts;

import static org.assertj.core.api.Assertions.assertThat;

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
  private boolean isShort;
  private boolean isFull;

  private VerdictLogServer serverOnSmallDisks() {
    var partition =
        new Partition() {
          @Override
          public void propose(byte[] command, Consumer<byte[]> onReply) {
            proposedBytes += command.length;
          }

          @Override
          public long archivedBytes() {
            return 3 * proposedBytes;
          }

          @Override
          public boolean isShortOfDisk() {
            return isShort;
          }

          @Override
          public boolean isOutOfDisk() {
            return isFull;
          }
        };
    return new VerdictLogServer(Samples.LAYOUT, 0, 100, 0, partition, Log.GENEROUS, new Deaf());
  }

  @Test
  void recordsUseTheReserveSlowlyAndThoseThatWaitDoNotUseTheLastOfIt() {
    isShort = true;
    var server = serverOnSmallDisks();
    for (long offset = 0; offset < 3 << 20; offset += SEGMENT_BYTES) {
      var segment = new Message.Segment(1, offset, false, 0, new byte[SEGMENT_BYTES]);
      server.receive(0, 0, segment.toBytes(), 0);
    }

    long nowMs = 0;
    while (nowMs < 1000) {
      nowMs = server.step(nowMs);
    }
    assertThat(proposedBytes / SEGMENT_BYTES)
        .as("with their verdicts, in the first second")
        .isEqualTo(3);

    isFull = true;
    long before = proposedBytes;
    server.receive(0, 0, new Message.Superseded(1, 2).toBytes(), nowMs);
    while (nowMs < 3000) {
      nowMs = server.step(nowMs);
    }
    assertThat(proposedBytes - before).as("what came after the records").isBetween(1L, 1000L);
  }

  @Test
  void recordsWaitWhileItsDisksAreNearlyFullAndItSaysSo() {
    isFull = true;
    var server = serverOnSmallDisks();
    byte[] record = new Message.Segment(1, 0, false, 0, new byte[SEGMENT_BYTES]).toBytes();

    server.receive(0, 0, record, 0);
    server.step(100);
    assertThat(proposedBytes).as("its own commands alone").isBetween(1L, 1000L);
    assertThat(server.whyWaiting(100).orElse("")).contains("nearly full");

    isFull = false;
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
