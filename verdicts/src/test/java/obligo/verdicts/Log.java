package obligo.verdicts;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import obligo.control.ChainMark;
import obligo.control.ControlAnswer;
import obligo.control.ControlLink;
import obligo.control.EpochGrant;
import obligo.control.PartitionReport;
import obligo.control.RuleVersion;
import obligo.formats.ByteReader;
import obligo.formats.ByteWriter;
import obligo.language.RuleSet;
import obligo.language.Rulebook;
import obligo.model.Epochs;
import obligo.model.Evidence;
import obligo.model.Verdict;
import obligo.verdicts.shelf.ShelfManifest;
import obligo.verdicts.shelf.ShelfSizes;
import org.jspecify.annotations.Nullable;

/** A state machine that fails the test if it gives an instance a second verdict. */
final class Log {
  record Instance(int rule, int node, long epoch, int index) {}

  record Outcome(Verdict verdict, @Nullable Evidence evidence) {}

  /** Stands in for a control log that has granted every epoch. */
  static final ControlLink GENEROUS =
      (report, onAnswer) -> {
        if (report.isFirst() || report.standing().grant().equals(ChainMark.NONE)) {
          onAnswer.accept(granting(1, Epochs.MAX, null));
        }
      };

  /** Small files, but pages that can drain a shelf of thousands. */
  static final ShelfSizes SIZES = new ShelfSizes(4, 3, 16, 3, 200);

  final Map<Instance, Outcome> verdicts = new HashMap<>();
  final List<String> rejected = new ArrayList<>();
  Consumer<byte[]> onCommand = _ -> {};
  private final Rulebook rulebook;
  private final ShelfSizes sizes;
  private VerdictStateMachine stateMachine;
  private int grants = 1;

  Log(Rulebook rulebook) {
    this(rulebook, Long.MAX_VALUE);
  }

  /** It has so much room for pending sets, until it is restored. */
  Log(Rulebook rulebook, long roomBytes) {
    this(rulebook, roomBytes, SIZES);
  }

  Log(Rulebook rulebook, ShelfSizes sizes) {
    this(rulebook, Long.MAX_VALUE, sizes);
  }

  private Log(Rulebook rulebook, long roomBytes, ShelfSizes sizes) {
    this.sizes = sizes;
    this.rulebook = rulebook;
    stateMachine =
        new VerdictStateMachine(Samples.LAYOUT, 0, rulebook, roomBytes).withShelfSizes(sizes);
  }

  Rulebook rulebook() {
    return stateMachine.rulebook();
  }

  ShelfManifest shelfManifest() {
    return stateMachine.shelfManifest();
  }

  byte[] apply(byte[] command) {
    onCommand.accept(command);
    return stateMachine.apply(
        command,
        (rule, node, epoch, index, verdict, evidence) -> {
          var instance = new Instance(rule, node, epoch, index);
          if (verdicts.put(instance, new Outcome(verdict, evidence)) != null) {
            throw new AssertionError("A second verdict for " + instance);
          }
        },
        rejected::add);
  }

  byte[] snapshot() {
    try {
      var out = new ByteArrayOutputStream();
      stateMachine.save(out);
      return out.toByteArray();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  void restartFromSnapshot() {
    restore(snapshot());
  }

  void restore(byte[] snapshot) {
    restore(snapshot, snapshot);
  }

  /** The same for a snapshot of an earlier version, which must be saved again as these bytes. */
  void restore(byte[] snapshot, byte[] asSavedNow) {
    stateMachine = new VerdictStateMachine(Samples.LAYOUT, 0, rulebook).withShelfSizes(sizes);
    try {
      stateMachine.load(new ByteArrayInputStream(snapshot));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    assertThat(snapshot()).isEqualTo(asSavedNow);
  }

  /** Lets a producer talk to a new log server, with no faults, until it has nothing more to say. */
  VerdictProducer serve(int owner, VerdictProducer producer) {
    return serve(owner, producer, command -> command);
  }

  VerdictProducer serve(int owner, VerdictProducer producer, UnaryOperator<byte[]> tamper) {
    List<byte[]> replies = new ArrayList<>();
    var listener =
        new VerdictLogServer.Listener() {
          @Override
          public void send(int to, int replica, byte[] message, boolean urgent) {
            assertThat(message.length).isLessThan(1 << 20);
            replies.add(message);
          }

          @Override
          public void sendToEveryReplica(int to, byte[] message) {}

          @Override
          public void leased(int holder, int replica, long fencingToken) {}
        };
    Partition partition = (command, onReply) -> onReply.accept(apply(tamper.apply(command)));
    var logServer =
        new VerdictLogServer(
            Samples.LAYOUT, 0, 100, Long.MAX_VALUE, partition, this::answer, listener);
    producer.resendNow();
    long nowMs = 0;
    do {
      producer.drain(0, message -> logServer.receive(owner, 0, message, 0));
      // The first grant follows the first command, and a lease follows that.
      for (int steps = 0; steps < 3; steps++) {
        nowMs += 1_000;
        logServer.step(nowMs);
      }
      replies.forEach(reply -> producer.receive(reply, 0));
      replies.clear();
      logServer.requireSound();
    } while (producer.retryAtMs() == 0);
    return producer;
  }

  /** As {@link #GENEROUS}, but it knows of the grants that the test has made. */
  private void answer(PartitionReport report, Consumer<ControlAnswer> onAnswer) {
    int last = Math.max(1, (int) report.standing().grant().index());
    GENEROUS.call(report, _ -> onAnswer.accept(granting(last, Epochs.MAX, null)));
  }

  /** Adds a version, of which no owner hears. */
  void amend(long start, RuleSet next) {
    amend(start, Samples.change(stateMachine.rulebook(), next));
  }

  void amend(long start, byte[] amendment) {
    int version = stateMachine.rulebook().version();
    expectChange(0);
    grantAll(new RuleVersion(version + 1, start, start, amendment));
    assertThat(stateMachine.rulebook().version()).isEqualTo(version + 1);
  }

  /** Does what a new log server would, for a test that has none. */
  void begin() {
    apply(new Message.Begin());
    apply(new Message.FromControl(granting(1, Epochs.MAX, null)));
  }

  void expectChange(int margin) {
    apply(new Message.ExpectChange(new ChainMark(grants, 0), 0, margin));
  }

  void grantAll(@Nullable RuleVersion next) {
    apply(new Message.FromControl(granting(++grants, Epochs.MAX, next)));
  }

  /** The terms with a partition's first, second or later grant. */
  static ControlAnswer.Terms granting(int number, long limit, @Nullable RuleVersion next) {
    var grant = new EpochGrant(new ChainMark(number, 0), new ChainMark(number - 1, 0), 1, 0, limit);
    return new ControlAnswer.Terms(
        next == null ? 1 : next.number(), next, grant, 0, false, Optional.empty());
  }

  void apply(Message fromTheHub) {
    var command = new ByteWriter();
    new Message.Envelope(Samples.HUB, 0, fromTheHub).write(command);
    apply(command.toByteArray());
  }

  /** The first lease of node 0, taken in one command with a hub's start, as the samples have it. */
  VerdictProducer leaseAsInTheSamples() {
    var producer = new VerdictProducer(Samples.LAYOUT, 0, 1, 1, rulebook);
    var command = new ByteWriter();
    new Message.Envelope(0, 0, new Message.Begin()).write(command);
    producer.drain(0, request -> new Message.Envelope(0, 0, Message.parse(request)).write(command));
    for (var in = new ByteReader(apply(command.toByteArray())); in.hasMore(); ) {
      if (Message.Envelope.read(in).message() instanceof Message.Grant grant) {
        producer.receive(grant.toBytes(), 0);
      }
    }
    return producer;
  }

  VerdictProducer lease(int owner, long term, long nonce) {
    return serve(owner, new VerdictProducer(Samples.LAYOUT, owner, term, nonce, rulebook));
  }
}
