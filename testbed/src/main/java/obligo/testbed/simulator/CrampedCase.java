package obligo.testbed.simulator;

import static java.util.stream.Collectors.joining;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import obligo.language.RuleSet;
import obligo.language.Rules;
import obligo.language.Trigger;
import obligo.model.Batch;
import obligo.model.Event;
import obligo.model.Position;
import obligo.model.Topology;
import obligo.testbed.oracle.Dice;

/**
 * Rules with deadlines, and a trace that keeps more of their instances open than a tiny heap holds.
 * After its busy epochs come empty ones, until every deadline has passed.
 *
 * @param batches by node, one for each epoch and then the close
 */
record CrampedCase(RuleSet rules, List<List<Batch>> batches, int busyEpochs) {
  /** They wait for their own node, for one another, for a group, and by way of a chain. */
  private static final List<String> FORMS =
      List.of(
          "on r: req at all expect always[0,W] not ack(k == r.k) at here",
          "on r: req at all expect eventually[0,W] ack(k == r.k) at n0",
          "on r: req at all expect eventually[0,W] ack(k == r.k) at r.peer",
          "on r: req at all expect always[0,W] not ack(k == r.k) at all",
          "on r: req at all expect count[0,W](ack(k == r.k, n >= r.n) at r.peer) <= 8",
          "on r: req at all expect count[0,W](ack(k == r.k, n >= r.n) at all) <= 8",
          "on r: req at all expect eventually[0,W] (ack(k == r.k) at r.peer"
              + " and eventually[0,5] ack(k == r.k) at n1)",
          "on r: req at all expect once[0,W] ack(k == r.k) at r.peer",
          "on epoch expect eventually[0,W] ack(n == 0) at n1");

  private static final int REQ = 0;
  private static final int ACK = 1;

  static CrampedCase of(Dice dice) {
    int nodes = dice.between(2, 5);
    int window = dice.oneOf(10, 40, 150, 300);
    int busyEpochs = dice.between(50, 250);
    String text =
        IntStream.range(0, dice.between(1, 3))
            .mapToObj(
                rule ->
                    "rule r%d %s\n"
                        .formatted(
                            rule, FORMS.get(dice.below(FORMS.size())).replace("W", "" + window)))
            .collect(
                joining(
                    "", "event req(k: int, n: int, peer: node) event ack(k: int, n: int)\n", ""));
    var topology =
        new Topology(IntStream.range(0, nodes).mapToObj(node -> "n" + node).toList(), Map.of());
    List<List<Batch>> batches = new ArrayList<>();
    for (List<List<Event>> epochs : events(dice, nodes, busyEpochs, window)) {
      List<Batch> own = new ArrayList<>();
      epochs.forEach(events -> own.add(Batch.sealed(own.size(), events)));
      own.add(Batch.closing(new Position(own.size(), 0)));
      batches.add(own);
    }
    return new CrampedCase(Rules.compile(text, topology), batches, busyEpochs);
  }

  /** How many epochs each ledger seals. */
  int epochs() {
    return batches.getFirst().size() - 1;
  }

  /** Those of the busy epochs. */
  long instances() {
    long requests =
        batches.stream()
            .flatMap(List::stream)
            .flatMap(batch -> batch.events().stream())
            .filter(event -> event.type() == REQ)
            .count();
    return rules.rules().stream()
        .mapToLong(rule -> rule.trigger() instanceof Trigger.OnEvent ? requests : busyEpochs)
        .sum();
  }

  /** By node and epoch. Requests and the answers to earlier ones share their batches. */
  private static List<List<List<Event>>> events(Dice dice, int nodes, int busyEpochs, int window) {
    int epochs = busyEpochs + window + 10;
    List<List<List<Event>>> events =
        Stream.generate(() -> Stream.<List<Event>>generate(ArrayList::new).limit(epochs).toList())
            .limit(nodes)
            .toList();
    long key = 0;
    for (int node = 0; node < nodes; node++) {
      int rate = dice.oneOf(0, 2, 10, 40);
      for (int request = 0; request < rate * busyEpochs; request++) {
        int epoch = request / rate;
        int peer = dice.below(nodes);
        events
            .get(node)
            .get(epoch)
            .add(new Event(REQ, new long[] {++key, 1, peer}, Event.NO_TEXTS));
        for (int left = dice.oneOf(0, 0, 1, 10); left > 0; left--) {
          var answer = new Event(ACK, new long[] {key, dice.below(9)}, Event.NO_TEXTS);
          events.get(peer).get(epoch + dice.below(window)).add(answer);
        }
      }
    }
    return events;
  }
}
