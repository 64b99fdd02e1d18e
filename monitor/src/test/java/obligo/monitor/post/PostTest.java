package obligo.monitor.post;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.code_intelligence.jazzer.junit.FuzzTest;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import obligo.model.BadInput;
import obligo.monitor.Address;
import obligo.monitor.Deposed;
import org.junit.jupiter.api.Test;

/**
 * Nodes 0 and 1 have hub 4, and nodes 2 and 3 have hub 5. Looks for new packets with JAZZER_FUZZ=1.
 */
class PostTest {
  private static final int NEAR_HUB = 4;
  private static final int FAR_HUB = 5;

  private final PostalNetwork network = new PostalNetwork(0, 0, 1, 1);

  @Test
  void lettersAreReadOnceAndInOrder() {
    for (int number : new int[] {1, 0, 1, 2, 0}) {
      inject(1, 1, number);
    }

    assertThat(network.readBy(0)).containsExactly("0", "1", "2");
  }

  @Test
  void aNodeCannotSpeakAsAnotherButAHubMayRelay() {
    assertThatThrownBy(() -> inject(1, 2, 0)).isInstanceOf(BadInput.class);

    inject(NEAR_HUB, 2, 0);

    assertThat(network.readBy(0)).containsExactly("0");
  }

  @Test
  void aMalformedLetterEndsItsStreamAndIsReported() {
    IntStream.rangeClosed(0, 10).forEach(number -> inject(1, 1, number));

    assertThat(network.readBy(0)).hasSize(9);
    assertThat(network.post(0).spoiled()).isEqualTo(Map.of(1, "no letter says 9"));
  }

  @Test
  void aMalformedMessageForTheLogIsReported() {
    var packet =
        new Packet(Packet.UNNUMBERED, List.of(), Turn.UNTOLD, List.of(new byte[0]), List.of());

    network
        .post(NEAR_HUB)
        .receive(new Address(1, 0), new PacketCodec(6, 1, NEAR_HUB).write(packet));
    network.post(NEAR_HUB).deliver();

    assertThat(network.post(NEAR_HUB).spoiled())
        .isEqualTo(Map.of(1, "a message for the log: it is empty"));
  }

  @Test
  void aDeposedMonitorsLettersAreIgnored() {
    network.post(0).meet(1, 2, 1);

    inject(1, 1, 0);

    assertThat(network.readBy(0)).isEmpty();
  }

  @Test
  void aThinFlowGoesThroughBothHubsAndFallsQuiet() {
    network.write(0, 2, "hello");
    network.run(10_000);

    assertThat(network.readBy(2)).containsExactly("hello");
    assertThat(network.linksUsed()).containsExactlyInAnyOrder("0-4", "4-5", "2-5");
    assertThat(network.isQuiet()).isTrue();
  }

  @Test
  void aSilentHubAtEitherEndIsPassedWithinASecond() {
    for (int hub : new int[] {NEAR_HUB, FAR_HUB}) {
      PostalNetwork broken = new PostalNetwork(0, 0, 1, 1);
      broken.lose((from, to) -> from == hub || to == hub);
      broken.write(0, 2, "hello");
      broken.run(700);

      assertThat(broken.readBy(2)).as("without hub %d", hub).containsExactly("hello");
    }
  }

  @Test
  void onceAHubIsKnownToBeSilentNoLetterWaitsForIt() {
    network.lose((from, to) -> from == FAR_HUB || to == FAR_HUB);
    network.write(0, 2, "first");
    network.run(700);

    network.write(1, 3, "second");
    network.run(100);

    assertThat(network.readBy(3)).containsExactly("second");
  }

  @Test
  void lettersLostOnTheirLastHopAreSentAgainByTheHub() {
    network.lose((_, to) -> to == 2);
    network.write(0, 2, "hello");
    network.run(200);
    network.write(1, 2, "again");
    network.run(1_000);
    network.lose((_, _) -> false);
    network.run(900);
    assertThat(network.readBy(2)).containsExactlyInAnyOrder("hello", "again");
  }

  @Test
  void aHubGivesUpOnANodeThatStaysAwayAndTheWriterTakesOver() {
    network.lose((_, to) -> to == 2);
    network.write(0, 2, "hello");
    network.run(6_000);
    assertThat(network.post(FAR_HUB).flush()).isEqualTo(Peer.NEVER);
    network.lose((_, _) -> false);
    network.run(1_000);
    assertThat(network.readBy(2)).containsExactly("hello");
  }

  @Test
  void aLetterThatALostHubHadVouchedForGoesAgainAsSoonAsItHasASuccessor() {
    network.lose((from, to) -> from == FAR_HUB && to == 2);
    network.write(0, 2, "hello");
    network.run(1_000);
    network.lose((_, _) -> false);
    network.replace(FAR_HUB);
    network.run(200);
    assertThat(network.readBy(2)).containsExactly("hello");
  }

  @Test
  void aDetourEndsSoonAfterTheTroubleDoes() {
    network.lose((from, to) -> from == FAR_HUB && to == 2);
    converse(6);
    assertThat(network.linksUsed()).contains("2-4");
    network.lose((_, _) -> false);
    converse(10);

    network.linksUsed().clear();
    converse(2);

    assertThat(network.linksUsed()).containsExactlyInAnyOrder("0-4", "4-5", "2-5");
  }

  @FuzzTest(maxDuration = "60s")
  void anyPacketIsTakenOrRefused(byte[] packet) {
    Post post = new PostalNetwork(0, 0, 1, 1).post(NEAR_HUB);
    try {
      post.receive(new Address(FAR_HUB, 0), packet);
      post.deliver();
      post.flush();
    } catch (BadInput | Deposed _) {
      // The two ways in which a packet may be refused.
    }
  }

  private void converse(int seconds) {
    for (int i = 0; i < 5 * seconds; i++) {
      network.write(0, 2, "ask");
      network.run(100);
      network.write(2, 0, "answer");
      network.run(100);
    }
  }

  private void inject(int sender, int origin, int number) {
    Stream.Piece piece = new Stream.Piece(number, true, new byte[] {(byte) ('0' + number)});
    Parcel parcel = new Parcel(origin, 0, 1, 1, Parcel.Handling.PLAIN, Parcel.ABSENT, piece);
    Packet packet =
        new Packet(Packet.UNNUMBERED, List.of(), Turn.UNTOLD, List.of(), List.of(parcel));
    network.post(0).receive(new Address(sender, 0), new PacketCodec(6, sender, 0).write(packet));
    network.post(0).deliver();
  }
}
