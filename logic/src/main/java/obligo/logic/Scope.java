package obligo.logic;

import static java.util.Objects.requireNonNull;
import static obligo.logic.Stretch.EVERY_NODE;
import static obligo.model.Epochs.FOREVER;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntRBTreeSet;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import obligo.language.Place;
import obligo.language.Truth;
import obligo.logic.Glossary.Entry;
import obligo.model.Event;
import obligo.model.Field;
import org.jspecify.annotations.Nullable;

/** An instance's facts as its atoms see them while certain events are bound. */
final class Scope {
  private static final Comparator<Occurrence> BY_EPOCH =
      Comparator.comparingLong(Occurrence::epoch);

  private final Facts facts;
  private final Glossary glossary;
  private final Bindings bindings;
  private final @Nullable SlotFacts[] views;

  Scope(Facts facts, Glossary glossary, Bindings bindings) {
    this.facts = facts;
    this.glossary = glossary;
    this.bindings = bindings;
    views = new SlotFacts[glossary.atoms().size()];
  }

  Glossary glossary() {
    return glossary;
  }

  Bindings bindings() {
    return bindings;
  }

  Scope with(int depth, Occurrence event) {
    return new Scope(facts, glossary, bindings.with(depth, event));
  }

  SlotFacts slot(int slot) {
    if (views[slot] == null) {
      views[slot] = view(slot, glossary.atoms().get(slot));
    }
    return requireNonNull(views[slot]);
  }

  private SlotFacts view(int slot, Entry atom) {
    List<Stretch> relevant = relevant(slot, atom);
    if (relevant.isEmpty() || namesAStandIn(atom)) {
      return SlotFacts.blind(facts.earliest()).narrowed(relevant, null);
    }
    SlotFacts answered = facts.slot(atom.follows().isEmpty() ? slot : slotOfStep(slot));
    if (atom.ownersTests().isEmpty()) {
      return isAll(relevant) ? answered : answered.narrowed(relevant, null);
    }
    return answered.narrowed(relevant, event -> bindings.test(atom.ownersTests(), event));
  }

  private static boolean isAll(List<Stretch> epochs) {
    return epochs.size() == 1 && epochs.get(0).from() == -FOREVER && epochs.get(0).to() == FOREVER;
  }

  private boolean namesAStandIn(Entry atom) {
    for (int i = 0; i < atom.named().size(); i++) {
      if (bindings.get(atom.named().get(i).depth()).event() == null) {
        return true;
      }
    }
    return false;
  }

  private int slotOfStep(int slot) {
    return requireNonNull(
        glossary.steps().get(glossary.step(slot, bindings)),
        "an instance was judged before the steps that follow from its events were added");
  }

  /** The nodes of a slot's place. */
  List<Integer> members(int slot) {
    return switch (glossary.atoms().get(slot).place()) {
      case Place.Named named -> named.members();
      case Place.Here _ -> List.of(bindings.get(0).node());
      case Place.Addressed(var field) -> namedBy(bindings.get(0).event(), field);
      case Place.OfBound(var event, var field) ->
          namedBy(bindings.get(event.depth()).event(), field);
    };
  }

  private List<Integer> namedBy(@Nullable Event event, Field field) {
    if (event == null) {
      return IntStream.range(0, glossary.nodes()).boxed().toList();
    }
    return field.isAbsentIn(event) ? List.of() : List.of((int) event.words()[field.slot()]);
  }

  /** Where a stand-in is not ruled out. That can change only at the epochs of bound events. */
  private List<Stretch> relevant(int slot, Entry atom) {
    List<Integer> members = members(slot);
    if (members.isEmpty() || atom.tests().isEmpty()) {
      return members.isEmpty() ? List.of() : SlotFacts.ALL_EPOCHS;
    }
    if (!atom.isOrdered()) {
      return mayMatch(atom, EVERY_NODE, 0) ? SlotFacts.ALL_EPOCHS : List.of();
    }
    List<Occurrence> bound = bindings.all();
    bound.sort(BY_EPOCH);
    List<Stretch> found = new ArrayList<>();
    long from = -FOREVER;
    for (Occurrence event : bound) {
      long epoch = event.epoch();
      if (from < epoch && mayMatch(atom, EVERY_NODE, from)) {
        extend(found, from, epoch - 1);
      }
      if (from <= epoch) {
        addEpoch(found, atom, members, bound, epoch);
      }
      from = epoch + 1;
    }
    if (mayMatch(atom, EVERY_NODE, from)) {
      extend(found, from, FOREVER);
    }
    return found;
  }

  /** Only the nodes of bound events can differ from the rest. */
  private void addEpoch(
      List<Stretch> found, Entry atom, List<Integer> members, List<Occurrence> bound, long epoch) {
    boolean elsewhere = members.size() > 1 && mayMatch(atom, EVERY_NODE, epoch);
    List<Stretch> nodes = new ArrayList<>();
    for (int node : elsewhere || members.size() == 1 ? members : boundAmong(members, bound)) {
      boolean isBound = false;
      for (Occurrence event : bound) {
        isBound |= event.node() == node;
      }
      if ((isBound || members.size() == 1) ? mayMatch(atom, node, epoch) : elsewhere) {
        nodes.add(new Stretch(node, epoch, epoch));
      }
    }
    if (nodes.size() == members.size()) {
      extend(found, epoch, epoch);
    } else {
      found.addAll(nodes);
    }
  }

  private static List<Integer> boundAmong(List<Integer> members, List<Occurrence> bound) {
    var nodes = new IntRBTreeSet();
    for (Occurrence event : bound) {
      if (Collections.binarySearch(members, event.node()) >= 0) {
        nodes.add(event.node());
      }
    }
    return new IntArrayList(nodes);
  }

  private boolean mayMatch(Entry atom, int node, long epoch) {
    return bindings.test(atom.tests(), Occurrence.standIn(node, epoch)) != Truth.FALSE;
  }

  private static void extend(List<Stretch> stretches, long from, long to) {
    boolean joins =
        !stretches.isEmpty()
            && stretches.getLast().node() == EVERY_NODE
            && stretches.getLast().to() == from - 1;
    stretches.add(new Stretch(EVERY_NODE, joins ? stretches.removeLast().from() : from, to));
  }
}
