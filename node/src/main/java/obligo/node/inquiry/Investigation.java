package obligo.node.inquiry;

import static obligo.model.VerdictSink.NONE;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import obligo.engine.explain.ExplainedInstance;
import obligo.engine.explain.ExplainedRule;
import obligo.engine.explain.InstanceExplainer;
import obligo.engine.explain.InstanceHistory;
import obligo.engine.explain.PlannedRule;
import obligo.engine.explain.Recollection;
import obligo.engine.explain.Search;
import obligo.engine.late.FormerRules;
import obligo.engine.late.LateTriggers;
import obligo.formats.EventJson;
import obligo.formats.EvidenceTexts;
import obligo.formats.Json;
import obligo.formats.VerdictJson;
import obligo.language.Rule;
import obligo.language.Rulebook;
import obligo.language.Rulebook.Version;
import obligo.language.Trigger;
import obligo.model.BadInput;
import obligo.model.EpochTimes;
import obligo.model.Epochs;
import obligo.model.Event;
import obligo.model.Evidence;
import obligo.model.Layout;
import obligo.model.Verdict;
import obligo.verdicts.pending.Doubts;
import org.jspecify.annotations.Nullable;

/** Gathers the explanation of one instance. */
public final class Investigation {
  private static final long NEAR_EPOCHS = 64;
  private static final String UNKNOWN_FORM =
      "It was judged by an earlier form of the rule, which may not be the one that is shown.";

  private static final String MOVED =
      "The verdict counts late events in their own epochs. The steps would count them where they are saved.";

  /** An instance as it was asked for. A rule of {@code on start} needs no epoch. */
  public record Wanted(String rule, int node, Optional<Long> epoch, int index) {
    /** The participant that judges it. */
    public int owner(Layout layout) {
      return node == NONE ? layout.ownerOfGlobalRule(rule) : node;
    }
  }

  private final Sources sources;
  private final Wanted wanted;
  private final EventJson events;
  private final Rulebook rulebook;
  private final long epoch;

  /** The version in which the log numbers its rule. */
  private final Version logging;

  /** The version that judges it, which is an earlier one if its trigger came late. */
  private Version version;

  private ExplainedRule rule;

  /** By how many epochs the trigger came late, if its journal has said so. */
  private int delay;

  public Investigation(Sources sources, Wanted wanted) {
    this.sources = sources;
    this.wanted = wanted;
    events = new EventJson(sources.vocabulary());
    rulebook = sources.rulebook();
    Version asked = rulebook.inForceAt(sources.offset().internal(wanted.epoch.orElse(Epochs.MAX)));
    Version holding = wanted.node == NONE ? asked : lastWithATrigger(asked).orElse(asked);
    Rule named =
        ruleIn(holding)
            .filter(it -> it.trigger() instanceof Trigger.OnEvent != (wanted.node == NONE))
            .orElseThrow(() -> noSuchInstanceIn(asked));
    boolean once = named.trigger() instanceof Trigger.OnStart;
    version = once ? firstWith(named, asked) : holding;
    logging = once ? version : asked;
    epoch =
        once
            ? sources.offset().external(version.start())
            : wanted.epoch.orElseThrow(
                () -> new BadInput(named.name() + " has many instances, so give an epoch"));
    long begins =
        sources.offset().external(version.starts().of(version.ruleSet().rules().indexOf(named)));
    // Only an event that came late has a verdict of a rule that is not in force.
    if (version.number() > 1 && epoch < begins && (wanted.node == NONE || logged() == null)) {
      throw new NoSuchInstance(named.name() + " starts only at epoch " + begins);
    } else if (version.number() < logging.number() && logged() == null) {
      throw noSuchInstanceIn(asked);
    }
    rule = new PlannedRule(version.ruleSet(), named, sources.vocabulary().topology());
  }

  /** A late event may have triggered a form of the rule that has gone since. */
  private Optional<Version> lastWithATrigger(Version asked) {
    return rulebook.versions().subList(0, asked.number()).reversed().stream()
        .limit(asked.ruleNames().contains(wanted.rule) ? asked.number() : 0)
        .filter(
            each -> ruleIn(each).filter(it -> it.trigger() instanceof Trigger.OnEvent).isPresent())
        .findFirst();
  }

  private RuntimeException noSuchInstanceIn(Version asked) {
    if (ruleIn(asked).isEmpty()) {
      return new NoSuchInstance(
          "there is no rule %s in version %d of the rules"
              .formatted(Json.quote(wanted.rule), asked.number()));
    }
    return new BadInput(
        wanted.node == NONE
            ? "events trigger " + wanted.rule + ", so give a node, an epoch and an index"
            : "no event triggers " + wanted.rule + ", so give no node and no index");
  }

  public Explanation explain() {
    Explanation told = fromTheJournals();
    boolean mayBeStored = wanted.node != NONE && told.logged() == null;
    return mayBeStored && told.outcome().equals("unknown") ? fromTheStore().orElse(told) : told;
  }

  private Optional<Explanation> fromTheStore() {
    var inquiry = new Inquiry.Stored(sources.nameOf(wanted.node), wanted.rule, epoch, wanted.index);
    Recollection stored = sources.stored(wanted.node, inquiry);
    return stored.story() == null || stored.trigger() == null
        ? Optional.empty()
        : Optional.of(explanation(events.of(stored.trigger()), stored.story(), null, List.of()));
  }

  private Explanation fromTheJournals() {
    if (wanted.node == NONE) {
      return tell(Event.UNDECLARED);
    }
    String node = sources.nameOf(wanted.node);
    var inquiry = new Inquiry.Event(node, epoch, wanted.index);
    Optional<Search.Result> saved = sources.event(wanted.node, inquiry);
    if (saved.isEmpty()) {
      return fromTheLog("No answer came from " + node + ", which has the triggering event.");
    }
    if (epoch < saved.get().firstKept()) {
      return fromTheLog(
          "The journal's retention has passed: %s keeps the epochs from %d on."
              .formatted(node, saved.get().firstKept()));
    }
    String where = "index %d of epoch %d at %s".formatted(wanted.index, epoch, node);
    Event trigger =
        saved.get().hits().stream().map(hit -> events.of(hit.event())).findFirst().orElse(null);
    saved.get().hits().forEach(hit -> goBackBy(hit.delay()));
    if (trigger == null || !Search.triggers(trigger, wanted.node, rule.rule())) {
      if (logged() != null) {
        return fromTheLog("The journal of " + node + " has lost the triggering event.");
      }
      throw new NoSuchInstance(
          trigger == null
              ? "no event has " + where + ", or that epoch is still open"
              : "the event with " + where + " does not trigger " + wanted.rule);
    }
    return tell(trigger);
  }

  /** A trigger that came late is judged by the form that its rule had when it happened. */
  private void goBackBy(int epochs) {
    delay = epochs;
    Version then = rulebook.inForceAt(Math.max(0, sources.offset().internal(epoch) - epochs));
    Optional<Rule> former = ruleIn(then).filter(it -> !it.meansTheSameAs(rule.rule()));
    if (former.isPresent() && former.get().trigger() instanceof Trigger.OnEvent) {
      version = then;
      rule = new PlannedRule(then.ruleSet(), former.get(), sources.vocabulary().topology());
    }
  }

  private Explanation tell(Event trigger) {
    InstanceExplainer explainer = explainerOf(trigger);
    InstanceHistory story = explainer.tell(NEAR_EPOCHS);
    LogSearch.Entry logged = logged();
    return isOfAnUnknownForm(logged)
        ? explanation(trigger, InstanceHistory.untold(UNKNOWN_FORM), logged, List.of())
        : withLateEvents(trigger, story, logged, lateEvents(explainer));
  }

  /** A story has each late event where it is saved, but a monitor may have moved it. */
  private Explanation withLateEvents(
      Event trigger, InstanceHistory story, LogSearch.@Nullable Entry logged, List<String> late) {
    boolean differs =
        !late.isEmpty()
            && logged != null
            && logged.verdict() != Verdict.UNDECIDED
            && Set.of("met", "broken", "undecided").contains(story.outcome())
            && !story.outcome().equals(VerdictJson.word(logged.verdict()));
    return explanation(trigger, differs ? InstanceHistory.untold(MOVED) : story, logged, late);
  }

  /** The evidence of a broken or undecided instance has its trigger, which others may remember. */
  private Explanation fromTheLog(String why) {
    LogSearch.Entry logged = logged();
    Evidence evidence = logged == null ? null : logged.evidence();
    Event trigger = evidence == null ? null : evidence.trigger();
    // Other nodes must not be asked about a text that was cut: they would know nothing of it.
    if (trigger != null && !EvidenceTexts.wereCut(trigger)) {
      return explanation(trigger, storyWithoutItsTime(trigger, logged), logged, List.of(why));
    }
    return explanation(Event.UNDECLARED, InstanceHistory.untold(why), logged, List.of());
  }

  /** The log does not say whether a trigger came late, and so from where its windows count. */
  private InstanceHistory storyWithoutItsTime(Event trigger, LogSearch.@Nullable Entry logged) {
    if (isOfAnUnknownForm(logged)) {
      return InstanceHistory.untold(UNKNOWN_FORM);
    }
    InstanceHistory story = explainerOf(trigger).tell(NEAR_EPOCHS);
    return logged != null && logged.verdict() == Verdict.BROKEN && story.outcome().equals("met")
        ? InstanceHistory.untold(
            "Counted from this epoch it would be met, but the triggering event may have come late.")
        : story;
  }

  private boolean isOfAnUnknownForm(LogSearch.@Nullable Entry logged) {
    Evidence evidence = logged == null ? null : logged.evidence();
    return delay == 0 && evidence != null && evidence.reason().equals(FormerRules.REASON);
  }

  private List<String> lateEvents(InstanceExplainer explainer) {
    Set<Integer> nodes = new HashSet<>(explainer.nodes());
    nodes.add(wanted.node);
    return sources.lateEvents(
        nodes,
        node ->
            new Inquiry.Late(
                sources.nameOf(node),
                explainer.lookupsAt(node),
                epoch,
                node == wanted.node ? wanted.index : NONE));
  }

  private InstanceExplainer explainerOf(Event trigger) {
    var subject =
        new ExplainedInstance(
            rule,
            wanted.node,
            Math.max(0, sources.offset().internal(epoch) - delay),
            wanted.index,
            trigger,
            sources.offset());
    InstanceExplainer.Nodes nodes =
        (asked, lookups, epochs) ->
            sources.matches(
                asked,
                node ->
                    new Inquiry.Matches(
                        sources.nameOf(node), lookups.apply(node), epochs.from(), epochs.to()));
    return new InstanceExplainer(subject, nodes, changedAt());
  }

  private LogSearch.@Nullable Entry logged() {
    int number = logging.ruleNames().indexOf(wanted.rule);
    return sources.logged(number, wanted.node, epoch, wanted.index).orElse(null);
  }

  private Explanation explanation(
      Event trigger,
      InstanceHistory story,
      LogSearch.@Nullable Entry logged,
      List<String> caveats) {
    List<String> notes = new ArrayList<>(caveats);
    notes.addAll(story.notes());
    Evidence evidence = logged == null ? null : logged.evidence();
    boolean isLate = evidence != null && evidence.reason().equals(LateTriggers.REASON);
    boolean isDoubted = evidence != null && evidence.reason().equals(Doubts.REASON);
    if (isDoubted) {
      notes.add(
          "The steps count a late event in the epoch that it is saved in, and so prove nothing.");
    } else if (isLate) {
      notes.add("It was not judged, so the steps prove nothing.");
    } else if (logged == null && mayNotExist(story)) {
      notes.add("No node that it reads has ended this epoch, so the instance may not exist.");
    } else if (logged == null && !story.outcome().equals("open")) {
      notes.add(
          "No verdict was found in the log: none is logged yet, it is no longer kept, or the search ran out of time.");
    }
    return new Explanation(
        wanted.rule,
        rule.rule().description(),
        version.number(),
        wanted.node == NONE ? null : sources.nameOf(wanted.node),
        epoch,
        sources.vocabulary().timeOf(epoch),
        sources.vocabulary().timetable().map(EpochTimes::epochMs).orElse(null),
        wanted.node == NONE ? null : wanted.index,
        sources.nameOf(wanted.owner(sources.layout())),
        rule.triggerText(),
        members(trigger),
        rule.formulaText(),
        isLate || isDoubted ? VerdictJson.word(Verdict.UNDECIDED) : story.outcome(),
        isLate ? Long.valueOf(epoch) : story.decidedAt(),
        logged == null ? null : shown(logged),
        story.obligations(),
        story.steps(),
        story.stepsLeftOut(),
        notes);
  }

  private boolean mayNotExist(InstanceHistory story) {
    return rule.rule().trigger() instanceof Trigger.OnEpoch
        && story.obligations().stream()
            .map(InstanceHistory.Obligation::answeredThrough)
            .allMatch(through -> through != null && through < epoch);
  }

  private Explanation.Logged shown(LogSearch.Entry logged) {
    Evidence evidence = logged.evidence();
    return new Explanation.Logged(
        wanted.rule,
        VerdictJson.word(logged.verdict()),
        evidence == null ? null : evidence.reason(),
        evidence == null ? null : members(evidence.trigger()));
  }

  private @Nullable Map<String, Object> members(@Nullable Event event) {
    return event == null || event.type() < 0 ? null : events.members(event);
  }

  private Optional<Rule> ruleIn(Version among) {
    return among.ruleSet().rules().stream()
        .filter(each -> each.name().equals(wanted.rule))
        .findFirst();
  }

  private boolean isUnchangedIn(Version other, Rule named) {
    return ruleIn(other).filter(named::meansTheSameAs).isPresent();
  }

  private Version firstWith(Rule named, Version asked) {
    return rulebook.versions().subList(0, asked.number()).reversed().stream()
        .takeWhile(each -> isUnchangedIn(each, named))
        .toList()
        .getLast();
  }

  private long changedAt() {
    return rulebook.versions().stream()
        .skip(version.number())
        .filter(later -> !isUnchangedIn(later, rule.rule()))
        .mapToLong(Version::start)
        .findFirst()
        .orElse(Epochs.FOREVER);
  }
}
