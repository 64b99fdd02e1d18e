package obligo.node.link;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import javax.net.ssl.SSLException;
import obligo.model.BadInput;
import obligo.node.link.VirtualSessions.End;
import obligo.node.security.Identity;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DatagramSessionTest {
  private static final int TRIP_MS = 2 * VirtualSessions.ONE_WAY_MS;

  private static Network network;
  private static Credentials ofA;
  private static Credentials ofB;

  private final VirtualSessions sessions;
  private final End a;
  private final End b;

  DatagramSessionTest() throws SSLException {
    sessions = new VirtualSessions(ofA, ofB);
    a = sessions.a;
    b = sessions.b;
  }

  @BeforeAll
  static void certify(@TempDir Path folder) {
    network = new Network(folder);
    ofA = new Credentials(Identity.load(network.secrets, "a"), Network.DIGEST);
    ofB = new Credentials(Identity.load(network.secrets, "b"), Network.DIGEST);
  }

  @Test
  void aConversationTakesOneDatagramForEachFrameAndNothingElse() {
    converse(10, 300);
    a.forget();

    converse(20, 300);

    assertThat(a.datagrams).hasSize(20).allMatch(it -> it.length == 300 + 19);
    assertThat(a.streamed).isZero();
    sessions.assertAllArrivesOnceAndInOrder();
  }

  @Test
  void aSteadyFlowOneWayGetsADatagramBackForEveryFiveOrSixFrames() {
    flowOneWay(30);
    a.forget();
    b.forget();

    flowOneWay(100);

    assertThat(b.datagrams).hasSizeBetween(16, 20);
    assertThat(a.streamed + b.streamed).isZero();
  }

  @Test
  void aLongFrameIsCutToFitThePathAndBulkTakesTheConnection() {
    converse(10, 300);
    a.forget();

    a.send(5000);
    assertThat(a.datagrams).hasSize(4).allMatch(it -> it.length <= VirtualSessions.PATH_BYTES);
    a.send(100_000);
    a.send(10);

    assertThat(a.datagrams).hasSize(4);
    sessions.assertAllArrivesOnceAndInOrder();
  }

  @Test
  void aFloodTakesTheConnection() {
    converse(10, 300);
    a.forget();

    for (int frame = 0; frame < 2000; frame++) {
      a.send(1000);
      sessions.pass(2);
    }

    assertThat(a.datagrams).hasSizeLessThanOrEqualTo(DatagramSession.WINDOW);
    sessions.assertAllArrivesOnceAndInOrder();
  }

  @Test
  void aLostLastDatagramGoesAgainAfter280MsAndARoundTrip() {
    converse(10, 300);
    a.fate = _ -> List.of();

    a.send(300);

    sessions.assertAllArrivesOnceAndInOrder();
    assertThat(a.longestDelayMs).isEqualTo(280 + TRIP_MS + VirtualSessions.ONE_WAY_MS);
  }

  @Test
  void aHoleIsFilledOneRoundTripAfterItShows() {
    converse(10, 300);
    a.fate = _ -> List.of();
    a.send(300);
    a.fate = VirtualSessions.PUNCTUAL;
    sessions.pass(30);

    a.send(300);

    sessions.assertAllArrivesOnceAndInOrder();
    assertThat(a.longestDelayMs).isEqualTo(30 + TRIP_MS + VirtualSessions.ONE_WAY_MS);
  }

  @Test
  void aPathThatNeverCarriesDatagramsDelaysNothingAndIsTriedEverLessOften() {
    a.fate = _ -> List.of();

    converse(1500, 300);

    assertThat(a.datagrams).hasSizeLessThan(12);
    assertThat(a.longestDelayMs).isEqualTo(VirtualSessions.ONE_WAY_MS);
    sessions.assertAllArrivesOnceAndInOrder();
  }

  @Test
  void aPathThatBeginsToDropLongDatagramsCostsTimeOnceAndIsUsedAgainWhenItHeals() {
    converse(10, 1000);
    a.fate = it -> it.length > 600 ? List.of() : List.of(0);
    converse(5, 1000);
    assertThat(a.longestDelayMs).isBetween(280L, 550L + 2 * TRIP_MS);
    a.forget();

    converse(500, 1000);
    assertThat(a.longestDelayMs).isEqualTo(VirtualSessions.ONE_WAY_MS);

    a.fate = VirtualSessions.PUNCTUAL;
    converse(400, 1000);
    a.forget();
    converse(10, 1000);
    assertThat(a.datagrams).hasSize(10);
    sessions.assertAllArrivesOnceAndInOrder();
  }

  @Test
  void replayedAlteredAndReflectedDatagramsChangeNothing() {
    converse(300, 100);
    List<byte[]> forgeries = new ArrayList<>(a.datagrams);
    forgeries.addAll(b.datagrams);
    a.fate = _ -> List.of(5);
    a.send(100);
    byte[] genuine = a.datagrams.getLast();
    for (int bit = 0; bit < 8 * genuine.length; bit++) {
      forgeries.add(genuine.clone());
      forgeries.getLast()[bit / 8] ^= (byte) (1 << (bit % 8));
    }
    for (int length = 0; length < genuine.length; length++) {
      forgeries.add(Arrays.copyOf(genuine, length));
    }
    forgeries.add(Arrays.copyOf(genuine, 65_000));
    a.forget();
    b.forget();

    forgeries.forEach(forgery -> b.session.receiveDatagram(forgery, sessions.nowMs));

    assertThat(b.arrived).hasSize(300);
    converse(10, 100);
    assertThat(a.losses + b.losses).isZero();
    assertThat(List.of(a.streamed, b.streamed))
        .as("the connection's turn of the minute")
        .containsOnly(1);
    sessions.assertAllArrivesOnceAndInOrder();
  }

  @Test
  void aReceiptForWhatWasNeverSentIsRefused() {
    byte[] receipt = ByteBuffer.allocate(9).putLong(7).array();

    assertThatThrownBy(() -> a.session.receiveControl(ControlFrame.RECEIPT, receipt, 0))
        .isInstanceOf(BadInput.class);
  }

  @Test
  void aCertificateOfAnotherAuthorityGetsNoKeys(@TempDir Path elsewhere) {
    var stranger =
        new Credentials(Identity.load(network.certified(elsewhere), "a"), Network.DIGEST);

    assertThatThrownBy(() -> new VirtualSessions(stranger, ofB)).isInstanceOf(SSLException.class);
    assertThatThrownBy(() -> new VirtualSessions(ofB, stranger)).isInstanceOf(SSLException.class);
  }

  @Test
  void framesArriveOnceAndInOrderWhateverIsLostRepeatedOrDelayed() throws SSLException {
    long firstSeed = new Random().nextInt(1_000_000);
    int datagrams = 0;
    for (long seed = firstSeed; seed < firstSeed + 20; seed++) {
      VirtualSessions rough = new VirtualSessions(ofA, ofB);
      try {
        datagrams += runRoughly(rough, new Random(seed));
      } catch (AssertionError | RuntimeException failure) {
        throw new AssertionError("seed " + seed, failure);
      }
    }
    assertThat(datagrams).as("from seed " + firstSeed).isGreaterThan(2000);
  }

  private static int runRoughly(VirtualSessions sessions, Random dice) {
    for (int spell = 0; spell < 20; spell++) {
      for (End end : List.of(sessions.a, sessions.b)) {
        int percent = new int[] {0, 0, 0, 1, 5, 30, 100}[dice.nextInt(7)];
        end.fate = _ -> dice.nextInt(100) < percent ? mishap(dice) : List.of(0);
        end.streamDelayMs = dice.nextInt(4) == 0 ? dice.nextInt(2000) : 0;
      }
      int gapMs = 1 << dice.nextInt(3, 11);
      int fromAPercent = dice.nextInt(101);
      for (int frame = 0; frame < 100; frame++) {
        End from = dice.nextInt(100) < fromAPercent ? sessions.a : sessions.b;
        from.send(dice.nextInt(dice.nextInt(50) == 0 ? 20_000 : 1600));
        sessions.pass(dice.nextInt(gapMs));
      }
    }
    sessions.assertAllArrivesOnceAndInOrder();
    return sessions.a.datagrams.size() + sessions.b.datagrams.size();
  }

  private static List<Integer> mishap(Random dice) {
    return dice.ints(dice.nextInt(3), 0, 1 << dice.nextInt(16)).boxed().toList();
  }

  private void flowOneWay(int frames) {
    for (int frame = 0; frame < frames; frame++) {
      a.send(300);
      sessions.pass(100);
    }
  }

  /** Each end sends a frame every 200 ms, by turns. */
  private void converse(int rounds, int bytes) {
    for (int round = 0; round < rounds; round++) {
      a.send(bytes);
      sessions.pass(100);
      b.send(bytes);
      sessions.pass(100);
    }
  }
}
