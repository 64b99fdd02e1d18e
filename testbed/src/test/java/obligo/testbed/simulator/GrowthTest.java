package obligo.testbed.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.LongConsumer;
import java.util.stream.LongStream;
import obligo.backtest.Conditions;
import obligo.backtest.VirtualCluster;
import obligo.backtest.VirtualTime;
import obligo.control.Proposal;
import obligo.engine.Tuning;
import obligo.formats.AddedTypes;
import obligo.formats.EventBuilder;
import obligo.language.Amendment;
import obligo.language.RuleFile;
import obligo.language.RuleSet;
import obligo.language.Rulebook;
import obligo.language.Rules;
import obligo.model.Batch;
import obligo.model.Event;
import obligo.model.Layout;
import obligo.model.Schema;
import obligo.model.Topology;
import obligo.model.Verdict;
import obligo.transport.Address;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Nodes, fields and a state are added, and a node is retired, while monitors crash and pause, the
 * control log fails over and packets are lost. {@code -Dgrowth.seeds=N} runs more.
 */
class GrowthTest implements Conditions {
  private static final Layout LAYOUT = new Layout(List.of(0, 1, 0), 2);
  private static final List<String> NUMBERS = List.of("a", "b", "c", "", "", "d", "e");
  private static final int LONG = 60;
  private static final String FIRST =
      """
      event ask(id: int, of: node) event reply(id: int) event up() event down()
      rule there on q: ask at all expect eventually[0,2] reply(id == q.id) at q.of
      rule anywhere on q: ask at all expect once[0,3] reply(id == q.id) at all
      rule lasting on q: ask at all expect eventually[0,%1$d] reply(id == q.id) at q.of
      rule relayed on q: ask at all expect some[0,%1$d] r: ask(id == q.id) at q.of then reply(id == r.id) at r.of
      """
          .formatted(LONG);
  private static final String SECOND =
      FIRST
              .replace("event reply(", "event reply(note: text?, ")
              .replace("of: node", "of: node, tip: int?")
          + "state lit() from up to down rule bright on q: ask at all expect lit at q.of\n";
  private static final String THIRD =
      SECOND
          + "rule noted on q: ask at all expect eventually[0,2] reply(id == q.id, note == \"x\") at q.of\n";

  /** What one node saves in one epoch. {@code turn} is "up", "down" or empty. */
  private record Sent(int asked, int of, int replied, boolean hasNote, String turn) {}

  private record At(int node, long epoch) {}

  private final Random random = new Random();
  private final List<Integer> nodes = new ArrayList<>(List.of(0, 1, 2));
  private final Map<At, Sent> sent = new HashMap<>();
  private final List<String> logged = new ArrayList<>();
  private final RuleSet first = Rules.compile(FIRST, new Topology(NUMBERS.subList(0, 3), Map.of()));
  private final VirtualCluster cluster =
      new VirtualCluster(
          new VirtualCluster.Plan(first, LAYOUT, Tuning.DEFAULT, 0, false),
          new VirtualTime(),
          this,
          (rule, node, of, _, verdict, _) ->
              logged.add(gist(rulesAt(of).rules().get(rule).name(), new At(node, of), verdict)));
  private long epoch;
  private long term;

  static LongStream seeds() {
    return LongStream.range(0, Long.getLong("growth.seeds", 10));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void everyInstanceGetsItsOneRightVerdict(long seed) {
    random.setSeed(seed);
    cluster.start();
    trade(random.nextInt(1, 800));
    add(5);
    change(SECOND, List.of("a", "b", "c", "d"), 6);
    add(6);
    change(THIRD, List.of("e", "a", "c", "d"), 7);
    trade(150);
    nodes.forEach(node -> cluster.save(node, emptyThrough(epoch, epoch + LONG)));
    cluster.runFor(60_000);

    List<String> expected = new ArrayList<>();
    sent.forEach(
        (at, own) -> {
          if (rulesAt(at.epoch).topology().namesIn("all").contains(NUMBERS.get(at.node))) {
            rulesAt(at.epoch)
                .rules()
                .forEach(
                    rule ->
                        expected.add(gist(rule.name(), at, verdictOf(rule.name(), at.epoch, own))));
          }
        });
    assertThat(logged.stream().sorted().toList()).isEqualTo(expected.stream().sorted().toList());
  }

  private Verdict verdictOf(String rule, long at, Sent ask) {
    if (rule.equals("bright")) {
      for (long past = at; past >= cluster.control().rulebook().version(2).start(); past--) {
        Sent then = sent.get(new At(ask.of, past));
        if (then != null && !then.turn.isEmpty()) {
          return then.turn.equals("up") ? Verdict.MET : Verdict.BROKEN;
        }
      }
      return Verdict.UNDECIDED;
    }
    if (rule.equals("relayed")) {
      for (long later = at; later <= at + LONG; later++) {
        Sent again = sent.get(new At(ask.of, later));
        if (again != null
            && again.asked == ask.asked
            && replies(again.of, later, later, ask, false)) {
          return Verdict.MET;
        }
      }
      return Verdict.BROKEN;
    }
    boolean isMet =
        rule.equals("anywhere")
            ? rulesAt(at).topology().members("all").orElseThrow().stream()
                .anyMatch(node -> replies(node, at - 3, at, ask, false))
            : replies(
                ask.of, at, at + (rule.equals("lasting") ? LONG : 2), ask, rule.equals("noted"));
    return isMet ? Verdict.MET : Verdict.BROKEN;
  }

  private boolean replies(int node, long from, long to, Sent ask, boolean needsNote) {
    return LongStream.rangeClosed(from, to)
        .mapToObj(each -> sent.get(new At(node, each)))
        .anyMatch(it -> it != null && it.replied == ask.asked && (it.hasNote || !needsNote));
  }

  private void add(int node) {
    cluster.add(node);
    cluster.save(node, emptyThrough(0, epoch - 1));
    nodes.add(node);
  }

  private void change(String rules, List<String> members, int numbers) {
    Rulebook.Version base = cluster.control().rulebook().versions().getLast();
    Topology topology = new Topology(members, Map.of()).numberedAs(NUMBERS.subList(0, numbers));
    Proposal proposal =
        cluster.proposal(
            base,
            Amendment.of(
                base.ruleSet(), List.of(new RuleFile("rules.obl", rules)), topology, List.of()));
    while (cluster.control().rulebook().version() == base.number()) {
      cluster.amend(proposal, _ -> {});
      trade(10);
    }
    trade(random.nextInt(120));
  }

  private void trade(int epochs) {
    for (long end = epoch + epochs; epoch < end; epoch++) {
      nodes.forEach(this::save);
      int victim = random.nextInt(nodes.size() + LAYOUT.partitions());
      switch (random.nextInt(60)) {
        case 0, 1 -> cluster.lead(new Address(victim, random.nextInt(Address.REPLICAS)), ++term);
        case 2 -> cluster.leader(victim).ifPresent(it -> it.pause(random.nextInt(8_000)));
        case 3 -> cluster.control().lead(random.nextInt(2_000));
        default -> {}
      }
      cluster.runFor(Ledger.EPOCH_MS);
    }
  }

  /** A ledger uses a declaration as soon as the control log has it, so before its monitor does. */
  private void save(int node) {
    RuleSet newest = cluster.control().rulebook().newest();
    Schema schema = newest.schema();
    int[] known = newest.topology().numbers().toArray();
    var own =
        new Sent(
            random.nextInt(random.nextBoolean() ? 4 : 60),
            known[random.nextInt(known.length)],
            random.nextInt(random.nextBoolean() ? 4 : 60),
            schema.addedFields() > 0 && random.nextBoolean(),
            random.nextInt(10) > 0 ? "" : random.nextBoolean() ? "up" : "down");
    sent.put(new At(node, epoch), own);
    EventBuilder ask = begin("ask", newest).set("id", own.asked).set("of", NUMBERS.get(own.of));
    EventBuilder reply = begin("reply", newest).set("id", own.replied);
    if (own.hasNote) {
      ask.set("tip", 1);
      reply.set("note", "x");
    }
    List<Event> events = new ArrayList<>(List.of(ask.build(), reply.build()));
    if (!own.turn.isEmpty()) {
      events.add(begin(own.turn, newest).build());
    }
    cluster.save(node, AddedTypes.coded(Batch.sealed(epoch, events), first.schema(), schema));
  }

  private static EventBuilder begin(String type, RuleSet rules) {
    return new EventBuilder(rules.schema().type(type).orElseThrow(), rules.topology());
  }

  private static Batch emptyThrough(long from, long through) {
    return new Batch(from, 0, List.of(), Batch.End.SEAL, through, false, false);
  }

  private RuleSet rulesAt(long at) {
    return cluster.control().rulebook().inForceAt(at).ruleSet();
  }

  private static String gist(String rule, At at, Verdict verdict) {
    return "%d %d %s %s\n".formatted(at.epoch, at.node, rule, verdict);
  }

  @Override
  public void carry(Address from, Address to, byte[] packet, LongConsumer arriveAfterMs) {
    if (random.nextInt(30) > 0) {
      arriveAfterMs.accept(random.nextInt(1, 60));
    }
  }

  @Override
  public long durableAgeEpochs() {
    return 10;
  }
}
