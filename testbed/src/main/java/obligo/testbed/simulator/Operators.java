package obligo.testbed.simulator;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import obligo.backtest.VirtualCluster;
import obligo.backtest.VirtualTime;
import obligo.control.Proposal;
import obligo.engine.rules.Plans;
import obligo.language.Amendment;
import obligo.language.ChangeDetails;
import obligo.language.RuleFile;
import obligo.language.RuleSet;
import obligo.language.Rulebook;
import obligo.language.Rules;
import obligo.testbed.oracle.RandomCase;
import obligo.testbed.simulator.Operators.Change;
import org.jspecify.annotations.Nullable;

/** People who each change the rules, unaware of one another, and who check what they were told. */
final class Operators {
  private static final long RETRY_MS = 1_500;

  /**
   * A change that is first tried at one moment.
   *
   * @param insistent whether it is tried until it is made. If not, the cluster is left to itself
   */
  record Change(long atMs, RandomCase rules, boolean insistent, boolean startsNow) {
    Change(long atMs, RandomCase rules, boolean insistent) {
      this(atMs, rules, insistent, false);
    }

    Change with(RandomCase other) {
      return new Change(atMs, other, insistent, startsNow);
    }
  }

  private final VirtualTime time;
  private final VirtualCluster cluster;
  private final List<Operator> operators = new ArrayList<>();

  Operators(VirtualTime time, VirtualCluster cluster) {
    this.time = time;
    this.cluster = cluster;
  }

  void plan(Change change) {
    var operator = new Operator(change);
    operators.add(operator);
    time.at(change.atMs(), operator::attempt);
  }

  /** Whether nobody will try again, and all partitions have the versions of the control log. */
  boolean atRest() {
    return operators.stream().allMatch(each -> each.over)
        && IntStream.range(0, cluster.plan().layout().partitions())
            .allMatch(partition -> summary(cluster.rulebook(partition)).equals(summary(decided())));
  }

  List<Violation> check() {
    return operators.stream()
        .filter(each -> !each.wasToldTheTruth())
        .map(
            each ->
                new Violation(
                    Invariant.CHANGES_ARE_ALL_OR_NOTHING,
                    "the change of "
                        + each.change.atMs()
                        + " ms got "
                        + each.outcome
                        + ", but the log has "
                        + summary(decided())))
        .toList();
  }

  private Rulebook decided() {
    return cluster.control().rulebook();
  }

  private static List<String> summary(Rulebook book) {
    return book.versions().stream()
        .map(version -> version.start() + ": " + nameOf(version.ruleSet()))
        .toList();
  }

  private static boolean startsAllAtOnce(Rulebook.Version version) {
    return version.starts().haveAllBegunBy(version.notice());
  }

  private static String nameOf(RuleSet rules) {
    return rules.sources().getFirst().name();
  }

  private final class Operator {
    private final Change change;
    private final RuleSet rules;
    private @Nullable Proposal proposal;
    private Proposal.@Nullable Outcome outcome;
    private boolean over;

    Operator(Change change) {
      this.change = change;
      var source = new RuleFile("change-" + operators.size(), change.rules().rulesText());
      rules = Rules.compile(List.of(source), change.rules().topology());
    }

    void attempt() {
      if (outcome instanceof Proposal.Enacted || (proposal != null && !change.insistent())) {
        over = true;
        return;
      }
      if (proposal == null || outcome instanceof Proposal.Stale) {
        Rulebook.Version base = decided().versions().getLast();
        var amendment = Amendment.of(base.ruleSet(), rules.sources(), rules.topology(), List.of());
        proposal =
            Plans.propose(base, amendment.with(ChangeDetails.asked(change.startsNow(), "", "")));
      }
      outcome = null;
      cluster.amend(
          proposal, answer -> outcome = outcome instanceof Proposal.Enacted ? outcome : answer);
      time.after(RETRY_MS, this::attempt);
    }

    boolean wasToldTheTruth() {
      List<Rulebook.Version> own =
          decided().versions().stream()
              .filter(version -> nameOf(version.ruleSet()).equals(nameOf(rules)))
              .toList();
      return switch (outcome) {
        case null -> own.size() <= 1;
        case Proposal.Enacted(int version, long start) ->
            own.size() == 1
                && own.getFirst().number() == version
                && own.getFirst().start() == start
                && (!change.startsNow() || startsAllAtOnce(own.getFirst()));
        case Proposal.Stale _, Proposal.Failed _, Proposal.TooLate _ -> own.isEmpty();
      };
    }
  }
}
