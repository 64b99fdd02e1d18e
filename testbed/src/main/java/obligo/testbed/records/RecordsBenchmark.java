package obligo.testbed.records;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import obligo.control.ChainMark;
import obligo.control.ControlAnswer;
import obligo.control.EpochGrant;
import obligo.engine.Tuning;
import obligo.language.Rulebook;
import obligo.model.Epochs;
import obligo.model.Layout;
import obligo.testbed.workload.Meridian;
import obligo.testbed.workload.Sizing;
import obligo.testbed.workload.Variant;
import obligo.verdicts.VerdictLogServer;
import obligo.verdicts.VerdictProducer;
import obligo.verdicts.VerdictStateMachine;

/**
 * The bytes and the time that a payment's verdicts take, on one thread, for every n-th node of a
 * full-size Meridian. Bytes are those of messages, both ways, without the packets around them.
 *
 * <p>Arguments: the variant, the number of rules, the number of epochs, and n.
 */
public final class RecordsBenchmark implements VerdictLogServer.Listener {
  private static final EpochGrant ALL_EPOCHS =
      new EpochGrant(new ChainMark(1, 0), ChainMark.NONE, 1, 0, Epochs.MAX);
  private static final int NODES = 400;
  private static final int WARM_UP_EPOCHS = 40;
  private static final int ROUNDS = Integer.getInteger("rounds", 4);

  private final Layout layout = new Layout(Collections.nCopies(NODES, 0), 1);
  private final Rulebook rulebook;
  private final VerdictLogServer logServer;
  private final List<VerdictProducer> producers = new ArrayList<>();
  private Cost cost = new Cost();

  private static final class Cost {
    long payments;
    long verdicts;
    long bytes;
    long declareNs;
    long decideNs;
    long encodeNs;
    long applyNs;

    @Override
    public String toString() {
      double per = payments;
      return ("a payment: %.2f verdicts, %.3f bytes; owner %.0f ns to declare, %.0f to decide,"
              + " %.0f to encode; state machine %.0f ns")
          .formatted(
              verdicts / per,
              bytes / per,
              declareNs / per,
              decideNs / per,
              encodeNs / per,
              applyNs / per);
    }
  }

  private RecordsBenchmark(Rulebook rulebook) {
    this.rulebook = rulebook;
    var stateMachine = new VerdictStateMachine(layout, 0, rulebook);
    logServer =
        new VerdictLogServer(
            layout,
            0,
            Tuning.DEFAULT.epochMs(),
            Long.MAX_VALUE,
            (command, onReply) -> {
              long start = System.nanoTime();
              byte[] reply =
                  stateMachine.apply(
                      command,
                      (_, _, _, _, _, _) -> cost.verdicts++,
                      what -> {
                        throw new IllegalStateException("could not read " + what);
                      });
              cost.applyNs += System.nanoTime() - start;
              onReply.accept(reply);
            },
            (_, onAnswer) ->
                onAnswer.accept(
                    new ControlAnswer.Terms(1, null, ALL_EPOCHS, 0, false, Optional.empty())),
            this);
    for (int node = 0; node < NODES; node++) {
      producers.add(new VerdictProducer(layout, node, 0, node, rulebook));
      while (!producers.get(node).leased()) {
        report(node);
      }
    }
  }

  public static void main(String[] args) {
    int epochs = Integer.parseInt(args[2]);
    int stride = Integer.parseInt(args[3]);
    var variant = Variant.valueOf(args[0]);
    var workload =
        new Meridian(new Sizing(variant, NODES, 2_000_000, Integer.parseInt(args[1]), 3600, 1));
    Rulebook rulebook = Rulebook.of(workload.rules());
    int[] nodes = IntStream.range(0, NODES).filter(node -> node % stride == stride / 2).toArray();
    var scratch = new RecordsBenchmark(rulebook);
    List<Script> scripts =
        IntStream.of(nodes)
            .mapToObj(n -> new Script(workload, scratch.producers.get(n).pending(), n, epochs))
            .toList();
    for (int round = 0; round < ROUNDS; round++) {
      System.out.println(new RecordsBenchmark(rulebook).play(nodes, scripts, epochs));
    }
  }

  @Override
  public void send(int owner, int seat, byte[] message, boolean urgent) {
    cost.bytes += message.length;
    producers.get(owner).receive(message, 0);
  }

  @Override
  public void sendToEveryReplica(int to, byte[] message) {}

  @Override
  public void leased(int owner, int replica, long fencingToken) {}

  private Cost play(int[] nodes, List<Script> scripts, int epochs) {
    int hold = rulebook.firstSchema().type("hold").orElseThrow().id();
    for (int epoch = 0; epoch < epochs; epoch++) {
      if (epoch == WARM_UP_EPOCHS) {
        cost = new Cost();
      }
      for (int i = 0; i < nodes.length; i++) {
        cost.payments += scripts.get(i).count(epoch, hold);
        play(nodes[i], scripts.get(i), epoch);
      }
    }
    return cost;
  }

  private void play(int node, Script script, int epoch) {
    long start = System.nanoTime();
    script.declare(producers.get(node).pending(), epoch);
    long declared = System.nanoTime();
    script.decide(producers.get(node).pending(), epoch);
    cost.declareNs += declared - start;
    cost.decideNs += System.nanoTime() - declared;
    if (epoch % 2 == 1) {
      report(node);
    }
  }

  private void report(int node) {
    List<byte[]> messages = new ArrayList<>();
    long start = System.nanoTime();
    producers.get(node).drain(0, messages::add);
    cost.encodeNs += System.nanoTime() - start;
    for (byte[] message : messages) {
      cost.bytes += message.length;
      logServer.receive(node, 0, message, 0);
    }
    logServer.step(Long.MAX_VALUE);
    if (producers.get(node).deposedBecause().isPresent()) {
      throw new IllegalStateException(producers.get(node).deposedBecause().get());
    }
  }
}
