package obligo.monitor.router;

import static java.util.Objects.requireNonNull;

import com.code_intelligence.jazzer.junit.FuzzTest;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.UnaryOperator;
import obligo.engine.Tuning;
import obligo.engine.Tuning.Choice;
import obligo.language.Rulebook;
import obligo.language.Rules;
import obligo.model.BadInput;
import obligo.model.Event;
import obligo.model.Topology;
import obligo.monitor.Budget;
import obligo.monitor.obligation.Matches;
import obligo.monitor.obligation.OutgoingObligation;
import obligo.monitor.obligation.Status;
import obligo.monitor.plan.Bindings;
import obligo.monitor.plan.NodeSet;
import obligo.monitor.plan.Plan;
import obligo.monitor.plan.Plans;
import obligo.monitor.plan.StructuredKey;
import obligo.monitor.plan.Subformula;
import obligo.monitor.plan.Template;
import obligo.transport.Forger;
import org.junit.jupiter.api.Test;

/**
 * Damages one packet of a short exchange that has every kind of message. Its reader must take it or
 * refuse it. What a message means depends on those before it, so bytes alone would not get far.
 * Looks for new inputs with JAZZER_FUZZ=1.
 */
class MessagesFuzzTest {
  private static final int EPOCHS = 6;
  private static final int OLD_EPOCHS = 40;
  private static final int KEYS = 3;
  private static final Tuning TUNING =
      new Tuning(100, 0, true, Tuning.ADAPTIVE, Choice.ALWAYS, Choice.NEVER, 1_000, 4, 300, 0);
  private static final Plans PLANS =
      new Plans(
          Rulebook.of(
              Rules.compile(
                  """
                  event open(id: int, size: int, tag: text)
                  event done(id: int, size: int, tag: text)
                  state held(id) from open to done
                  rule a on t: open at all
                    expect eventually[0,3] done(id == t.id, size > t.size, tag != t.tag) at all
                  rule b on t: done at all expect once[0,30] open(id == t.id) at y
                  rule c on t: done at all expect always[0,3] not held(id == t.id) at all
                  """,
                  new Topology(List.of("x", "y", "z"), Map.of()))));

  private static final class Asked extends OutgoingObligation {
    Asked(Template template, long anchor, NodeSet nodes) {
      super(template, anchor, 0, 0, nodes);
    }

    @Override
    protected void onMatches(Matches matches) {}

    @Override
    protected void onStatus(Status status) {}

    @Override
    public void onLost() {}
  }

  /** The first byte chooses a packet, and the second how far from its end the rest is mixed in. */
  private static final class Damage implements UnaryOperator<byte[]> {
    private final byte[] choice;
    private int packets;

    Damage(byte[] choice) {
      this.choice = Arrays.copyOf(choice, Math.max(2, choice.length));
    }

    @Override
    public byte[] apply(byte[] packet) {
      if (packets++ != Byte.toUnsignedInt(choice[0])) {
        return packet;
      }
      int start = packet.length - Byte.toUnsignedInt(choice[1]) % packet.length;
      byte[] damaged = Arrays.copyOf(packet, Math.max(packet.length, start + choice.length - 2));
      for (int i = 2; i < choice.length; i++) {
        damaged[start + i - 2] ^= choice[i];
      }
      return damaged;
    }
  }

  @FuzzTest(maxDuration = "60s")
  void anyDamagedMessageIsReadOrRefused(byte[] choice) {
    var cluster = new RoutedCluster(TUNING, 1, new Budget(1 << 24, 100, 800, 1), PLANS);
    cluster.forger = new Forger(new Damage(choice));
    for (int epoch = 0; epoch < OLD_EPOCHS + EPOCHS; epoch++) {
      for (int node = 0; node < RoutedCluster.SETTLERS; node++) {
        cluster.journal(node).epochs.add(List.of(event(epoch % 2, (epoch + node) % KEYS)));
      }
      if (epoch >= OLD_EPOCHS) {
        askEverything(cluster, epoch % 3 == 0 ? epoch - OLD_EPOCHS : epoch);
      }
      for (int step = epoch < OLD_EPOCHS ? 1 : 10; step > 0; step--) {
        try {
          cluster.step();
        } catch (BadInput _) {
          return; // The packet itself was refused. A message that is refused spoils its session.
        }
      }
    }
  }

  @Test
  void randomDamageIsReadOrRefused() {
    var random = new SplittableRandom(1);
    for (int i = Integer.getInteger("seeds", 4_000); i > 0; i--) {
      byte[] choice = new byte[3 + (random.nextBoolean() ? 0 : random.nextInt(60))];
      random.nextBytes(choice);
      choice[0] = (byte) random.nextInt(100);
      try {
        anyDamagedMessageIsReadOrRefused(choice);
      } catch (RuntimeException e) {
        throw new AssertionError("with " + Arrays.toString(choice), e);
      }
    }
  }

  private static void askEverything(RoutedCluster cluster, long anchor) {
    Plan plan = PLANS.version(1);
    List<Asked> all = new ArrayList<>();
    for (var rule : plan.rules()) {
      for (var request : rule.requests()) {
        for (int key = 0; key < KEYS; key++) {
          var asked = new Asked(request.template(), anchor, requireNonNull(request.join().named()));
          long[] words = {key};
          asked.setKey(PLANS.digests().high(words, 1), PLANS.digests().low(words, 1));
          if (key == 0) {
            var fields = request.template().selector(0).index().key();
            asked.setStructuredKey(StructuredKey.of(event(0, key), fields));
          }
          all.add(asked);
        }
      }
    }
    for (int query = 0; query < plan.queries(); query++) {
      if (plan.query(query) instanceof Subformula part) {
        all.add(new Asked(part.template(), anchor, requireNonNull(part.join().named())));
        all.getLast().setBindings(new long[Bindings.width(part.trigger())]);
      }
    }
    all.forEach(each -> cluster.ask(RoutedCluster.ASKER, 0, each));
  }

  private static Event event(int type, long key) {
    return new Event(type, new long[] {key, 7}, new String[] {"tag " + key});
  }
}
