package obligo.node.http;

import static obligo.model.VerdictSink.NONE;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import obligo.formats.EventJson;
import obligo.formats.EvidenceTexts;
import obligo.formats.Json;
import obligo.formats.VerdictJson;
import obligo.language.Rule;
import obligo.language.Rulebook;
import obligo.language.Rulebook.Version;
import obligo.language.Trigger;
import obligo.model.Epochs;
import obligo.model.Event;
import obligo.model.Evidence;
import obligo.monitor.explain.ExplainedInstance;
import obligo.monitor.explain.InstanceExplainer;
import obligo.monitor.explain.InstanceHistory;
import obligo.monitor.explain.JournalAnswer;
import obligo.monitor.explain.Search;
import obligo.monitor.explain.SingleRulePlan;
import obligo.node.deployment.Cluster;
import obligo.node.inquiry.Explanation;
import obligo.node.inquiry.Inquiry;
import obligo.node.inquiry.LogSearch;
import obligo.storage.LogPartition;
import org.jspecify.annotations.Nullable;

/** Gathers the explanation of one instance, at the leader of its partition. */
final class Investigation {
  private static final long NEAR_EPOCHS = 64;

  /** An instance as it was asked for. A rule of {@code on start} needs no epoch. */
  record Wanted(String rule, int owner, int node, Optional<Long> epoch, int index) {}

  private final Cluster cluster;
  private final Leaders leaders;
  private final Records records;
  private final LogPartition log;
  private final String token;
  private final Wanted wanted;
  private final EventJson events;
  private final Rulebook rulebook;
  private final Version version;
  private final SingleRulePlan rule;
  private final long epoch;

  Investigation(
      Cluster cluster,
      Leaders leaders,
      Records records,
      LogPartition log,
      String token,
      Wanted wanted) {
    this.cluster = cluster;
    this.leaders = leaders;
    this.records = records;
    this.log = log;
    this.token = token;
    this.wanted = wanted;
    events = new EventJson(records.vocabulary());
    rulebook = log.rulebook();
    Version asked = rulebook.inForceAt(cluster.offset().internal(wanted.epoch.orElse(Epochs.MAX)));
    Rule named =
        ruleIn(asked)
            .orElseThrow(
                () ->
                    Problem.notFound(
                        "there is no rule %s in version %d of the rules"
                            .formatted(Json.quote(wanted.rule), asked.number())));
    if (named.trigger() instanceof Trigger.OnEvent == (wanted.node == NONE)) {
      throw Problem.badRequest(
          wanted.node == NONE
              ? "events trigger " + named.name() + ", so give a node, an epoch and an index"
              : "no event triggers " + named.name() + ", so give no node and no index");
    }
    boolean once = named.trigger() instanceof Trigger.OnStart;
    version = once ? firstWith(named, asked) : asked;
    epoch =
        once
            ? cluster.offset().external(version.start())
            : wanted.epoch.orElseThrow(() -> Query.missing("epoch"));
    rule = new SingleRulePlan(version.ruleSet(), named);
  }

  Explanation explain() {
    if (wanted.node == NONE) {
      return tell(Event.UNDECLARED);
    }
    String node = cluster.nameOf(wanted.node);
    var inquiry = new Inquiry.Event(node, epoch, wanted.index);
    Optional<Search.Result> saved =
        leaders.ask(wanted.node, Inquiry.Event.PATH, inquiry, token, Search.Result.class);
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
        saved.get().hits().stream()
            .map(hit -> events.of(hit.event()))
            .findFirst()
            .orElseThrow(
                () -> Problem.notFound("no event has " + where + ", or that epoch is still open"));
    if (!Search.triggers(trigger, wanted.node, rule.rule())) {
      throw Problem.notFound("the event with " + where + " does not trigger " + wanted.rule);
    }
    return tell(trigger);
  }

  private Explanation tell(Event trigger) {
    InstanceHistory story = storyOf(trigger);
    LogSearch.Entry logged = logged(Objects.requireNonNullElse(story.decidedAt(), epoch));
    return explanation(trigger, story, logged, List.of());
  }

  /** The evidence of a broken or undecided instance has its trigger, which others may remember. */
  private Explanation fromTheLog(String why) {
    LogSearch.Entry logged = logged(epoch);
    Evidence evidence = logged == null ? null : logged.evidence();
    Event trigger = evidence == null ? null : evidence.trigger();
    // Other nodes must not be asked about a text that was cut: they would know nothing of it.
    if (trigger != null && !EvidenceTexts.wereCut(trigger)) {
      return explanation(trigger, storyOf(trigger), logged, List.of(why));
    }
    return explanation(Event.UNDECLARED, InstanceHistory.untold(why), logged, List.of());
  }

  private InstanceHistory storyOf(Event trigger) {
    ExplainedInstance subject =
        new ExplainedInstance(
            rule, wanted.node, cluster.offset().internal(epoch), trigger, cluster.offset());
    InstanceExplainer.Nodes nodes =
        (asked, epochs) -> leaders.askEach(asked, node -> ask(subject, node, epochs));
    return new InstanceExplainer(subject, nodes, changedAt()).tell(NEAR_EPOCHS);
  }

  private Optional<JournalAnswer> ask(
      ExplainedInstance subject, int node, JournalAnswer.Span epochs) {
    var inquiry =
        new Inquiry.Matches(
            cluster.nameOf(node), subject.lookupsAt(node), epochs.from(), epochs.to());
    return leaders.ask(node, Inquiry.Matches.PATH, inquiry, token, JournalAnswer.class);
  }

  private LogSearch.@Nullable Entry logged(long decidedFrom) {
    int number = version.ruleSet().rules().indexOf(ruleIn(version).orElseThrow());
    return records
        .read(
            mayGoOn ->
                new LogSearch(log, wanted.node, epoch, wanted.index, mayGoOn)
                    .find(Set.of(number), decidedFrom))
        .get(number);
  }

  private Explanation explanation(
      Event trigger,
      InstanceHistory story,
      LogSearch.@Nullable Entry logged,
      List<String> caveats) {
    List<String> notes = new ArrayList<>(caveats);
    notes.addAll(story.notes());
    if (logged == null && mayNotExist(story)) {
      notes.add("No node that it reads has ended this epoch, so the instance may not exist.");
    } else if (logged == null && !story.outcome().equals("open")) {
      notes.add("The log has no verdict near these epochs: none is logged yet, or it came late.");
    }
    return new Explanation(
        wanted.rule,
        rule.rule().description(),
        version.number(),
        wanted.node == NONE ? null : cluster.nameOf(wanted.node),
        epoch,
        wanted.node == NONE ? null : wanted.index,
        cluster.nameOf(wanted.owner),
        rule.triggerText(),
        members(trigger),
        rule.formulaText(),
        story.outcome(),
        story.decidedAt(),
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
