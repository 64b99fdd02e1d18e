package obligo.monitor.protocol;

import static obligo.monitor.plan.SamplePlans.PLANS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import obligo.engine.Tuning;
import obligo.formats.ByteWriter;
import obligo.model.BadInput;
import obligo.model.Layout;
import obligo.monitor.obligation.Feed;
import obligo.monitor.obligation.GapTable;
import obligo.monitor.obligation.Gaps;
import obligo.monitor.obligation.IncomingObligation;
import obligo.monitor.obligation.KeyDensity;
import obligo.monitor.obligation.Matches;
import obligo.monitor.obligation.ObligationHandler;
import obligo.monitor.obligation.OutgoingObligation;
import obligo.monitor.obligation.Status;
import obligo.monitor.obligation.Subscription;
import obligo.monitor.obligation.Watermarks;
import obligo.monitor.plan.NodeSet;
import obligo.monitor.plan.SamplePlans;
import obligo.monitor.time.FlushPolicy;
import obligo.transport.Address;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Two nodes and a hub with shards. The test carries their messages by hand. */
class MultiplexerTest {
  private static final Layout LAYOUT = new Layout(List.of(0, 0), 1);
  private static final int NODE = 0;
  private static final int OTHER_NODE = 1;
  private static final int HUB = 2;

  /** An obligation that has arrived, known by its anchor. */
  private record Admitted(int shard, int peer, int peerShard, long anchor) {}

  /** It is asked again when its session restarts. */
  private static final class Asked extends OutgoingObligation {
    private final Session session;

    Asked(Session session, long anchor) {
      super(SamplePlans.captures(0, 5, 0, false), anchor, 0, 0, NodeSet.of(NODE));
      this.session = session;
      setKey(SamplePlans.keyHigh(anchor), SamplePlans.keyLow(anchor));
    }

    @Override
    protected void onMatches(Matches matches) {}

    @Override
    protected void onStatus(Status status) {}

    @Override
    public void onLost() {
      session.asker().ask(this);
    }
  }

  /** A {@link Recorder} refuses it, after it has read the obligations of the same message. */
  private record Unwanted(Feed.Terms terms, int bits) implements Subscription {
    @Override
    public void accept(Feed.Keys keys, int bits, long watermark) {}
  }

  private record Recorder(int shard, Session session, Participant at) implements ObligationHandler {
    @Override
    public void admit(List<IncomingObligation> obligations, long message) {
      for (IncomingObligation each : obligations) {
        at.incoming.add(each);
        at.admitted.add(new Admitted(shard, session.peer(), session.peerShard(), each.anchor()));
      }
    }

    @Override
    public Watermarks watermarks(long messages) {
      return at.through < 0 ? Watermarks.NONE : Watermarks.of(at.through, messages);
    }

    @Override
    public Map<Integer, Gaps> gaps() {
      return Map.of();
    }

    @Override
    public KeyDensity density() {
      return KeyDensity.UNKNOWN;
    }

    @Override
    public Feed open(Feed.Terms terms) {
      throw new BadInput("It has no events");
    }

    @Override
    public void close(Feed feed) {}
  }

  private static final class Participant implements Sessions.Host {
    final List<Admitted> admitted = new ArrayList<>();
    final List<IncomingObligation> incoming = new ArrayList<>();
    final List<Shard> shards = new ArrayList<>();
    final int self;
    final FlushPolicy policy;
    final Sessions sessions;
    final Multiplexer multiplexer;

    /** The epoch of its watermarks, if it sends any. */
    long through = -1;

    Participant(int self) {
      this(self, Tuning.WHOLE_KEYS);
    }

    Participant(int self, int fingerprintBits) {
      this.self = self;
      policy = new FlushPolicy(100, 100, self == HUB);
      policy.tick(0);
      sessions =
          new Sessions(
              LAYOUT, self, PLANS, policy, new GapTable(), fingerprintBits, (_, _) -> {}, this);
      multiplexer = new Multiplexer(sessions, this);
    }

    /** Lets a second pass, and then the shards read and write. */
    void runShards() {
      policy.tick(policy.nowMs() + 1_000);
      for (Shard each : shards) {
        each.sessions().policy().follow(policy);
        each.read();
        each.write();
        each.collect();
      }
    }

    boolean sendTo(Participant peer) {
      return peer.multiplexer.deliver(self, multiplexer.takeMessage(peer.self));
    }

    @Override
    public List<Shard> shards() {
      return shards;
    }

    @Override
    public Shard shard(int number) {
      while (shards.size() < number) {
        int next = shards.size() + 1;
        shards.add(new Shard(next, sessions, PLANS, policy.fork(), new GapTable(), handlers(next)));
      }
      return shards.get(number - 1);
    }

    @Override
    public ObligationHandler newHandler(Session session) {
      return new Recorder(Shard.MAIN, session, this);
    }

    @Override
    public void restarted(Session session) {}

    @Override
    public void noticed(int peer, Notices notices) {}

    @Override
    public void logMessage(Address from, byte[] message) {}

    @Override
    public void enclose(int peer, Consumer<byte[]> logMessages) {}

    private Sessions.Handlers handlers(int shard) {
      return new Sessions.Handlers() {
        @Override
        public ObligationHandler newHandler(Session session) {
          return new Recorder(shard, session, Participant.this);
        }

        @Override
        public void restarted(Session session) {}
      };
    }
  }

  private final Participant node = new Participant(NODE);
  private final Participant otherNode = new Participant(OTHER_NODE);
  private final Participant hub = new Participant(HUB);

  /** The hub has begun no shard, as if its setting were lower than the node's. */
  @Test
  void oneMessageReachesEachShardThatThePeerBelievesIn() {
    ask(node.sessions.with(HUB), 10);
    ask(node.sessions.with(HUB, 1), 11);
    ask(node.sessions.with(HUB, Shard.LAST), 17);

    node.sendTo(hub);
    hub.runShards();
    hub.runShards();

    assertThat(node.multiplexer.hasMessage(HUB)).isFalse();
    assertThat(hub.admitted)
        .containsExactly(
            new Admitted(Shard.MAIN, NODE, Shard.MAIN, 10),
            new Admitted(1, NODE, Shard.MAIN, 11),
            new Admitted(Shard.LAST, NODE, Shard.MAIN, 17));
  }

  @Test
  void whatAllShardsHaveForANodeLeavesInOneMessage() {
    ask(hub.sessions.with(NODE), 10);
    ask(hub.shard(1).with(NODE), 11);
    ask(hub.shard(2).with(NODE), 12);

    hub.runShards();
    hub.sendTo(node);

    assertThat(hub.multiplexer.hasMessage(NODE)).isFalse();
    assertThat(node.admitted)
        .containsExactly(
            new Admitted(Shard.MAIN, HUB, 1, 11),
            new Admitted(Shard.MAIN, HUB, 2, 12),
            new Admitted(Shard.MAIN, HUB, Shard.MAIN, 10));
  }

  /** The message will be offered again, so a part that was read now would be read twice. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void noPartIsTakenWhileOneNeedsAnUnknownVersion(int ahead) {
    for (int shard = Shard.MAIN; shard <= 2; shard++) {
      ask(node.sessions.with(HUB, shard), 10);
    }
    node.sessions.with(HUB, ahead).asker().needVersion(2);

    assertThat(node.sendTo(hub)).isFalse();
    hub.runShards();
    assertThat(hub.admitted).isEmpty();
  }

  /**
   * In turn: no length, too few bytes, from a shard of a node, from one shard to another, and two
   * heads that are none.
   */
  @ParameterizedTest
  @ValueSource(strings = {"81", "810500", "880100", "890100", "c10100", "810100010100"})
  void aHubRefusesAMalformedMessageWhole(String hex) {
    byte[] message = HexFormat.of().parseHex(hex);

    assertThatThrownBy(() -> hub.multiplexer.deliver(NODE, message)).isInstanceOf(BadInput.class);
    assertThat(hub.shards).isEmpty();
  }

  @Test
  void aNodeHasNoShards() {
    byte[] message = HexFormat.of().parseHex("810100");

    assertThatThrownBy(() -> node.multiplexer.deliver(HUB, message)).isInstanceOf(BadInput.class);
  }

  @Test
  void aPartThatAShardCannotReadSilencesOnlyItsSenderAndOnlyUntilARestart() {
    var spoilt = new ByteWriter();
    spoilt.writeByte(0x81);
    spoilt.writeBytes(new byte[200]);
    hub.multiplexer.deliver(NODE, spoilt.toByteArray());
    ask(node.sessions.with(HUB, 1), 10);
    node.sendTo(hub);
    ask(otherNode.sessions.with(HUB, 1), 11);
    otherNode.sendTo(hub);

    hub.runShards();
    assertThat(hub.sessions.transport().spoiled()).containsOnlyKeys(NODE);
    assertThat(hub.admitted).containsExactly(new Admitted(1, OTHER_NODE, Shard.MAIN, 11));

    restartStream();
    node.sendTo(hub);
    hub.runShards();
    assertThat(hub.sessions.transport().spoiled()).isEmpty();
    assertThat(hub.admitted).hasSize(2).endsWith(new Admitted(1, NODE, Shard.MAIN, 10));
  }

  /** Its next watermark would say that an obligation which it never took has had no match. */
  @Test
  void aSessionThatHasReadHalfAMessageSaysNothingUntilARestart() {
    Session asking = hub.sessions.with(NODE);
    ask(asking, 10);
    var terms =
        new Feed.Terms(1, SamplePlans.captures(0, 5, 0, false).selector(0).index(), 0, 1, 0);
    asking.asker().subscriber().subscribe(new Unwanted(terms, Feed.LONGEST_FINGERPRINT));
    assertThatThrownBy(() -> hub.sendTo(node)).isInstanceOf(BadInput.class);
    assertThat(node.admitted).isEmpty();

    node.sessions.with(HUB).tellLowWatermark(1);
    assertThat(node.multiplexer.hasMessage(HUB)).isFalse();

    restartStream();
    hub.sendTo(node);
    assertThat(node.admitted).extracting(Admitted::anchor).containsExactly(10L);
    assertThat(node.multiplexer.hasMessage(HUB)).isTrue();
  }

  /** No node may give an obligation back, so the second answer cannot be read. */
  @Test
  void anObligationWhoseLastAnswerCameInAnUnreadableMessageIsAskedAgain() {
    ask(hub.sessions.with(NODE), 10);
    ask(hub.sessions.with(NODE), 11);
    hub.sendTo(node);
    node.incoming.getFirst().setStatus(Status.FINISHED);
    node.incoming.getLast().setStatus(Status.REPEAT);
    assertThatThrownBy(() -> node.sendTo(hub)).isInstanceOf(BadInput.class);

    restartStream();
    node.admitted.clear();
    hub.sendTo(node);

    assertThat(node.admitted).extracting(Admitted::anchor).containsExactlyInAnyOrder(10L, 11L);
  }

  @Test
  void aShardWaitsQuietlyForABlockedPeerAndThenGoesOnInOrder() {
    Shard shard = hub.shard(1);
    ask(shard.with(NODE), 10);
    hub.runShards();
    ask(shard.with(NODE), 11);
    hub.runShards();
    assertThat(shard.dueMs()).isEqualTo(Long.MAX_VALUE);

    hub.sendTo(node);
    assertThat(node.admitted).extracting(Admitted::anchor).containsExactly(10L);
    assertThat(shard.dueMs()).isLessThanOrEqualTo(hub.policy.nowMs());

    hub.runShards();
    hub.sendTo(node);
    assertThat(node.admitted).extracting(Admitted::anchor).containsExactly(10L, 11L);
  }

  @Test
  void aRestartDropsWhatWasPostedAndWrittenAndEachObligationComesOnce() {
    ask(hub.shard(1).with(NODE), 20);
    hub.runShards();
    ask(node.sessions.with(HUB, 1), 10);
    node.sendTo(hub);
    ask(otherNode.sessions.with(HUB, 1), 11);
    otherNode.sendTo(hub);

    restartStream();
    assertThat(hub.multiplexer.hasMessage(NODE)).isFalse();
    node.sendTo(hub);
    hub.runShards();
    hub.sendTo(node);

    assertThat(hub.sessions.transport().spoiled()).isEmpty();
    assertThat(hub.admitted).extracting(Admitted::anchor).containsExactly(11L, 10L);
    assertThat(node.admitted).extracting(Admitted::anchor).containsExactly(20L);
  }

  /** Its window is short, so its settler is not told that it was cancelled. */
  @Test
  void theRestOfACancelledObligationIsReadThoughItsFirstSliceWasAFalseMatch() {
    var asker = new Participant(OTHER_NODE, 8);
    Session session = asker.sessions.with(NODE);
    var asked = new Asked(session, 10);
    session.asker().ask(asked);
    asker.sendTo(node);
    asked.cancel();

    IncomingObligation incoming = node.incoming.getFirst();
    node.through = 100;
    incoming.setStatus(Status.DEFERRED);
    incoming.bindTo(asked.keyHigh() ^ 1, asked.keyLow());
    incoming.addMatch(11, NODE, 0, 1, new long[0], 0);
    node.sendTo(asker);
    assertThat(asker.sessions.falseMatches()).isOne();

    session.asker().sweep();
    incoming.setStatus(Status.READY);
    assertThat(node.sendTo(asker)).isTrue();
    assertThat(asker.sessions.transport().spoiled()).isEmpty();
  }

  private void restartStream() {
    hub.sessions.transport().abandon(NODE, hub.policy.nowMs());
    node.sessions.transport().abandon(HUB, node.policy.nowMs());
  }

  private static void ask(Session session, long anchor) {
    session.asker().ask(new Asked(session, anchor));
  }
}
