package obligo.node.link;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.function.UnaryOperator.identity;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.DataInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Path;
import java.security.KeyStore;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicReference;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManagerFactory;
import javax.net.ssl.X509TrustManager;
import obligo.model.BadInput;
import obligo.node.Await;
import obligo.node.security.Identity;
import obligo.storage.Transport;
import obligo.transport.Address;
import obligo.transport.Wire;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

@Timeout(120)
class LinksTest {
  private static final Address A = new Address(0, 0);
  private static final Address B = new Address(1, 0);
  private static final RpcProtocol.Service ECHO =
      (_, request) -> CompletableFuture.completedFuture(request);

  private record Heard(Address from, Address to, String text) {}

  private final Queue<Heard> heard = new ConcurrentLinkedQueue<>();
  private Network network;

  @BeforeEach
  void plan(@TempDir Path folder) {
    network = new Network(folder);
  }

  @AfterEach
  void close() {
    network.close();
  }

  @Test
  void aPacketForEverySeatReachesEachWithItsSender() {
    PacketProtocol a = packets(network.links("a"));
    packets(network.links("b"));
    packets(network.links("c"));

    a.wire(A).send(new Address(1, Address.EVERY_REPLICA), bytes("hello"));

    Await.until("all three have heard", () -> heard.size() == 3);
    assertThat(heard)
        .containsExactlyInAnyOrder(
            new Heard(A, B, "hello"),
            new Heard(A, new Address(1, 1), "hello"),
            new Heard(A, new Address(1, 2), "hello"));
  }

  @Test
  void preparingConnectsWithoutAPacketAndSaysNoAgainOnceThePeerHasGone() {
    Wire wire = packets(network.links("a")).wire(A);
    assertThat(wire.prepare(B)).isFalse();

    Links b = network.links("b");
    packets(b);
    Await.until("it is connected", () -> wire.prepare(B));
    assertThat(heard).isEmpty();

    b.close();
    Await.until("it is not", () -> !wire.prepare(B));
  }

  @Test
  void aRevokedPeerIsCutOffUntilItHasItsNewCertificate() throws Exception {
    Links a = network.links("a");
    Links b = network.links("b");
    packets(a);
    Wire wire = packets(b).wire(B);
    wire.send(A, bytes("before"));
    Await.until("it is heard", () -> heard.size() == 1);

    Identity stolen = Identity.load(network.secrets, "b");
    network.secrets.revokeAndRenew(List.of(network.deployment.process("b")));
    a.credentials().use(Identity.load(network.secrets, "a"));
    wire.send(A, bytes("on the old connection"));
    Await.until("it is cut off", () -> b.traffic().connections() == 0);
    var managers = Identity.load(network.secrets, "a").trust().managers().getTrustManagers();
    assertThatThrownBy(
            () ->
                ((X509TrustManager) managers[0])
                    .checkClientTrusted(new X509Certificate[] {stolen.certificate()}, "EC"))
        .hasMessageContaining("revoked");

    b.credentials().use(Identity.load(network.secrets, "b"));
    Await.until("it is connected", () -> wire.prepare(A));
    wire.send(A, bytes("after"));
    Await.until("it is heard again", () -> heard.size() == 2);
    assertThat(heard).extracting(Heard::text).containsExactly("before", "after");
  }

  @Test
  void whenBothEndsDialAtOnceOneConnectionStaysAndNothingIsLost() {
    Links a = network.links("a");
    Links b = network.links("b");
    Wire fromA = packets(a).wire(A);
    Wire fromB = packets(b).wire(B);

    fromA.send(B, bytes("ping"));
    fromB.send(A, bytes("pong"));

    Await.until("both have heard", () -> heard.size() == 2);
    Await.until(
        "one is left", () -> a.traffic().connections() == 1 && b.traffic().connections() == 1);
  }

  @Test
  void aPeerThatCannotBeDialledIsAskedToDial() {
    Links a = network.links("a", network.secrets, Network.DIGEST, it -> it.equals("b") ? "c" : it);
    Links b = network.links("b");
    a.askForCallsBy(_ -> b.dialAnew("a"));
    Wire wire = packets(a).wire(A);
    packets(b);

    Await.until(
        "it is heard",
        () -> {
          wire.send(B, bytes("hello"));
          return !heard.isEmpty();
        });
  }

  @Test
  void theMeterCountsHeadersAndAcknowledgements() {
    assumeTrue(Sockets.LINUX);
    Links a = network.linksWithoutDatagrams("a");
    Links b = network.linksWithoutDatagrams("b");
    Wire wire = packets(a).wire(A);
    packets(b);
    wire.send(B, bytes("first"));
    Await.until("it is connected", () -> heard.size() == 1);
    Traffic before = a.traffic();
    long acknowledged = b.traffic().segments();

    for (int sent = 2; sent <= 21; sent++) {
      int count = sent;
      wire.send(B, new byte[100]);
      Await.until("it has arrived", () -> heard.size() == count);
    }

    Traffic after = a.traffic();
    assertThat(after.messages() - before.messages()).isEqualTo(20);
    // 100 of payload, 2 of framing, 22 of TLS, and 40 or 52 of TCP and IP.
    assertThat((after.bytes() - before.bytes()) / 20).isBetween(164L, 200L);
    Await.until("b has acknowledged", () -> b.traffic().segments() > acknowledged);
  }

  @Test
  void callsOfEverySizeGetTheirOwnReplies() {
    RpcProtocol a = calls(network.links("a"), ECHO);
    calls(network.links("b"), ECHO);
    Random random = new Random(1);
    List<byte[]> requests = new ArrayList<>();
    for (int length : new int[] {0, 1, 127, 128, 70_000, Transport.MAX_MESSAGE_BYTES}) {
      requests.add(new byte[length]);
      random.nextBytes(requests.getLast());
    }

    var replies = requests.stream().map(request -> a.call("b", 0, request)).toList();

    for (int i = 0; i < requests.size(); i++) {
      assertThat(replies.get(i).join()).isEqualTo(requests.get(i));
    }
  }

  @Test
  void theServiceLearnsItsCallerAndTheCallerItsFailure() {
    RpcProtocol a = calls(network.links("a"), ECHO);
    calls(
        network.links("b"),
        (caller, _) -> CompletableFuture.failedFuture(new BadInput("not for " + caller)));

    assertThatThrownBy(a.call("b", 0, bytes("?"))::join).hasRootCauseMessage("b: not for a");
  }

  @Test
  void callsFailWhileAProcessIsDownAndWorkWhenItIsBack() {
    RpcProtocol a = calls(network.links("a"), ECHO);
    Links b = network.links("b");
    CompletableFuture<Void> asked = new CompletableFuture<>();
    calls(
        b,
        (_, _) -> {
          asked.complete(null);
          return new CompletableFuture<>();
        });
    CompletableFuture<byte[]> unanswered = a.call("b", 0, bytes("?"));
    asked.join();

    b.close();
    assertUnreachable(unanswered);
    assertUnreachable(a.call("b", 0, bytes("?")));

    calls(network.links("b"), ECHO);
    assertThat(a.call("b", 0, bytes("again")).join()).isEqualTo(bytes("again"));
  }

  @Test
  void aPeerThatStopsReadingCostsABoundedBuffer() {
    Links a = network.links("a");
    Wire wire = packets(a).wire(A);
    CountDownLatch release = new CountDownLatch(1);
    CompletableFuture<Void> stuck = new CompletableFuture<>();
    var _ =
        new PacketProtocol(
            network.links("b"),
            network.seats,
            (_, _, _) -> {
              stuck.complete(null);
              Await.until("the test is over", () -> release.getCount() == 0);
            });
    wire.send(B, bytes("first"));
    stuck.join();

    for (int sent = 0; sent < 50; sent++) {
      wire.send(B, new byte[1 << 20]);
    }

    assertThat(a.traffic().dropped()).isGreaterThan(25);
    release.countDown();
  }

  @Test
  void aCertificateOfAnotherAuthorityIsRefused(@TempDir Path elsewhere) {
    calls(network.links("b"), ECHO);
    RpcProtocol stranger =
        calls(network.links("a", network.certified(elsewhere), Network.DIGEST, identity()), ECHO);

    assertUnreachable(stranger.call("b", 0, bytes("?")));
  }

  @Test
  void aClientWithNoCertificateIsRefused() throws Exception {
    calls(network.links("b"), ECHO);
    var trust = Identity.load(network.secrets, "a").trust().authorities().getFirst();
    var store = KeyStore.getInstance("JKS");
    store.load(null, null);
    store.setCertificateEntry("authority", trust);
    var managers = TrustManagerFactory.getInstance("PKIX");
    managers.init(store);
    var context = SSLContext.getInstance("TLSv1.3");
    context.init(null, managers.getTrustManagers(), null);
    var address = network.address("b");

    try (Socket socket =
        context.getSocketFactory().createSocket(address.getAddress(), address.getPort())) {
      assertThatThrownBy(() -> new DataInputStream(socket.getInputStream()).readByte())
          .isInstanceOf(IOException.class);
    }
  }

  @Test
  void connectionsThatNeverShakeHandsGiveWayToAPeer() throws IOException {
    calls(network.links("b"), ECHO);
    RpcProtocol a = calls(network.links("a"), ECHO);
    var address = network.address("b");
    List<Socket> silent = new ArrayList<>();
    try {
      while (silent.size() < 1100) {
        silent.add(new Socket(address.getAddress(), address.getPort()));
      }

      assertThat(a.call("b", 0, bytes("?")).join()).isEqualTo(bytes("?"));
      // Well before the handshake's own deadline.
      silent.getFirst().setSoTimeout(5000);
      assertThat(silent.getFirst().getInputStream().read()).isEqualTo(-1);
    } finally {
      for (Socket socket : silent) {
        socket.close();
      }
    }
  }

  @Test
  void aProcessCannotAnswerAsAnother() {
    calls(network.links("c"), ECHO);
    RpcProtocol a =
        calls(
            network.links(
                "a", network.secrets, Network.DIGEST, peer -> peer.equals("b") ? "c" : peer),
            ECHO);

    assertUnreachable(a.call("b", 0, bytes("?")));
    assertThat(a.call("c", 0, bytes("?")).join()).isEqualTo(bytes("?"));
  }

  @Test
  void aDialThatIsUnderWayWhenItsPeerMovesIsGivenUp() {
    CountDownLatch release = new CountDownLatch(1);
    CompletableFuture<Void> stuck = new CompletableFuture<>();
    Links b = network.links("b");
    calls(b, ECHO);
    b.run(
        () -> {
          stuck.complete(null);
          Await.until("b has moved", () -> release.getCount() == 0);
        });
    stuck.join();
    var home = new AtomicReference<>("b");
    Links a =
        network.links(
            "a", network.secrets, Network.DIGEST, peer -> peer.equals("b") ? home.get() : peer);
    CompletableFuture<byte[]> reply = calls(a, ECHO).call("b", 0, bytes("?"));
    Await.until("a is dialling", () -> a.traffic().connections() == 1);

    home.set("c");
    a.hangUp("b");
    var _ = a.traffic();
    release.countDown();

    assertUnreachable(reply);
  }

  @Test
  void aProcessIsNotHeardOnceItIsReplacedEvenOnAConnectionThatIsOpen() {
    calls(network.links("b"), ECHO);
    RpcProtocol a = calls(network.links("a"), ECHO);
    assertThat(a.call("b", 0, bytes("?")).join()).isEqualTo(bytes("?"));

    network.replaced.put("a", 1);

    assertUnreachable(a.call("b", 0, bytes("on the old connection")));
    assertUnreachable(a.call("b", 0, bytes("on a new one")));
  }

  @Test
  void aSuccessorIsHeardOnlyByThoseWhoKeepItsPredecessorOut() throws IOException {
    network.secrets.certify(
        List.of(network.deployment.replacing("local", "new", "127.0.0.1").process("a")));
    calls(network.links("b"), ECHO);
    RpcProtocol a = calls(network.links("a"), ECHO);
    assertUnreachable(a.call("b", 0, bytes("?")));

    network.replaced.put("a", 1);

    assertThat(a.call("b", 0, bytes("?")).join()).isEqualTo(bytes("?"));
  }

  @Test
  void aProcessWithOtherRulesIsRefused() {
    calls(network.links("b"), ECHO);
    RpcProtocol a = calls(network.links("a", network.secrets, bytes("12345678"), identity()), ECHO);

    assertUnreachable(a.call("b", 0, bytes("?")));
  }

  @Test
  void aPortInUseIsNamed() throws IOException {
    var address = network.address("a");
    try (var _ = new ServerSocket(address.getPort(), 1, address.getAddress())) {
      assertThatThrownBy(() -> packets(network.links("a")))
          .isInstanceOf(BadInput.class)
          .hasMessageContaining(":" + address.getPort() + ": it is in use");
    }
  }

  private PacketProtocol packets(Links links) {
    return new PacketProtocol(
        links,
        network.seats,
        (from, to, packet) -> heard.add(new Heard(from, to, new String(packet, UTF_8))));
  }

  @Test
  @EnabledOnOs(OS.LINUX)
  void aProcessThatReadsNothingIsStillAcknowledgedForUntilItHasGone() {
    Links links = network.links("a");
    RpcProtocol a = calls(links, ECHO);
    Links b = network.links("b");
    calls(b, ECHO);
    var _ = a.ping("b").join();
    var stall = new CompletableFuture<Void>();
    b.run(stall::join);

    var unanswered = a.ping("b");
    boolean isAcknowledged = links.isAcknowledgedBy("b", Duration.ofMillis(250)).join();
    assertThat(unanswered).isNotDone();
    stall.complete(null);
    assertThat(isAcknowledged).isTrue();

    b.close();
    Await.until("it is not", () -> !links.isAcknowledgedBy("b", Duration.ofMillis(10)).join());
  }

  @Test
  void bothEndsHearBytesWhileALongRequestIsOnItsWay() throws Exception {
    Links a = network.links("a", network.secrets, Network.DIGEST, it -> it.equals("b") ? "c" : it);
    RpcProtocol calls = calls(a, ECHO);
    Links b = network.links("b");
    calls(b, ECHO);
    var passes = new Semaphore(1 << 20);
    try (var threads = Executors.newCachedThreadPool();
        var relay = new ServerSocket()) {
      relay.setReuseAddress(true);
      relay.bind(network.address("c"));
      var connected = calls.ping("b");
      try (Socket toA = relay.accept();
          var toB = new Socket(network.address("b").getAddress(), network.address("b").getPort())) {
        var _ = threads.submit(() -> toB.getInputStream().transferTo(toA.getOutputStream()));
        var _ = threads.submit(() -> pass(toA.getInputStream(), toB.getOutputStream(), passes));
        var _ = connected.join();
        passes.drainPermits();
        var reply = calls.call("b", 0, new byte[Transport.MAX_MESSAGE_BYTES]);
        long late = System.nanoTime() + Duration.ofMillis(500).toNanos();

        Await.until(
            "both have heard bytes long after the call began",
            () -> {
              passes.release();
              long sinceLate = System.nanoTime() - late;
              return a.nanosSinceBytesFrom("b") < sinceLate
                  && b.nanosSinceBytesFrom("a") < sinceLate;
            });

        assertThat(reply).isNotDone();
      } finally {
        passes.release(1 << 20);
      }
    }
  }

  /** Passes on a few bytes for each permit. */
  private static boolean pass(InputStream in, OutputStream out, Semaphore permits)
      throws IOException, InterruptedException {
    byte[] some = new byte[32];
    for (int length; (length = in.read(some)) > 0; out.write(some, 0, length)) {
      permits.acquire();
    }
    return true;
  }

  private static RpcProtocol calls(Links links, RpcProtocol.Service service) {
    RpcProtocol calls = new RpcProtocol(links);
    calls.listen(service);
    return calls;
  }

  private static void assertUnreachable(CompletableFuture<byte[]> reply) {
    assertThatThrownBy(reply::join).hasRootCauseMessage("b cannot be reached");
  }

  private static byte[] bytes(String text) {
    return text.getBytes(UTF_8);
  }
}
