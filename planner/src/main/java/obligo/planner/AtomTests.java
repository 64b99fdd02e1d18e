package obligo.planner;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.UnaryOperator;
import obligo.language.Comparison;
import obligo.language.Condition;
import obligo.language.FieldTest;
import obligo.language.Formula.Atom;
import obligo.language.Formula.StateAtom;
import obligo.language.Place;
import obligo.language.Value;
import obligo.logic.Glossary;
import obligo.logic.Mentions;
import obligo.model.Field;
import org.jspecify.annotations.Nullable;

/**
 * Splits an atom's tests into a key, a filter for the settler, and tests that only the owner can
 * do.
 */
final class AtomTests {
  private enum Source {
    CONSTANT,
    TRIGGER,
    INNER_EVENT
  }

  private record Equality(FieldTest test, Field field, KeyPart value, Source source) {}

  private final Atom atom;
  private final List<Equality> key;
  private final List<FieldTest> filter = new ArrayList<>();
  private final List<Condition> ownersTests = new ArrayList<>();

  AtomTests(Atom atom, UnaryOperator<List<Field>> shorten) {
    this.atom = atom;
    List<Equality> equalities = new ArrayList<>();
    for (FieldTest test : atom.tests()) {
      Equality found = equality(test);
      if (found != null) {
        equalities.add(found);
      }
    }
    key =
        atom instanceof StateAtom
            ? equalities
            : shortened(chooseKey(equalities, atom.place()), shorten);
    for (FieldTest test : atom.tests()) {
      if (key.stream().anyMatch(part -> part.test().equals(test))) {
        continue;
      }
      if (test instanceof FieldTest.General(var general) && Mentions.goesBeyondTrigger(general)) {
        ownersTests.add(general);
      } else {
        filter.add(test);
      }
    }
  }

  /**
   * Constants serve only if nothing else does: each further set of key fields is an index, which
   * every event of the type pays for. An inner event's fields cost a round trip, so they serve only
   * if the trigger gives no key, or the place has to wait for that event anyway.
   */
  private static List<Equality> chooseKey(List<Equality> all, Place place) {
    boolean ofTrigger = all.stream().anyMatch(each -> each.source() == Source.TRIGGER);
    boolean onlyConstants = all.stream().allMatch(each -> each.source() == Source.CONSTANT);
    SortedMap<Field, Equality> byField = new TreeMap<>(Comparator.comparing(Field::name));
    for (Equality equality : all) {
      boolean serves =
          switch (equality.source()) {
            case CONSTANT -> onlyConstants;
            case TRIGGER -> true;
            case INNER_EVENT -> !ofTrigger || place instanceof Place.OfBound;
          };
      if (serves) {
        byField.putIfAbsent(equality.field(), equality);
      }
    }
    return List.copyOf(byField.values());
  }

  private static List<Equality> shortened(List<Equality> key, UnaryOperator<List<Field>> shorten) {
    if (key.stream().anyMatch(part -> part.source() == Source.INNER_EVENT)) {
      return key;
    }
    List<Field> kept = shorten.apply(key.stream().map(Equality::field).toList());
    return key.stream().filter(part -> kept.contains(part.field())).toList();
  }

  private static @Nullable Equality equality(FieldTest test) {
    return switch (test) {
      case FieldTest.Constant(var field, var comparison, var value)
          when comparison == Comparison.EQUAL ->
          new Equality(test, field, new KeyPart.Fixed(value), Source.CONSTANT);
      case FieldTest.Bound(var field, var comparison, var other)
          when comparison == Comparison.EQUAL ->
          new Equality(test, field, new KeyPart.OfTrigger(other), Source.TRIGGER);
      case FieldTest.General(Condition.Compare compare) when compare.isKey() -> {
        Field field = ((Value.OwnField) compare.left()).field();
        yield new Equality(
            test, field, new KeyPart.Computed(compare.right(), field), source(compare));
      }
      default -> null;
    };
  }

  private static Source source(Condition.Compare compare) {
    if (Mentions.goesBeyondTrigger(compare)) {
      return Source.INNER_EVENT;
    }
    return Mentions.fields(compare.leaves()).findAny().isEmpty() ? Source.CONSTANT : Source.TRIGGER;
  }

  List<Field> keyFields() {
    return key.stream().map(Equality::field).toList();
  }

  List<KeyPart> keyParts() {
    return key.stream().map(Equality::value).toList();
  }

  List<FieldTest> filter() {
    return filter;
  }

  List<Condition> ownersTests() {
    return ownersTests;
  }

  Glossary.Entry entry() {
    List<Value> follows = new ArrayList<>();
    for (Equality part : key) {
      if (part.source() == Source.INNER_EVENT) {
        follows.add(((KeyPart.Computed) part.value()).value());
      }
    }
    if (atom.place() instanceof Place.OfBound(var event, var field)) {
      follows.add(new Value.BoundField(event, field));
    }
    return new Glossary.Entry(
        Mentions.conditions(atom).toList(),
        List.copyOf(ownersTests),
        atom.place(),
        Mentions.fields(atom)
            .map(Value.BoundField::event)
            .filter(each -> !each.isTrigger())
            .distinct()
            .toList(),
        List.copyOf(follows));
  }
}
