package obligo.cli.rehearsal;

import static java.util.Comparator.comparingInt;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import obligo.cli.rehearsal.Story.Scene;
import obligo.language.Formula.Atom;
import obligo.language.Formula.EventAtom;
import obligo.language.Formula.StateAtom;
import obligo.language.Place;
import obligo.language.RuleSet;
import obligo.language.Trigger;
import obligo.model.Batch;
import obligo.model.Event;
import obligo.model.EventType;

/**
 * Epoch after epoch of made-up events. A stock of {@linkplain Story stories} is told over and over
 * with new keys, and now and then something happens that a rule with no triggering event reads.
 */
public final class Script {
  private static final int MOST_STORIES = 1_500;

  /** Telling a story reads every rule. */
  private static final int MOST_RULES_READ = 8_000_000;

  private static final int ONE_BURST_IN = 20;

  private final SplittableRandom random = new SplittableRandom(1);
  private final int nodes;
  private final int eventsAnEpoch;
  private final Props props;
  private final List<Story> stories;
  private final List<Atom> globalAtoms;

  /** The node at which each state that a global rule reads is on. */
  private final Map<StateAtom, Integer> holders = new HashMap<>();

  /** By epoch, and then by node. */
  private final Map<Long, List<List<Event>>> coming = new HashMap<>();

  private long epoch;

  /** For all nodes together, and roughly. */
  public Script(RuleSet rules, int eventsAnEpoch) {
    this.nodes = rules.topology().nodes().size();
    this.eventsAnEpoch = eventsAnEpoch;
    this.props = new Props(rules, random);
    List<Trigger.OnEvent> triggers =
        rules.rules().stream()
            .flatMap(rule -> rule.trigger() instanceof Trigger.OnEvent on ? Stream.of(on) : null)
            .toList();
    int stock =
        Math.min(Math.min(MOST_STORIES, eventsAnEpoch), MOST_RULES_READ / (triggers.size() + 1));
    this.stories =
        IntStream.range(0, triggers.isEmpty() ? 0 : stock)
            .mapToObj(_ -> Story.tell(any(triggers), rules.rules(), props, random))
            .sorted(comparingInt(Story::instances))
            .toList();
    this.globalAtoms =
        rules.rules().stream()
            .filter(rule -> !(rule.trigger() instanceof Trigger.OnEvent))
            .flatMap(rule -> rule.formula().atoms())
            .distinct()
            .toList();
  }

  /** The next epoch, with a batch for each node. */
  public List<Batch> next() {
    int wanted = eventsAnEpoch * (random.nextInt(ONE_BURST_IN) == 0 ? 3 : 1);
    while (wanted > 0 && !stories.isEmpty()) {
      // Rules are mostly about rare events, so one that starts few instances is the more usual.
      double rank = Math.pow(random.nextDouble(), 4);
      wanted -= retell(stories.get((int) (rank * stories.size())).scenes());
    }
    (epoch == 0 || globalAtoms.isEmpty() ? globalAtoms : List.of(any(globalAtoms)))
        .forEach(this::stir);
    List<Batch> batches = eventsOf(epoch).stream().map(it -> Batch.sealed(epoch, it)).toList();
    coming.remove(epoch++);
    return batches;
  }

  private int retell(List<Scene> story) {
    long salt = random.nextLong();
    long origin = epoch;
    for (Scene scene : story) {
      origin = Math.max(origin, epoch - scene.epoch());
    }
    for (Scene scene : story) {
      eventsOf(origin + scene.epoch())
          .get(scene.node())
          .add(props.salted(scene.type(), scene.event(), salt));
    }
    return story.size();
  }

  /** An event happens at some member, or a state moves to one, sooner or later. */
  private void stir(Atom atom) {
    int node = any(((Place.Named) atom.place()).members());
    switch (atom) {
      case EventAtom event -> eventsOf(epoch).get(node).add(matching(event.type(), atom));
      case StateAtom state -> {
        Event on = matching(state.state().from(), atom);
        eventsOf(epoch + random.nextInt(3)).get(node).add(on);
        Integer before = holders.put(state, node);
        if (before != null && before != node) {
          eventsOf(epoch).get(before).add(undoing(state, on));
        }
      }
    }
  }

  private Event matching(EventType type, Atom atom) {
    Event event = props.any(type);
    atom.tests().forEach(test -> props.fit(event, test, event));
    return event;
  }

  private Event undoing(StateAtom atom, Event on) {
    var state = atom.state();
    Event off = props.any(state.to());
    for (int key = 0; key < state.toKey().size(); key++) {
      Props.valueOf(on, state.fromKey().get(key)).putIn(off, state.toKey().get(key));
    }
    return off;
  }

  private List<List<Event>> eventsOf(long when) {
    return coming.computeIfAbsent(
        when, _ -> Stream.<List<Event>>generate(ArrayList::new).limit(nodes).toList());
  }

  private <T> T any(List<T> choices) {
    return choices.get(random.nextInt(choices.size()));
  }
}
