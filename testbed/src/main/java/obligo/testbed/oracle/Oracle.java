package obligo.testbed.oracle;

import static obligo.model.VerdictSink.NONE;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import obligo.language.Formula;
import obligo.language.RuleSet;
import obligo.language.Trigger;
import obligo.model.Epochs;
import obligo.model.Event;
import obligo.model.Verdict;

/** Says what the one right verdict of each instance is, and from when it can be known. */
public final class Oracle {
  /**
   * The right verdict.
   *
   * @param knownAt for met and broken, the first moment at which the instance has started and what
   *     is known proves the verdict. For undecided, the moment by which it is due: when all that
   *     the formula could read is known
   */
  public record Ruling(Verdict verdict, long knownAt) {}

  private final RuleSet ruleSet;
  private final Trace trace;
  private final Knowledge knowledge;
  private final List<Reach> reaches;
  private final Map<Integer, Judge> globalJudges = new HashMap<>();

  /** With {@link Knowledge#BY_EPOCH}, a ruling gives the epoch at which it is decidable or due. */
  public Oracle(RuleSet ruleSet, Trace trace, Knowledge knowledge) {
    this.ruleSet = ruleSet;
    this.trace = trace;
    this.knowledge = knowledge;
    this.reaches = ruleSet.rules().stream().map(rule -> Reach.of(rule.formula())).toList();
  }

  public List<Instance> instances() {
    List<Instance> instances = new ArrayList<>();
    for (int rule = 0; rule < ruleSet.rules().size(); rule++) {
      switch (ruleSet.rules().get(rule).trigger()) {
        case Trigger.OnStart _ -> instances.add(new Instance(rule, NONE, 0, NONE));
        case Trigger.OnEpoch _ -> addEpochs(rule, instances);
        case Trigger.OnEvent trigger -> addEvents(rule, trigger, instances);
      }
    }
    return instances;
  }

  private void addEpochs(int rule, List<Instance> instances) {
    for (long epoch = 0; endedAt(epoch).findAny().isPresent(); epoch++) {
      instances.add(new Instance(rule, NONE, epoch, NONE));
    }
  }

  private void addEvents(int rule, Trigger.OnEvent trigger, List<Instance> instances) {
    int length = trace.length();
    for (int node : trigger.place().members()) {
      for (long epoch = 0; epoch < length; epoch++) {
        List<Event> events = trace.at(node, epoch).events();
        for (int index = 0; index < events.size(); index++) {
          Event event = events.get(index);
          var saved = new Occurrence(node, epoch, index, event);
          if (event.type() == trigger.type().id()
              && new Reading(Binding.NONE, saved).ofAll(trigger.tests()) > 0) {
            instances.add(new Instance(rule, node, epoch, index));
          }
        }
      }
    }
  }

  public Ruling rule(Instance instance) {
    Formula formula = ruleSet.rules().get(instance.rule()).formula();
    long certainty = judgeOf(instance).at(formula, instance.epoch());
    long knownAt = certainty == Certainty.UNKNOWN ? dueAt(instance) : Certainty.knownAt(certainty);
    return new Ruling(Certainty.verdict(certainty), Math.max(knownAt, startedAt(instance)));
  }

  /** The event that started an instance; {@link Event#UNDECLARED} if none did. */
  public Event triggerOf(Instance instance) {
    return bindingOf(instance).trigger();
  }

  private Judge judgeOf(Instance instance) {
    long margin = Reach.margin(ruleSet.rules().get(instance.rule()).formula());
    Judge judge = new Observer(trace, knowledge, bindingOf(instance), margin).judge();
    return instance.triggered() ? judge : globalJudges.computeIfAbsent(instance.rule(), _ -> judge);
  }

  private Binding bindingOf(Instance instance) {
    if (!instance.triggered()) {
      return Binding.NONE;
    }
    List<Event> events = trace.at(instance.node(), instance.epoch()).events();
    return Binding.of(
        new Occurrence(
            instance.node(), instance.epoch(), instance.index(), events.get(instance.index())));
  }

  private long startedAt(Instance instance) {
    long epoch = instance.epoch();
    IntStream witnesses =
        switch (ruleSet.rules().get(instance.rule()).trigger()) {
          case Trigger.OnEvent _ -> IntStream.of(instance.node());
          case Trigger.OnEpoch _ -> endedAt(epoch);
          case Trigger.OnStart _ -> IntStream.range(0, trace.nodes());
        };
    return witnesses.mapToLong(node -> knowledge.knownAt(node, epoch)).min().orElseThrow();
  }

  private long dueAt(Instance instance) {
    Reach reach = reaches.get(instance.rule());
    long last = Epochs.plus(instance.epoch(), reach.ahead());
    Binding binding = bindingOf(instance);
    return reach.places().stream()
        .flatMap(place -> binding.members(place, trace.nodes()).stream())
        .mapToLong(node -> knowledge.knownAt(node, last))
        .max()
        .orElseThrow();
  }

  private IntStream endedAt(long epoch) {
    return IntStream.range(0, trace.nodes()).filter(node -> trace.at(node, epoch).ended());
  }
}
