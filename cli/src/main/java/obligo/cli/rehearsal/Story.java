package obligo.cli.rehearsal;

import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;
import obligo.language.BasicForms;
import obligo.language.FieldTest;
import obligo.language.Formula;
import obligo.language.Formula.Atom;
import obligo.language.Place;
import obligo.language.Rule;
import obligo.language.Trigger;
import obligo.language.Window;
import obligo.model.Event;
import obligo.model.EventType;
import obligo.model.Field;

/**
 * An event that triggers a rule, and the events that the rules then hope for: one of each type at
 * most. It solves nothing. It is enough that most instances are met, as in life, and some are not.
 */
final class Story {
  /** How far one window can move an event, in epochs. */
  private static final int LONGEST_STEP = 30;

  private static final int ONE_TWIST_IN = 100;
  private static final int ONE_OTHER_WAY_IN = 7;
  private static final int ONE_SLOW_IN = 20;

  /** An event, with its node and its epoch counted from that of the story's first trigger. */
  record Scene(EventType type, Event event, int node, int epoch) {}

  private final Props props;
  private final RandomGenerator random;
  private final List<Scene> scenes = new ArrayList<>();

  /** Which operand of every {@code or} comes true, so that all rules hope for the same. */
  private final int way;

  /** Whether what the rules fear happens, in place of what they hope for. */
  private final boolean twisted;

  private int instances;

  private Story(Props props, RandomGenerator random) {
    this.props = props;
    this.random = random;
    this.way = random.nextInt(ONE_OTHER_WAY_IN) == 0 ? random.nextInt(1, 6) : 0;
    this.twisted = random.nextInt(ONE_TWIST_IN) == 0;
  }

  static Story tell(Trigger.OnEvent start, List<Rule> rules, Props props, RandomGenerator random) {
    Story story = new Story(props, random);
    Event first = props.any(start.type());
    start.tests().forEach(test -> props.fit(first, test, first));
    story.scenes.add(new Scene(start.type(), first, skewed(start.place(), random), 0));
    for (int told = 0; told < story.scenes.size(); told++) {
      Scene scene = story.scenes.get(told);
      for (Rule rule : rules) {
        if (triggers(scene, rule)) {
          story.instances++;
          story.arrange(rule.formula(), !story.twisted, scene, scene.epoch);
        }
      }
    }
    return story;
  }

  List<Scene> scenes() {
    return scenes;
  }

  /** How many instances its events start. */
  int instances() {
    return instances;
  }

  /** Mostly the first member, so that some flows are heavy and some thin. */
  private static int skewed(Place.Named place, RandomGenerator random) {
    int member = 0;
    while (member + 1 < place.members().size() && random.nextInt(7) == 0) {
      member++;
    }
    return place.members().get(member);
  }

  private static boolean triggers(Scene scene, Rule rule) {
    if (!(rule.trigger() instanceof Trigger.OnEvent on) || on.type().id() != scene.type.id()) {
      return false;
    }
    for (FieldTest test : on.tests()) {
      if (!Props.passes(scene.event, test)) {
        return false;
      }
    }
    return on.place().members().contains(scene.node);
  }

  /** Adds what would help to give a formula that truth. Absences come about by themselves. */
  private void arrange(Formula formula, boolean truth, Scene trigger, int epoch) {
    switch (formula) {
      case Atom atom -> stageIf(truth, atom, trigger, epoch);
      case Formula.Nodes(var atom, var comparison, long bound) ->
          stageIf(comparison.holds(0, bound) != truth, atom, trigger, epoch);
      case Formula.Count(var window, var atom, var comparison, long bound) ->
          stageIf(comparison.holds(0, bound) != truth, atom, trigger, epoch + within(window));
      case Formula.Not(var operand) -> arrange(operand, !truth, trigger, epoch);
      case Formula.And(var operands) ->
          (truth ? operands : oneOf(operands)).forEach(it -> arrange(it, truth, trigger, epoch));
      case Formula.Or(var operands) ->
          (truth ? oneOf(operands) : operands).forEach(it -> arrange(it, truth, trigger, epoch));
      case Formula.Implies(var premise, var conclusion) -> {
        if (way > 0 || !truth) {
          arrange(premise, true, trigger, epoch);
          arrange(conclusion, truth, trigger, epoch);
        }
      }
      case Formula.Eventually(var window, var operand) ->
          arrange(operand, truth, trigger, epoch + within(window));
      case Formula.Always(var window, var operand) ->
          arrange(operand, truth, trigger, epoch + within(window));
      case Formula.Once(var window, var operand) ->
          arrange(operand, truth, trigger, epoch - within(window));
      case Formula.Historically(var window, var operand) ->
          arrange(operand, truth, trigger, epoch - within(window));
      case Formula.Until(_, var window, var goal) ->
          arrange(goal, truth, trigger, epoch + within(window));
      case Formula.Unless(_, var goal) ->
          arrange(goal, truth, trigger, epoch + within(Window.UNBOUNDED));
      case Formula.Since(_, var window, var goal) ->
          arrange(goal, truth, trigger, epoch - within(window));
      default -> throw BasicForms.unexpected(formula);
    }
  }

  private List<Formula> oneOf(List<Formula> operands) {
    return List.of(operands.get(way % operands.size()));
  }

  /** Mostly early in the window, since other rules may allow less time. */
  private int within(Window window) {
    int from = Math.clamp(window.from(), -LONGEST_STEP, LONGEST_STEP);
    int to = Math.clamp(window.to(), from, LONGEST_STEP);
    return random.nextInt(
        from, (random.nextInt(ONE_SLOW_IN) == 0 ? to : from + (to - from) / 3) + 1);
  }

  private void stageIf(boolean wanted, Atom atom, Scene trigger, int epoch) {
    if (!wanted) {
      return;
    }
    EventType type =
        switch (atom) {
          case Formula.EventAtom event -> event.type();
          case Formula.StateAtom state -> state.state().from();
        };
    for (Scene known : scenes) {
      if (known.type.id() == type.id()) {
        if (atom.place() instanceof Place.Addressed(Field field)) {
          trigger.event.words()[field.slot()] = known.node;
        }
        return;
      }
    }
    Event event = echoOf(trigger, type);
    atom.tests().forEach(test -> props.fit(event, test, trigger.event));
    scenes.add(new Scene(type, event, nodeOf(atom.place(), trigger), epoch));
  }

  /** An event that repeats the trigger's fields where it has the same. */
  private Event echoOf(Scene trigger, EventType type) {
    Event event = props.any(type);
    for (Field field : type.fields()) {
      trigger
          .type
          .field(field.name())
          .filter(theirs -> theirs.type() == field.type())
          .ifPresent(theirs -> Props.valueOf(trigger.event, theirs).putIn(event, field));
    }
    return event;
  }

  private int nodeOf(Place place, Scene trigger) {
    return switch (place) {
      case Place.Here _ -> trigger.node;
      case Place.Addressed(Field field) -> (int) trigger.event.words()[field.slot()];
      case Place.Named named -> skewed(named, random);
      default -> throw BasicForms.unexpected(place);
    };
  }
}
