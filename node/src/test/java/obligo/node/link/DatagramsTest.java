package obligo.node.link;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.net.DatagramSocket;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import obligo.node.Await;
import obligo.transport.Address;
import obligo.transport.Wire;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Datagram sessions on real sockets. */
@Timeout(120)
class DatagramsTest {
  private static final Address B = new Address(1, 0);

  private final Queue<Integer> heard = new ConcurrentLinkedQueue<>();
  private Network network;
  private Links a;
  private Wire wire;
  private int sent;

  @BeforeEach
  void plan(@TempDir Path folder) {
    assumeTrue(Sockets.LINUX);
    network = new Network(folder);
    a = network.links("a");
    wire = listen(a).wire(new Address(0, 0));
  }

  @AfterEach
  void close() {
    network.close();
  }

  @Test
  void aBusyLinkMovesToDatagramsOf47BytesBeyondTheirPayload() {
    listen(network.links("b"));
    sendUntil("datagrams flow", () -> a.traffic().datagrams() > 5);

    Await.until("ten in a row cost 247 bytes each", () -> costOfTen() == 2470);

    assertAllArrivesOnceAndInOrder();
  }

  @Test
  void onlyWhatGoesToAnotherSiteCountsAsCrossing() {
    Links b = network.links("b");
    a.tellSitesBy("b"::equals);
    b.tellSitesBy("c"::equals);
    listen(b);

    sendUntil("datagrams flow", () -> a.traffic().datagrams() > 5);

    Traffic sent = a.traffic();
    // A handshake may be counted before its peer is known, but no datagram can.
    assertThat(sent.crossSiteBytes()).isBetween(47 * sent.datagrams() + 1, sent.bytes());
    assertThat(b.traffic().crossSiteBytes()).isZero();
  }

  @Test
  void aLinkThatExpectsTrafficAgreesOnKeysBeforeItCarriesAnything() {
    a.expectTrafficWith("b"::equals);
    listen(network.links("b"));

    Await.until("a has dialled b", () -> wire.prepare(B));

    // The greeting, two flights of the handshake, and the receipt that opens the session.
    Await.until("a has its keys", () -> a.traffic().messages() >= 4);
  }

  @Test
  void packetsOfEverySizeKeepTheirOrder() {
    listen(network.links("b"));
    sendUntil("datagrams flow", () -> a.traffic().datagrams() > 5);

    IntStream.of(4, DatagramBudget.MAX_FRAME_BYTES, 4, 1 << 20, 4).forEach(this::send);

    assertAllArrivesOnceAndInOrder();
  }

  @Test
  void whenDatagramsVanishTcpCarriesEverything() throws IOException {
    try (var _ = new DatagramSocket(network.address("b"))) {
      listen(network.links("b"));

      sendUntil("a has given up", () -> a.traffic().fallbacks() > 0);
      send(200);

      assertAllArrivesOnceAndInOrder();
      assertThat(a.traffic().datagrams()).isPositive();
    }
  }

  @Test
  void theFirstProbeWaitsForItsSocket() throws IOException {
    try (var _ = new DatagramSocket(network.address("b"))) {
      var _ = new PacketProtocol(network.links("b"), network.seats, (_, _, _) -> {});
      Await.until("a has dialled b", () -> wire.prepare(B));

      a.run(this::sendAtEveryTurn);

      Await.until("a has given up", () -> a.traffic().fallbacks() > 0);
      assertThat(a.traffic().datagrams()).isPositive();
    }
  }

  @Test
  void aPeerThatRestartsGetsNewKeys() {
    Links b = network.links("b");
    listen(b);
    sendUntil("datagrams flow", () -> a.traffic().datagrams() > 5);
    assertAllArrivesOnceAndInOrder();
    b.close();
    Await.until("a has noticed", () -> a.traffic().connections() == 0);
    long before = a.traffic().datagrams();

    listen(network.links("b"));
    sendUntil("datagrams flow again", () -> a.traffic().datagrams() > before + 20);

    assertAllArrivesOnceAndInOrder();
  }

  @Test
  void butNotAtOnceIfItWasOutOfReach() {
    a.expectTrafficWith("b"::equals);
    Links b = network.links("b");
    listen(b);
    sendUntil("datagrams flow", () -> a.traffic().datagrams() > 5);
    b.close();
    Await.until("a has noticed", () -> a.traffic().connections() == 0);
    long dropped = a.traffic().dropped();
    sendUntil("a dial has failed", () -> a.traffic().dropped() > dropped);
    long before = a.traffic().datagrams();
    heard.clear();

    listen(network.links("b"));
    sendUntil("many have arrived", () -> heard.size() > 60);

    assertThat(a.traffic().datagrams()).isEqualTo(before);
  }

  @Test
  void onePortServesManyPeersInBothDirections() {
    listen(network.links("b"));
    Links c = network.links("c");
    Wire fromC = listen(c).wire(new Address(2, 0));
    Wire toC = wire;
    sendUntil("datagrams flow to b", () -> a.traffic().datagrams() > 5);
    assertAllArrivesOnceAndInOrder();
    Await.until("a has dialled c", () -> toC.prepare(new Address(2, 0)));

    wire = (_, packet) -> fromC.send(new Address(0, 0), packet);
    sendUntil("datagrams flow from c", () -> c.traffic().datagrams() > 20);

    assertAllArrivesOnceAndInOrder();
  }

  @Test
  void aPeerWithDatagramsOffIsServedByTcp() {
    listen(network.linksWithoutDatagrams("b"));

    sendUntil("a has offered keys", () -> a.traffic().messages() > sent + 1);
    send(200);

    assertAllArrivesOnceAndInOrder();
    assertThat(a.traffic().datagrams()).isZero();
    assertThat(a.traffic().connections()).isOne();
  }

  private void sendAtEveryTurn() {
    if (a.meter().read().fallbacks() == 0) {
      send(4);
      a.run(this::sendAtEveryTurn);
    }
  }

  private long costOfTen() {
    long before = a.traffic().bytes();
    int last = sent + 10;
    sendUntil("ten have gone", () -> sent == last);
    return a.traffic().bytes() - before;
  }

  private void sendUntil(String what, BooleanSupplier condition) {
    Await.until(
        what,
        () -> {
          send(200);
          return condition.getAsBoolean();
        });
  }

  private void send(int bytes) {
    wire.send(B, ByteBuffer.allocate(bytes).putInt(sent++).array());
  }

  private void assertAllArrivesOnceAndInOrder() {
    Await.until("all has arrived", () -> heard.size() >= sent);
    assertThat(heard).containsExactlyElementsOf(IntStream.range(0, sent).boxed().toList());
  }

  private PacketProtocol listen(Links links) {
    return new PacketProtocol(
        links, network.seats, (_, _, packet) -> heard.add(ByteBuffer.wrap(packet).getInt()));
  }
}
