package obligo.testbed.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import obligo.backtest.Conditions;
import obligo.backtest.MemoryPartition;
import obligo.backtest.VirtualCluster;
import obligo.backtest.VirtualMonitor;
import obligo.backtest.VirtualTime;
import obligo.control.Proposal;
import obligo.engine.Tuning;
import obligo.language.Amendment;
import obligo.language.RuleFile;
import obligo.language.Rulebook;
import obligo.language.Rules;
import obligo.model.Batch;
import obligo.model.Event;
import obligo.model.Evidence;
import obligo.model.Layout;
import obligo.model.Position;
import obligo.model.Topology;
import obligo.model.Verdict;
import obligo.model.VerdictSink;
import obligo.transport.Address;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Assertions;

/**
 * Two tills and a bank in virtual time, whose log a test copies and puts back. Each till logs to
 * the partition of its own number, and the bank to a third if there is one. In every epoch each
 * till sells, and the bank is paid for the sales of two epochs before.
 */
final class RestorableCluster {
  static final int BANK = 2;
  static final Layout LAYOUT = new Layout(List.of(0, 1, 0), 2);

  private static final int SALE = 0;
  private static final int PAID = 1;
  private static final int REFUND = 2;
  private static final String EVENTS =
      "event sale(id: int) event paid(id: int) event refund(id: int)\n";
  private static final Topology TOPOLOGY =
      new Topology(List.of("t0", "t1", "bank"), Map.of("tills", List.of("t0", "t1")));

  record Logged(int partition, String rule, int node, long epoch, Verdict verdict) {}

  @SuppressWarnings("ArrayRecordComponent")
  record Copy(int partition, byte[] state, List<Logged> logged) {}

  final VirtualCluster virtual;
  private final Layout layout;
  private final List<Logged> logged = new ArrayList<>();
  private final Set<Integer> retired = new HashSet<>();
  private long epoch;
  private long bankEpoch;
  private int term;

  RestorableCluster(String rules) {
    this(rules, Tuning.DEFAULT);
  }

  RestorableCluster(String rules, Tuning tuning) {
    this(rules, tuning, Conditions.IDEAL);
  }

  RestorableCluster(String rules, Tuning tuning, Conditions conditions) {
    this(rules, tuning, conditions, 2, _ -> {});
  }

  RestorableCluster(String rules, int partitions) {
    this(rules, Tuning.DEFAULT, Conditions.IDEAL, partitions, _ -> {});
  }

  /** One that has a past, which is given to it before any monitor runs. */
  RestorableCluster(String rules, Conditions conditions, Consumer<RestorableCluster> past) {
    this(rules, Tuning.DEFAULT, conditions, 2, past);
  }

  private RestorableCluster(
      String rules,
      Tuning tuning,
      Conditions conditions,
      int partitions,
      Consumer<RestorableCluster> past) {
    layout = new Layout(List.of(0, 1, BANK % partitions), partitions);
    var plan =
        new VirtualCluster.Plan(Rules.compile(EVENTS + rules, TOPOLOGY), layout, tuning, 0, false);
    virtual = new VirtualCluster(plan, new VirtualTime(), conditions, this::log);
    IntStream.rangeClosed(0, BANK).forEach(node -> virtual.journal(node).retain(6_000));
    past.accept(this);
    start();
    virtual.runFor(1_000);
  }

  /** The next epoch of the ledgers. */
  long epoch() {
    return epoch;
  }

  void trade(int epochs) {
    trade(epochs, Ledger.EPOCH_MS);
  }

  void trade(int epochs, int msAnEpoch) {
    for (long end = epoch + epochs; epoch < end; epoch++) {
      save(0, SALE, epoch);
      save(1, SALE, epoch);
      save(BANK, PAID, epoch - 2);
      virtual.runFor(msAnEpoch);
    }
  }

  /** The bank is paid so many more in each epoch, and refunds those of the epoch before. */
  void tradeWithRefunds(int epochs, int more) {
    for (long end = epoch + epochs; epoch < end; epoch++) {
      save(0, SALE, epoch);
      save(1, SALE, epoch);
      List<Event> events = new ArrayList<>(List.of(event(PAID, epoch - 2)));
      for (int i = 0; i < more; i++) {
        events.add(event(PAID, -10 - (epoch + 1) * more - i));
        events.add(event(REFUND, -10 - epoch * more - i));
      }
      virtual.save(BANK, Batch.sealed(epoch, events));
      virtual.runFor(Ledger.EPOCH_MS);
    }
  }

  /** The tills sell in one epoch, while the bank sends so many of the epochs that it owes. */
  void tradeWhileTheBankSends(int epochs) {
    save(0, SALE, epoch);
    save(1, SALE, epoch);
    epoch++;
    for (int left = epochs; left > 0 && bankEpoch < epoch; left--) {
      long owed = bankEpoch++;
      virtual.save(BANK, Batch.sealed(owed, List.of(event(PAID, owed - 2))));
    }
    virtual.runFor(Ledger.EPOCH_MS);
  }

  /** The bank's ledger seals so many epochs at once. */
  void theBankLeaps(int epochs) {
    bankEpoch += epochs;
    virtual.save(BANK, new Batch(epoch, 0, List.of(), Batch.End.SEAL, bankEpoch - 1, false, false));
  }

  void closeLedgers() {
    IntStream.rangeClosed(0, BANK).forEach(this::retire);
  }

  void retire(int node) {
    retired.add(node);
    virtual.save(node, Batch.closing(new Position(epoch, 0)));
  }

  /** The ledgers send nothing for so long that all else comes to rest. */
  void rest() {
    virtual.runFor(10_000);
  }

  /** Has a partition apply a command of a stored log. */
  void replay(int partition, byte[] command) {
    term++; // The log gives no lease to a term below those that it holds.
    var _ =
        virtual
            .partitionOf(layout.hub(partition))
            .stateMachine()
            .apply(command, this::log, Assertions::fail);
  }

  Copy copy(int partition) {
    return new Copy(
        partition,
        virtual.partitionOf(layout.hub(partition)).copy(),
        logged.stream().filter(each -> each.partition == partition).toList());
  }

  Copy[] copyTheLog() {
    return IntStream.range(0, layout.partitions()).mapToObj(this::copy).toArray(Copy[]::new);
  }

  /** Puts copies back and starts their hubs, while all else runs on. */
  void restore(Copy... copies) {
    restore(MemoryPartition::restore, copies);
  }

  void restore(BiConsumer<MemoryPartition, byte[]> how, Copy... copies) {
    virtual.tolerateHalts();
    for (Copy copy : copies) {
      stopHub(copy.partition);
    }
    for (Copy copy : copies) {
      how.accept(virtual.partitionOf(layout.hub(copy.partition)), copy.state);
      logged.removeIf(each -> each.partition == copy.partition);
      logged.addAll(copy.logged);
      restartHub(copy.partition);
    }
  }

  void stopHub(int partition) {
    virtual.leader(layout.hub(partition)).ifPresent(VirtualMonitor::stop);
  }

  void restartHub(int partition) {
    restart(layout.hub(partition));
  }

  void restart(int participant) {
    virtual.lead(new Address(participant, 0), ++term);
  }

  void start() {
    IntStream.range(0, layout.participants()).forEach(it -> virtual.lead(new Address(it, 0), term));
  }

  void restartAll() {
    IntStream.range(0, layout.participants()).forEach(this::restart);
  }

  /** Begins a change of rules. Its outcome is added to the list, if one comes. */
  List<Proposal.Outcome> propose(String rules, String... abandoned) {
    Rulebook.Version base = virtual.control().rulebook().versions().getLast();
    var files = List.of(new RuleFile("rules.obl", EVENTS + rules));
    List<Proposal.Outcome> outcomes = new ArrayList<>();
    virtual.amend(
        virtual.proposal(base, Amendment.of(base.ruleSet(), files, TOPOLOGY, List.of(abandoned))),
        outcomes::add);
    return outcomes;
  }

  /** Makes a new version, and returns its first epoch. */
  long change(String rules, String... abandoned) {
    List<Proposal.Outcome> outcomes = propose(rules, abandoned);
    for (int waitedMs = 0; outcomes.isEmpty() && waitedMs < 5_000; waitedMs++) {
      virtual.runFor(1);
    }
    assertThat(outcomes).singleElement().isInstanceOf(Proposal.Enacted.class);
    return virtual.control().rulebook().versions().getLast().start();
  }

  /** Whether every monitor says that the log has all its verdicts, as {@code status} asks. */
  boolean claimsThatAllIsLogged() {
    return IntStream.range(0, layout.participants())
        .mapToObj(virtual::leader)
        .allMatch(leader -> leader.filter(it -> it.monitor().status().logged()).isPresent());
  }

  List<Logged> logged() {
    return List.copyOf(logged);
  }

  /** A till's verdicts of the epochs from one up to another, which is left out. */
  List<Verdict> verdicts(String rule, int till, long from, long end) {
    return logged.stream()
        .filter(each -> each.rule.equals(rule) && each.node == till)
        .filter(each -> each.epoch >= from && each.epoch < end)
        .map(Logged::verdict)
        .toList();
  }

  private void save(int node, int type, long id) {
    if (!retired.contains(node)) {
      virtual.save(node, Batch.sealed(epoch, List.of(event(type, id))));
    }
    bankEpoch = node == BANK ? epoch + 1 : bankEpoch;
  }

  private static Event event(int type, long id) {
    return new Event(type, new long[] {id}, Event.NO_TEXTS);
  }

  private void log(
      int rule, int node, long of, int index, Verdict verdict, @Nullable Evidence evidence) {
    int known = node == VerdictSink.NONE ? 0 : layout.partitionOf(node);
    String name = virtual.rulebook(known).inForceAt(of).ruleSet().rules().get(rule).name();
    int owner = node == VerdictSink.NONE ? layout.ownerOfGlobalRule(name) : node;
    logged.add(new Logged(layout.partitionOf(owner), name, node, of, verdict));
  }
}
