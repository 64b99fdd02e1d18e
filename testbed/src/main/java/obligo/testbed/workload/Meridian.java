package obligo.testbed.workload;

import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import obligo.language.RuleFile;
import obligo.language.RuleSet;
import obligo.language.Rules;
import obligo.language.WorkloadFolder;
import obligo.model.Topology;

/** The synthetic Meridian at one size. Safe for many threads. */
public final class Meridian {
  private final Sizing sizing;
  private final Geography geography;
  private final Arrivals arrivals;
  private final List<Entry> handovers;
  private final List<Policy> policies;
  private final RuleIndex index;
  private final String rulesText;
  private final RuleSet rules;

  public Meridian(Sizing sizing) {
    this(sizing, 0);
  }

  /** With a rate that rises from nothing over the first epochs, slowly at first. */
  public Meridian(Sizing sizing, int rampEpochs) {
    this.sizing = sizing;
    geography = new Geography(sizing, rampEpochs);
    arrivals = new Arrivals(sizing, geography);
    handovers = Primaries.draw(sizing, geography.regions);
    policies = Policies.write(sizing, geography);
    index = new RuleIndex(policies);
    StringBuilder text = new StringBuilder(Events.declarations(sizing.variant()));
    for (int number = 0; number < policies.size(); number++) {
      text.append(policies.get(number).text(number, sizing.variant()));
    }
    rulesText = text.toString();
    rules = Rules.compile(rulesText, geography.topology());
  }

  public Sizing sizing() {
    return sizing;
  }

  public Topology topology() {
    return rules.topology();
  }

  public String rulesText() {
    return rulesText;
  }

  public RuleSet rules() {
    return rules;
  }

  /** The topology and the rules, as a cluster is started from them. Nothing is on disk. */
  public WorkloadFolder asFolder() {
    Path name = Path.of(sizing.variant().toString());
    return new WorkloadFolder(name, List.of(new RuleFile("rules.obl", rulesText)), rules);
  }

  /** A new stream of one node's events. It costs in proportion to that node's events alone. */
  public Ledger ledger(int node) {
    return new Ledger(node, arrivals, handovers);
  }

  /** A new judge of the instances that one node's events trigger. */
  public NodeOracle oracle() {
    return new NodeOracle(index, geography, sizing.epochs());
  }

  /** A new judge of the instances of {@code on epoch}. */
  public GlobalOracle globalOracle() {
    return new GlobalOracle(policies, handovers, Primaries.shards(sizing), sizing.epochs());
  }

  /** The highest step of a rule's atoms. */
  public int stepsOf(int rule) {
    return policies.get(rule).family().steps();
  }

  public boolean isSettlementNode(int node) {
    return !geography.isRegion(node);
  }

  /** About how many events a second a node's ledger sends. */
  public double rateAt(int node) {
    double started = geography.isRegion(node) ? geography.share(node) : 0;
    double settled =
        IntStream.range(0, geography.isSettler(node) ? geography.regions : 0)
            .mapToDouble(region -> geography.share(region) * geography.routed(region, node))
            .sum();
    return sizing.rate() * (started + settled) / 2;
  }

  List<Policy> policies() {
    return policies;
  }
}
