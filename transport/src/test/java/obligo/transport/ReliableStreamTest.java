package obligo.transport;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ReliableStreamTest {
  /** These are two million pairs, so a short digest would take some for the same. */
  @Test
  void otherHistoriesDoNotPassByChance() {
    var random = new SplittableRandom(1);

    assertThat(IntStream.range(0, 2_000).map(_ -> digestOfOneMessage(random)))
        .doesNotHaveDuplicates();
  }

  private static int digestOfOneMessage(SplittableRandom random) {
    byte[] message = new byte[20];
    random.nextBytes(message);
    var stream = new ReliableStream();
    stream.receive(new Packet.Segment(0, stream.takenDigest(), true, message));
    stream.deliver(_ -> true, Gossip.NONE, 1);
    return stream.takenDigest();
  }
}
