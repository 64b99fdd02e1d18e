package obligo.testbed.explain;

import static java.util.stream.Collectors.toMap;
import static obligo.model.Epochs.FOREVER;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.stream.LongStream;
import obligo.engine.explain.ExplainedInstance;
import obligo.engine.explain.ExplainedRule;
import obligo.engine.explain.InstanceExplainer;
import obligo.engine.explain.InstanceHistory;
import obligo.engine.explain.JournalQuery;
import obligo.engine.explain.PlannedRule;
import obligo.engine.rules.PlanCache;
import obligo.engine.settler.InquiredStates;
import obligo.engine.settler.Settler;
import obligo.engine.settler.SettlerLimits;
import obligo.formats.VerdictJson;
import obligo.language.Rule;
import obligo.language.RuleSet;
import obligo.model.Batch;
import obligo.model.EpochOffset;
import obligo.model.Verdict;
import obligo.state.Scratch;
import obligo.testbed.conformance.ClosedJournal;
import obligo.testbed.oracle.Instance;
import obligo.testbed.oracle.Knowledge;
import obligo.testbed.oracle.Oracle;
import obligo.testbed.oracle.RandomCase;
import obligo.testbed.oracle.Trace;
import org.junit.jupiter.api.Test;

/** Stories that are recomputed from journals, against the oracle. */
class InstanceExplainerTest {
  private static final int SEEDS = Integer.getInteger("seeds", 150);
  private static final int INSTANCES_A_SEED = 40;
  private static final long SECRET = 7;

  @Test
  void aStoryEndsWithTheRightVerdictAtTheEpochWhenItBecameDecidable() {
    forEachSeed(InstanceExplainerTest::checkVerdictsAndEpochs);
  }

  @Test
  void whatIsPurgedSilentOrTooLongToReadMakesAStoryUnknownButNeverWrong() {
    Set<String> seen = new HashSet<>();
    forEachSeed(
        world -> {
          List<ClosedJournal> journals = world.journals(true);
          for (Instance instance : world.sample()) {
            int silent = world.random.nextInt(3 * journals.size());
            InstanceHistory story =
                world.tell(
                    instance, journals, node -> node != silent, () -> world.random.nextInt(99) > 0);
            String what = world.describe(instance, story);
            if (story.outcome().equals("unknown")) {
              assertThat(story.notes()).as(what).isNotEmpty();
            } else {
              assertThat(story.outcome())
                  .as(what)
                  .isEqualTo(VerdictJson.word(world.oracle.rule(instance).verdict()));
            }
            seen.add(story.outcome());
          }
        });
    assertThat(seen).containsExactlyInAnyOrder("met", "broken", "undecided", "unknown");
  }

  @Test
  void aStateIsUnknownInEpochsThatAreAskedAboutAfterItsNodeHasClosed() {
    checkVerdictsAndEpochs(new World(307));
  }

  @Test
  void eachResidualIsARuleWithTheSameVerdict() {
    forEachSeed(
        world -> {
          List<ClosedJournal> journals = world.journals(false);
          for (Instance instance : world.sample().stream().limit(4).toList()) {
            InstanceHistory story = world.tell(instance, journals, _ -> true, () -> true);
            ExplainedRule rule = world.rule(instance);
            List<String> texts = new ArrayList<>(List.of(rule.formulaText()));
            story.steps().stream().limit(3).forEach(step -> texts.add(step.residual()));
            texts.removeIf(
                text -> text.matches("(.*[ (])?(?<!= |, |\\[)(true|false|unknown)\\b.*"));
            // Two windows that are joined into one may be longer than the language allows.
            texts.removeIf(text -> text.matches(".*,[0-9]{13}].*"));
            for (String text : texts) {
              assertThat(world.verdictIfItWere(rule, text, instance))
                  .as("%s in %s", text, world.describe(instance, story))
                  .isEqualTo(world.oracle.rule(instance).verdict());
            }
          }
        });
  }

  private static void checkVerdictsAndEpochs(World world) {
    List<ClosedJournal> journals = world.journals(false);
    for (Instance instance : world.sample()) {
      InstanceHistory story = world.tell(instance, journals, _ -> true, () -> true);
      Oracle.Ruling right = world.oracle.rule(instance);
      String what = world.describe(instance, story);
      assertThat(story.outcome()).as(what).isEqualTo(VerdictJson.word(right.verdict()));
      assertThat(story.notes()).as(what).isEmpty();
      if (right.verdict() != Verdict.UNDECIDED) {
        assertThat(story.decidedAt()).as(what).isEqualTo(right.knownAt());
      }
    }
  }

  private void forEachSeed(Consumer<World> check) {
    LongStream.range(0, SEEDS).mapToObj(seed -> new World(seed)).forEach(check);
    LongStream.range(0, SEEDS / 5)
        .mapToObj(seed -> new World(seed, RandomCase.ofAnyKind(seed)))
        .forEach(check);
  }

  private static final class World {
    final long seed;
    final Random random;
    final RandomCase given;
    final RuleSet rules;
    final Trace trace;
    final Oracle oracle;

    World(long seed) {
      this(seed, seed % 4 == 0 ? RandomCase.enduring(seed) : RandomCase.of(seed));
    }

    World(long seed, RandomCase given) {
      this.seed = seed;
      random = new Random(seed);
      this.given = given;
      rules = given.compile();
      trace = new Trace(given.batches());
      oracle = new Oracle(rules, trace, Knowledge.BY_EPOCH);
    }

    List<Instance> sample() {
      List<Instance> all = new ArrayList<>(oracle.instances());
      Collections.shuffle(all, random);
      return all.stream().limit(INSTANCES_A_SEED).toList();
    }

    ExplainedRule rule(Instance instance) {
      Rule rule = rules.rules().get(instance.rule());
      return new PlannedRule(rules, rule);
    }

    InstanceHistory tell(
        Instance instance,
        List<ClosedJournal> journals,
        IntPredicate answers,
        BooleanSupplier mayGoOn) {
      var subject =
          new ExplainedInstance(
              rule(instance),
              instance.node(),
              instance.epoch(),
              instance.index(),
              oracle.triggerOf(instance),
              EpochOffset.NONE);
      InstanceExplainer.Nodes nodes =
          (asked, lookups, epochs) ->
              asked.stream()
                  .filter(answers::test)
                  .collect(
                      toMap(
                          node -> node,
                          node ->
                              new JournalQuery(
                                      rules,
                                      node,
                                      lookups.apply(node),
                                      journals.get(node),
                                      EpochOffset.NONE,
                                      InquiredStates.opener(SECRET),
                                      mayGoOn)
                                  .ask(epochs)));
      return new InstanceExplainer(subject, nodes, FOREVER).tell(1 + random.nextInt(8));
    }

    Verdict verdictIfItWere(ExplainedRule rule, String formula, Instance instance) {
      String text = "rule same on " + rule.triggerText() + " expect " + formula;
      var other = new RandomCase(given.topology(), List.of(text), given.batches());
      return new Oracle(other.compile(), trace, Knowledge.BY_EPOCH)
          .rule(new Instance(0, instance.node(), instance.epoch(), instance.index()))
          .verdict();
    }

    /** Half of them have a checkpoint. */
    List<ClosedJournal> journals(boolean mayPurge) {
      return given.batches().stream().map(batches -> journal(batches, mayPurge)).toList();
    }

    private ClosedJournal journal(List<Batch> batches, boolean mayPurge) {
      ClosedJournal whole = new ClosedJournal(batches, 0, Optional.empty());
      if (random.nextBoolean()) {
        return whole;
      }
      long first = mayPurge ? random.nextLong(whole.next() / 2 + 1) : 0;
      var settler = new Settler(0, whole, SECRET, 0, null, () -> SettlerLimits.USUAL, Scratch.NONE);
      settler.addPlan(PlanCache.compile(rules));
      byte[] checkpoint = settler.checkpoint(random.nextLong(first, whole.next() + 1));
      return new ClosedJournal(batches, first, Optional.of(checkpoint));
    }

    String describe(Instance instance, InstanceHistory story) {
      return "seed %d, %s: %s%n%s"
          .formatted(seed, instance.describe(rules), given.rules().get(instance.rule()), story);
    }
  }
}
