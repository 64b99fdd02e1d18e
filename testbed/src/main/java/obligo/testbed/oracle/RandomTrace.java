package obligo.testbed.oracle;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import obligo.language.Literal;
import obligo.language.RuleSet;
import obligo.model.Batch;
import obligo.model.Event;
import obligo.model.EventType;
import obligo.model.Field;
import obligo.model.Position;
import obligo.model.Schema;
import org.jspecify.annotations.Nullable;

/** Makes events that have to do with each other, and cuts them into batches in every legal way. */
final class RandomTrace {
  private final Dice dice;
  private final RandomValues values;
  private final Schema schema;
  private final Extremes extremes;
  private final int epochs;
  private double gaps;

  /** By node, then by epoch. */
  private final List<List<List<Event>>> events;

  /** The gaps that are not left to chance, each as its node and its epoch. */
  private final Set<List<Integer>> plannedGaps = new HashSet<>();

  RandomTrace(Dice dice, RandomValues values, RuleSet declared, Extremes extremes) {
    this(
        dice,
        values,
        declared,
        extremes,
        dice.chance(0.15) ? dice.between(150, 500) : dice.between(1, 80));
  }

  RandomTrace(Dice dice, RandomValues values, RuleSet declared, Extremes extremes, int epochs) {
    this.extremes = extremes;
    this.dice = dice;
    this.values = values;
    this.schema = declared.schema();
    this.epochs = epochs;
    this.gaps = dice.oneOf(0.0, 0.0, 0.005, 0.03, 0.15);
    this.events = declared.topology().nodes().stream().map(_ -> emptyEpochs()).toList();
  }

  private List<List<Event>> emptyEpochs() {
    return Stream.<List<Event>>generate(ArrayList::new).limit(epochs).toList();
  }

  /** Each node's batches. The last of them closes the node. */
  List<List<Batch>> batches() {
    return batches(120);
  }

  /** The same, in which at most so many things begin at each node. */
  List<List<Batch>> batches(int mostPerNode) {
    int lull = dice.below(epochs);
    int lullEnd = dice.chance(0.3) ? dice.between(lull, epochs) : lull;
    int perNode = Math.min(dice.oneOf(1, 2, 4, 8) * epochs / 4 + 1, mostPerNode);
    for (int left = perNode * events.size(); left > 0; left--) {
      int epoch = dice.below(epochs);
      if (epoch < lull || epoch >= lullEnd) {
        happen(dice.below(events.size()), epoch);
      }
    }
    extremes.bursts().forEach(this::burst);
    return IntStream.range(0, events.size()).mapToObj(this::batchesOf).toList();
  }

  /**
   * Another trace, for {@link GroupRules}. Its keys go on and off well before they are opened,
   * which happens in bursts. Meanwhile other keys may fail and be done in every epoch.
   */
  List<List<Batch>> batchesWithBursts() {
    // The first gap of a run changes most, so there is often just one, soon after a burst.
    gaps = dice.chance(0.8) ? 0 : gaps;
    int keys = 0;
    for (int bursts = dice.between(1, 3); bursts > 0; bursts--) {
      int node = dice.below(events.size());
      int epoch = dice.between(epochs / 3, epochs - 5);
      for (int left = dice.oneOf(1, 4, 12); left > 0; left--) {
        openWithAPast(keys++, node, epoch);
      }
      if (dice.chance(0.5)) {
        plannedGaps.add(List.of(dice.below(events.size()), epoch + dice.below(20)));
      }
    }
    double steady = dice.oneOf(0.1, 1.0, 1.0);
    for (int epoch = 0; epoch < epochs; epoch++) {
      if (dice.chance(steady)) {
        addKeyed("fail", keys, dice.below(events.size()), epoch);
        addKeyed("done", keys++, dice.below(events.size()), epoch + dice.below(3));
      }
    }
    return IntStream.range(0, events.size()).mapToObj(this::batchesOf).toList();
  }

  /**
   * A third trace, of short stories. Each has a few events of one key, most of them at one node and
   * in one epoch, in any order. With few keys and few busy nodes, each has hundreds of matches.
   */
  List<List<Batch>> batchesOfStories(int keys, int stories, int busyNodes) {
    gaps = dice.chance(0.7) ? 0 : gaps;
    double together = dice.oneOf(0.5, 0.9);
    for (int story = 0; story < stories; story++) {
      int node = (1 + dice.below(Math.min(busyNodes, events.size()))) % events.size();
      int epoch = dice.below(epochs);
      for (int left = dice.between(1, 4); left > 0; left--) {
        int later = dice.oneOf(-1, 1, 2, dice.between(-5, 25));
        addKeyed(
            dice.oneOf("open", "open", "done", "done", "done", "fail", "up", "down"),
            story % keys,
            dice.chance(together) ? node : dice.below(events.size()),
            Math.max(0, dice.chance(together) ? epoch : epoch + later));
      }
    }
    return IntStream.range(0, events.size()).mapToObj(this::batchesOf).toList();
  }

  private void openWithAPast(int key, int node, int epoch) {
    addKeyed("open", key, node, epoch);
    int home = dice.below(events.size());
    for (int left = dice.oneOf(0, 1, 1, 2); left > 0; left--) {
      int holder = dice.oneOf(home, dice.below(events.size()));
      int from = dice.chance(0.7) ? dice.below(epoch / 2) : epoch + dice.between(-3, 10);
      addKeyed("up", key, holder, from);
      addKeyed("down", key, holder, from + dice.between(1, dice.oneOf(3, epoch / 2)));
    }
    for (int left = dice.below(4); left > 0; left--) {
      int at = epoch + dice.oneOf(0, 1, dice.below(5), dice.below(20));
      addKeyed("done", key, dice.oneOf(home, dice.below(events.size())), at);
    }
    if (dice.chance(0.6)) {
      addKeyed("fail", key, home, epoch - dice.below(4));
    }
  }

  private void addKeyed(String name, int key, int node, int epoch) {
    Event event = event(name, null, node);
    Field field = type(name).field("key").or(() -> type(name).field("unit")).orElseThrow();
    new Literal.Word(key).putIn(event, field);
    add(node, epoch, event);
  }

  private void happen(int node, int epoch) {
    String name = dice.oneOf("open", "open", "open", "done", "fail", "up", "down", "tick");
    Event event = event(name, null, node);
    add(node, epoch, dice.chance(0.02) ? Event.UNDECLARED : event);
    if (name.equals("open")) {
      int at = epoch;
      for (int left = dice.oneOf(0, 1, 1, 1, 2, 3); left > 0; left--) {
        at += dice.oneOf(0, 1, 2, 3, 5, dice.below(35));
        Field place = type("open").field(dice.oneOf("peer", "peer", "far")).orElseThrow();
        Event sequel = event(dice.oneOf("done", "done", "fail"), event, node);
        add((int) event.words()[place.slot()], at, sequel);
      }
    }
  }

  /** One open and its sequels, each of them many times over, within an epoch or a few. */
  private void burst(int size) {
    int node = dice.below(events.size());
    int epoch = dice.below(epochs);
    int spread = dice.oneOf(1, 1, 3, 40);
    Event open = event("open", null, node);
    int peer = (int) open.words()[type("open").field("peer").orElseThrow().slot()];
    for (int left = dice.oneOf(1, size / 8, size); left > 0; left--) {
      add(node, epoch + dice.below(spread), open);
    }
    int sequelEpoch = epoch + dice.below(4);
    for (int left = dice.oneOf(1, size, size); left > 0; left--) {
      add(peer, sequelEpoch + dice.below(spread), event("done", open, node));
    }
  }

  private void add(int node, int epoch, Event event) {
    if (epoch < epochs) {
      List<Event> others = events.get(node).get(epoch);
      others.add(dice.between(0, others.size()), event);
    }
  }

  /** A sequel to an {@code open} repeats most of its fields, and names its node as the peer. */
  private Event event(String name, @Nullable Event open, int origin) {
    EventType type = type(name);
    Event event = type.blank();
    for (Field field : type.fields()) {
      Literal value = values.draw(field);
      if (open != null && dice.chance(0.9)) {
        value =
            field.name().equals("peer")
                ? new Literal.Word(origin)
                : Binding.valueOf(open, type("open").field(field.name()).orElseThrow());
      }
      if (field.isOptional() && dice.chance(0.25)) {
        field.leaveOutOf(event);
      } else {
        value.putIn(event, field);
      }
    }
    return event;
  }

  private EventType type(String name) {
    return schema.type(name).orElseThrow();
  }

  private List<Batch> batchesOf(int node) {
    int length = dice.chance(0.15) ? dice.oneOf(0, dice.below(epochs), dice.below(epochs)) : epochs;
    List<List<Event>> own = events.get(node).subList(0, length);
    List<Batch> batches = new ArrayList<>();
    Position next = Position.START;
    while (next.epoch() < length) {
      batches.add(batchAt(node, next, own));
      next = batches.getLast().next();
      if (next.epoch() == length - 1 && next.offset() > 0 && dice.chance(0.5)) {
        break;
      }
    }
    if (batches.isEmpty() || dice.chance(0.7)) {
      batches.add(Batch.closing(next));
    } else {
      Batch b = batches.removeLast();
      batches.add(
          new Batch(b.epoch(), b.offset(), b.events(), b.end(), b.through(), b.restate(), true));
    }
    return List.copyOf(batches);
  }

  private Batch batchAt(int node, Position at, List<List<Event>> own) {
    int epoch = (int) at.epoch();
    List<Event> rest = own.get(epoch).subList(at.offset(), own.get(epoch).size());
    boolean restate = dice.chance(0.02 + gaps);
    if (!rest.isEmpty() && dice.chance(0.15)) {
      List<Event> some = List.copyOf(rest.subList(0, dice.between(1, rest.size())));
      return new Batch(epoch, at.offset(), some, Batch.End.MORE, epoch, restate, false);
    }
    int through = epoch;
    if (dice.chance(0.3)) {
      while (through + 1 < own.size() && own.get(through + 1).isEmpty() && dice.chance(0.99)) {
        through++;
      }
    }
    boolean isGap = dice.chance(gaps) || plannedGaps.contains(List.of(node, epoch));
    Batch.End end = isGap ? Batch.End.GAP : Batch.End.SEAL;
    return new Batch(epoch, at.offset(), List.copyOf(rest), end, through, restate, false);
  }
}
