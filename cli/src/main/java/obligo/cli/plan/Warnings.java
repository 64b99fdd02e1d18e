package obligo.cli.plan;

import static obligo.cli.plan.Outlines.namesOf;

import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import obligo.cli.plan.RuleOutline.Warning;
import obligo.language.Place;
import obligo.language.Trigger;
import obligo.language.Window;
import obligo.model.Epochs;
import obligo.model.Field;
import obligo.model.FieldType;
import obligo.planner.Need;
import obligo.planner.RulePlan;

/** Finds the costs that come with the way in which a rule is written. */
final class Warnings {
  /** Five minutes of the usual epochs. */
  private static final long LONG_EPOCHS = 3000;

  private final Set<Warning> found = new LinkedHashSet<>();

  private Warnings() {}

  static List<Warning> about(RulePlan rule) {
    var warnings = new Warnings();
    for (RuleJoin join : RuleJoin.of(rule)) {
      if (rule.source().trigger() instanceof Trigger.OnEvent || join.isLaterStep()) {
        warnings.ofPlace(join);
        warnings.ofValues(join);
      }
    }
    warnings.ofReach(rule);
    return List.copyOf(warnings.found);
  }

  private void ofPlace(RuleJoin join) {
    if (join.target().place() instanceof Place.Named group && join.nodes() > 1) {
      costly(
          "a rendezvous must find the key among all %d nodes of %s, so either it asks each, or each sends it a fingerprint of every such event"
              .formatted(join.nodes(), group.name()),
          "give the triggering event a field that names the one node to ask, and look there");
    }
    if (join.isLaterStep() && !join.isLocal()) {
      note(
          "each event that is found leads to another obligation, whose packets cannot wait for company",
          "if the triggering event can name that key and place itself, use those");
    }
  }

  private void ofValues(RuleJoin join) {
    boolean isOneByOne =
        !join.arguments().isEmpty() || join.reports().anyMatch(each -> each.summary() == null);
    if (isOneByOne && join.keyFields().isEmpty()) {
      costly(
          "there is no key, so each event is tested for every open instance",
          "also test a field for equality with one of the trigger's, such as an id");
      return;
    }
    // Whether keys do repeat is a matter of the events, so this can only be a note.
    boolean isCounted = join.lookups().stream().anyMatch(each -> each.need() == Need.COUNTS);
    if ((isOneByOne || isCounted)
        && !join.keyFields().isEmpty()
        && join.keyFields().stream().noneMatch(field -> field.type() == FieldType.UUID)) {
      note(
          "if one key has hundreds of events a second, each is weighed for all the open instances with that key, and the work grows as the square of its rate",
          "for such keys, use a shorter window or a narrower trigger");
    }
    if (!join.isLocal()) {
      ofTravelling(
          join.arguments(),
          "obligation",
          "only == with a field of the trigger makes a value part of the key: use that, or narrow the trigger");
      ofTravelling(
          join.reportedFields(),
          "match",
          "read fewer fields of those events, or narrow the trigger");
    }
  }

  private void ofTravelling(List<Field> fields, String carrier, String remedy) {
    if (!fields.isEmpty()) {
      boolean isBulky =
          fields.stream()
              .anyMatch(each -> each.type() == FieldType.TEXT || each.type() == FieldType.UUID);
      found.add(
          new Warning(
              isBulky, namesOf(fields) + " must travel whole with every " + carrier, remedy));
    }
  }

  private void ofReach(RulePlan rule) {
    Window reach = Outlines.reachOf(rule);
    boolean hasDeadline = reach.to() < Epochs.FOREVER;
    if (DiskNeeds.isStored(rule)) {
      if (!hasDeadline) {
        note(
            "there is no deadline, so an instance that is never settled takes disk for ever",
            "give each eventually, always and until a window");
      }
    } else if (reach.to() > LONG_EPOCHS && !(rule.source().trigger() instanceof Trigger.OnStart)) {
      costly(
          (hasDeadline
                  ? "the deadline is over " + LONG_EPOCHS + " epochs away"
                  : "there is no deadline")
              + " and the state store does not take this rule, so its open instances stay in memory, and the oldest keeps the journals that it reads from being trimmed",
          rule.source().trigger() instanceof Trigger.OnEpoch
              ? "shorten the window, or write it as a rule of 'on start'"
              : "shorten the window, or look only at nodes that the triggering event names");
    }
    if (reach.from() < -LONG_EPOCHS) {
      costly(
          "it looks back more than "
              + LONG_EPOCHS
              + " epochs, so the nodes that it reads must keep that much of their journals",
          "shorten the window, or declare a state that the earlier event turns on");
    }
  }

  private void costly(String reason, String remedy) {
    found.add(new Warning(true, reason, remedy));
  }

  private void note(String reason, String remedy) {
    found.add(new Warning(false, reason, remedy));
  }
}
