package obligo.transport;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import obligo.model.BadInput;
import obligo.model.Layout;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Three transports on a simulated network. Each message names its stream and its place in it. */
class TransportTest {
  private static final int ENDS = 3;
  private static final Layout LAYOUT = new Layout(List.of(0, 0), 1);
  private static final int STEP_MS = 20;
  private static final int LONG_MESSAGE = 300_000;

  private record InFlight(long arrivalMs, int from, int to, byte[] packet) {}

  private static final class Network {
    final long seed;
    final SplittableRandom random;
    final End[] ends = new End[ENDS];
    final Queue<InFlight> inFlight =
        new PriorityQueue<>(Comparator.comparingLong(InFlight::arrivalMs));
    boolean isFaulty;
    int toLose;
    int packets;
    long nowMs;
    int fencingTokens;
    int streams;

    Network(long seed) {
      this.seed = seed;
      random = new SplittableRandom(seed);
      for (int self = 0; self < ENDS; self++) {
        restart(self);
      }
    }

    void restart(int self) {
      ends[self] = new End(this, self);
      ends[self].transport.open(++fencingTokens, nowMs);
    }

    /** As a copy of its memory that was made when it knew of the others and had said nothing. */
    void putBack(int self) {
      long token = ends[self].transport.fencingToken();
      ends[self] = new End(this, self);
      ends[self].transport.open(token, nowMs);
      for (int peer = 0; peer < ENDS; peer++) {
        ends[self].transport.meet(peer, ends[peer].transport.fencingToken(), 0, nowMs);
      }
    }

    /** A faulty network loses a packet in three, repeats as many, and delays each differently. */
    void carry(int from, int to, byte[] packet) {
      packets++;
      if (toLose > 0) {
        toLose--;
        return;
      }
      for (int copies = isFaulty ? random.nextInt(3) : 1; copies > 0; copies--) {
        inFlight.add(new InFlight(nowMs + (isFaulty ? random.nextInt(500) : 0), from, to, packet));
      }
    }

    void pass(int ms) {
      for (long endMs = nowMs + ms; nowMs < endMs; nowMs += STEP_MS) {
        while (!inFlight.isEmpty() && inFlight.element().arrivalMs <= nowMs) {
          InFlight next = inFlight.remove();
          ends[next.to].transport.receive(new Address(next.from, 0), next.packet);
        }
        for (End end : ends) {
          end.transport.deliver(nowMs, () -> !end.isBehind);
          end.transport.flush(nowMs, nowMs);
        }
      }
    }

    void assertAllHasArrived(int from, int to) {
      assertThat(ends[from].peers[to].waiting).as("unsent, with seed %d", seed).isZero();
      assertThat(ends[to].peers[from].read)
          .as("delivered, with seed %d", seed)
          .isEqualTo(ends[from].peers[to].written)
          .isPositive();
    }
  }

  /** What one end has said to another and heard from it since their stream last began. */
  private static final class Peer {
    final int stream;
    int waiting;
    int written;
    int read;
    int itsStream;

    Peer(int stream) {
      this.stream = stream;
    }
  }

  private static final class End implements Transport.Listener {
    final Network network;
    final Transport transport;
    final Peer[] peers = new Peer[ENDS];
    final List<byte[]> logMessages = new ArrayList<>();
    final List<Address> addressed = new ArrayList<>();
    int restarts;
    boolean isBusy;
    boolean isBehind;

    /** It finds every message of this peer malformed. */
    int distrusted = -1;

    End(Network network, int self) {
      this.network = network;
      transport =
          new Transport(
              LAYOUT,
              self,
              (to, packet) -> {
                addressed.add(to);
                network.carry(self, to.participant(), packet);
              },
              this);
      for (int peer = 0; peer < ENDS; peer++) {
        peers[peer] = new Peer(++network.streams);
      }
    }

    void send(int peer, int messages) {
      peers[peer].waiting += messages;
      transport.sendBy(peer, network.nowMs);
    }

    @Override
    public boolean deliver(int peer, byte[] message) {
      if (peer == distrusted) {
        throw new BadInput("It makes no sense");
      } else if (isBusy) {
        return false;
      }
      Peer from = peers[peer];
      from.itsStream = from.read == 0 ? ByteBuffer.wrap(message).getInt() : from.itsStream;
      assertThat(ByteBuffer.wrap(message))
          .as("message %d, with seed %d", from.read, network.seed)
          .isEqualTo(ByteBuffer.wrap(message(from.itsStream, from.read)));
      from.read++;
      return true;
    }

    @Override
    public boolean hasMessage(int peer) {
      return peers[peer].waiting > 0;
    }

    @Override
    public byte[] takeMessage(int peer) {
      Peer to = peers[peer];
      if (--to.waiting > 0) {
        transport.sendBy(peer, network.nowMs);
      }
      return message(to.stream, to.written++);
    }

    @Override
    public void restarted(int peer) {
      restarts++;
      peers[peer] = new Peer(++network.streams);
      send(peer, 1);
    }

    @Override
    public void logMessage(Address from, byte[] message) {
      logMessages.add(message);
    }

    @Override
    public void enclose(int peer, Consumer<byte[]> enclosed) {}
  }

  @ParameterizedTest
  @ValueSource(ints = {40, 400, 4_000})
  void aNodeKeepsNoStreamForTheNodesOfWhichItOnlyHears(int nodes) {
    var listener = new End(new Network(1), 0);
    List<Address> sentTo = new ArrayList<>();
    var layout = new Layout(Collections.nCopies(nodes, 0), 1);
    var transport = new Transport(layout, 0, (to, _) -> sentTo.add(to), listener);
    transport.open(1, 0);
    for (int peer = 0; peer < layout.participants(); peer++) {
      transport.meet(peer, 5, 0, 0);
    }
    transport.meet(1, 6, 2, 0);

    assertThat(transport.connections()).as("only that to its hub").isOne();
    assertThat(listener.restarts).isOne();

    listener.peers[1].waiting++;
    transport.sendBy(1, 0);
    transport.flush(0, 0);

    assertThat(sentTo).containsExactly(new Address(1, 2));
    assertThat(listener.peers[1].written).as("with no greeting first").isOne();
  }

  @Test
  void eachMessageArrivesOnceAndInOrderThoughPacketsAreLostRepeatedAndReordered() {
    for (int seed = 0; seed < 20; seed++) {
      var network = new Network(seed);
      network.isFaulty = true;
      for (int round = 0; round < 40; round++) {
        talk(network);
      }
      settle(network);

      network.assertAllHasArrived(0, 1);
      network.assertAllHasArrived(1, 0);
      assertThat(network.ends[0].restarts + network.ends[1].restarts).as("seed %d", seed).isZero();
    }
  }

  @Test
  void afterARestartBothEndsBeginAfreshAndNoOldMessageJoinsTheNewStream() {
    for (int seed = 0; seed < 40; seed++) {
      var network = new Network(seed);
      network.isFaulty = true;
      for (int round = 0; round < 40; round++) {
        talk(network);
        int self = network.random.nextInt(2);
        switch (network.random.nextInt(10)) {
          case 0 -> network.restart(self);
          case 1 -> network.ends[self].transport.abandon(1 - self, network.nowMs);
          default -> {}
        }
      }
      network.ends[0].send(1, 1);
      network.ends[1].send(0, 1);
      settle(network);

      network.assertAllHasArrived(0, 1);
      network.assertAllHasArrived(1, 0);
    }
  }

  @Test
  void theyAlsoBeginAfreshIfOneIsPutBackWithItsMemoryAndSoKeepsItsToken() {
    var network = new Network(0);
    network.ends[0].send(1, 5);
    network.ends[1].send(0, 5);
    settle(network);

    network.ends[0] = new End(network, 0);
    network.ends[0].transport.open(1, network.nowMs);
    network.ends[0].send(1, 10);
    settle(network);

    network.assertAllHasArrived(0, 1);
    network.assertAllHasArrived(1, 0);
  }

  @Test
  void noMessageOfSuchAMonitorIsReadAsTheSequelOfThoseThatWereUndone() {
    var network = new Network(0);
    network.ends[0].send(1, 5);
    settle(network);

    network.putBack(0);
    network.ends[0].send(1, 10);
    settle(network);

    network.assertAllHasArrived(0, 1);
  }

  @Test
  void norDoesItTakeAnAcknowledgementOfThoseForOneOfItsNewMessages() {
    var network = new Network(0);
    network.ends[0].send(1, 5);
    settle(network);

    network.putBack(0);
    network.ends[0].send(1, 5);
    settle(network);

    assertThat(network.ends[1].peers[0].itsStream).isEqualTo(network.ends[0].peers[1].stream);
    network.assertAllHasArrived(0, 1);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void norDoesItWaitForMessagesThatItAcknowledgedAndHasForgotten(int speaker) {
    var network = new Network(0);
    network.ends[1].send(0, 5);
    settle(network);

    network.putBack(0);
    network.ends[speaker].send(1 - speaker, 1);
    settle(network);

    network.assertAllHasArrived(1, 0);
  }

  @Test
  void onALinkThatHasLostOneALastMessageIsSoonSentAgain() {
    var network = afterLosing(1);

    network.toLose = 1;
    network.ends[0].send(1, 1);
    network.pass(300);

    network.assertAllHasArrived(0, 1);
  }

  @Test
  void aLinkThatLosesNoMoreIsSoonProbedNoMore() {
    int more = packetsOfManyMessages(afterLosing(1)) - packetsOfManyMessages(afterLosing(0));

    assertThat(more).as("packets for 32 probes and their replies").isBetween(1, 64);
  }

  private static int packetsOfManyMessages(Network network) {
    int before = network.packets;
    for (int second = 0; second < 200; second++) {
      network.ends[0].send(1, 1);
      network.pass(1_000);
    }
    return network.packets - before;
  }

  private static Network afterLosing(int packets) {
    var network = new Network(0);
    network.ends[0].send(1, 1);
    settle(network);
    network.toLose = packets;
    network.ends[0].send(1, 1);
    settle(network);
    return network;
  }

  @Test
  void aSilentNodesOtherReplicasAreLeftAloneForHalfAMinuteButAHubsAreNot() {
    var network = afterLosing(0);
    network.ends[0].send(2, 1);
    settle(network);
    network.ends[0].addressed.clear();

    network.toLose = Integer.MAX_VALUE;
    network.ends[0].send(1, 1);
    network.ends[0].send(2, 1);
    network.pass(25_000);
    assertThat(network.ends[0].addressed)
        .contains(new Address(1, 0), new Address(2, Address.EVERY_REPLICA))
        .doesNotContain(new Address(1, Address.EVERY_REPLICA));

    network.pass(10_000);
    assertThat(network.ends[0].addressed).contains(new Address(1, Address.EVERY_REPLICA));
  }

  @Test
  void aReceiverThatTakesNothingStopsItsSenderAndLosesNothing() {
    var network = new Network(0);
    End sender = network.ends[0];
    network.ends[1].isBusy = true;
    sender.send(1, 200);
    network.pass(10_000);

    assertThat(sender.peers[1].written).isBetween(1, 50);

    settle(network);
    network.assertAllHasArrived(0, 1);
  }

  @Test
  void aReceiverThatIsBehindStillAnswersProbes() {
    var network = new Network(0);
    Transport sender = network.ends[0].transport;
    network.ends[1].isBehind = true;
    network.ends[0].send(1, 5);
    network.pass(10_000);

    assertThat(sender.unreadMs(1, network.nowMs)).isGreaterThan(9_000);
    assertThat(sender.silenceMs(1, network.nowMs)).isLessThan(200);

    network.ends[1].isBehind = false;
    settle(network);
    network.assertAllHasArrived(0, 1);
    assertThat(sender.unreadMs(1, network.nowMs)).isZero();
  }

  @Test
  void aMalformedMessageSpoilsOnlyItsOwnStreamAndOnlyUntilARestart() {
    var network = new Network(0);
    End receiver = network.ends[0];
    receiver.distrusted = 2;
    network.ends[2].send(0, 3);
    network.ends[1].send(0, 3);
    network.pass(1_000);
    receiver.distrusted = -1;
    network.pass(900);

    assertThat(receiver.transport.spoiled()).containsOnlyKeys(2);
    assertThat(receiver.peers[2].read).isZero();
    network.assertAllHasArrived(1, 0);

    network.restart(2);
    network.ends[2].send(0, 3);
    settle(network);

    assertThat(receiver.transport.spoiled()).isEmpty();
    network.assertAllHasArrived(2, 0);
  }

  @Test
  void aSpoiledStreamBeginsAgainByItselfAndLessOftenWhileThatRecurs() {
    var network = new Network(0);
    End receiver = network.ends[0];
    receiver.distrusted = 2;
    network.ends[2].send(0, 3);
    network.pass(60_000);
    assertThat(receiver.restarts).isEqualTo(4);

    receiver.distrusted = -1;
    network.pass(10_000);

    assertThat(receiver.transport.spoiled()).isEmpty();
    network.assertAllHasArrived(2, 0);
    network.assertAllHasArrived(0, 2);
  }

  @Test
  void randomAndDamagedPacketsOfOnePeerAreRefusedOrIgnoredAndHarmNoOther() {
    for (int seed = 0; seed < 20; seed++) {
      var network = new Network(seed);
      End target = network.ends[0];
      target.distrusted = 2;
      int refused = 0;
      for (int round = 0; round < 200; round++) {
        try {
          target.transport.receive(new Address(2, 0), damagedPacket(network.random));
        } catch (BadInput malformed) {
          refused++;
        }
        network.ends[1].send(0, round % 10 == 0 ? 1 : 0);
        network.pass(STEP_MS);
      }
      settle(network);

      assertThat(refused).as("refused, with seed %d", seed).isBetween(1, 199);
      network.assertAllHasArrived(1, 0);
    }
  }

  @Test
  void aPacketFromNoOtherParticipantIsRefused() {
    Transport transport = new Network(0).ends[0].transport;
    byte[] packet = new Packet(List.of(new byte[1]), null, null).toBytes();

    for (int sender : new int[] {-1, 0, LAYOUT.capacityWithLanes()}) {
      assertThatThrownBy(() -> transport.receive(new Address(sender, 0), packet))
          .isInstanceOf(BadInput.class);
    }
  }

  @Test
  void messagesOfTheLogNeedNoStream() {
    var network = new Network(0);

    network.ends[0].transport.sendLogMessage(
        new Address(1, Address.EVERY_REPLICA), new byte[] {7}, 0);
    network.pass(100);

    assertThat(network.ends[1].logMessages).containsExactly(new byte[] {7});
  }

  private static void talk(Network network) {
    for (int self = 0; self < 2; self++) {
      network.ends[self].send(1 - self, network.random.nextInt(4));
      network.ends[self].isBusy = network.random.nextInt(5) == 0;
    }
    network.pass(network.random.nextInt(600));
  }

  private static void settle(Network network) {
    network.isFaulty = false;
    for (End end : network.ends) {
      end.isBusy = false;
    }
    network.pass(20_000);
  }

  /** Now and then one is long enough to need several segments. */
  private static byte[] message(int stream, int number) {
    var message = ByteBuffer.allocate(number % 25 == 7 ? LONG_MESSAGE : 8 + number % 5);
    message.putInt(stream).putInt(number);
    for (int at = 8; at < message.capacity(); at += 1_000) {
      message.put(at, (byte) (at / 1_000 + number));
    }
    return message.array();
  }

  private static byte[] damagedPacket(SplittableRandom random) {
    var header = new Packet.Header(3, 1, random.nextInt(2), 0, 0, 0, Packet.Request.REPLY);
    var segment = new Packet.Segment(random.nextInt(3), 0, random.nextBoolean(), new byte[4]);
    byte[] packet = new Packet(List.of(new byte[2]), header, segment).toBytes();
    if (random.nextBoolean()) {
      packet[random.nextInt(packet.length)] = (byte) random.nextInt();
    } else {
      packet = new byte[random.nextInt(24)];
      random.nextBytes(packet);
    }
    return packet;
  }
}
