package obligo.logic;

import static java.util.Objects.requireNonNull;

import java.math.BigInteger;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.UnaryOperator;
import obligo.language.Literal;
import obligo.language.Value.Summary;
import obligo.model.Event;
import obligo.model.Field;

/** Turns the events of one epoch into the fewest that have the same summary of a field. */
record EpochTotal(Summary summary, Field field) implements UnaryOperator<List<Occurrence>> {
  @Override
  public List<Occurrence> apply(List<Occurrence> all) {
    List<Occurrence> present = withTheField(all);
    if (present.isEmpty()) {
      return List.of(all.getFirst());
    }
    Set<Literal> seen = new HashSet<>();
    return switch (summary) {
      case MIN -> List.of(Collections.min(present, Comparator.comparingLong(this::wordOf)));
      case MAX -> List.of(Collections.max(present, Comparator.comparingLong(this::wordOf)));
      case DISTINCT ->
          present.stream().filter(each -> seen.add(Literal.of(eventOf(each), field))).toList();
      case SUM -> standingFor(sumOf(present), present);
    };
  }

  /**
   * Their sum without some events. None are left only if the rest is nothing, and no amount can
   * have cancelled another.
   */
  List<Occurrence> without(List<Occurrence> all, List<Event> taken) {
    Occurrence first = all.getFirst();
    List<Occurrence> amounts =
        taken.stream()
            .filter(event -> !field.isAbsentIn(event))
            .map(event -> new Occurrence(event, first.node(), first.epoch(), first.position()))
            .toList();
    if (amounts.isEmpty()) {
      return all;
    }
    BigInteger rest = sumOf(withTheField(all)).subtract(sumOf(amounts));
    return field.declared().nonNegative() && rest.signum() <= 0
        ? List.of()
        : standingFor(rest, amounts);
  }

  private List<Occurrence> withTheField(List<Occurrence> all) {
    return all.stream().filter(each -> !field.isAbsentIn(eventOf(each))).toList();
  }

  private BigInteger sumOf(List<Occurrence> all) {
    BigInteger sum = BigInteger.ZERO;
    for (Occurrence each : all) {
      sum = sum.add(BigInteger.valueOf(wordOf(each)).multiply(BigInteger.valueOf(each.times())));
    }
    return sum;
  }

  private List<Occurrence> standingFor(BigInteger sum, List<Occurrence> all) {
    long unit = sum.signum() < 0 ? Long.MIN_VALUE : Long.MAX_VALUE;
    BigInteger[] unitsAndRest = sum.divideAndRemainder(BigInteger.valueOf(unit));
    int units = unitsAndRest[0].intValueExact();
    Occurrence rest = with(all.getFirst(), unitsAndRest[1].longValueExact(), 1);
    return units == 0 ? List.of(rest) : List.of(rest, with(all.getLast(), unit, units));
  }

  private Occurrence with(Occurrence match, long word, int times) {
    Event event = eventOf(match);
    long[] words = event.words().clone();
    words[field.slot()] = word;
    return new Occurrence(
        new Event(event.type(), words, event.texts()),
        match.node(),
        match.epoch(),
        match.position(),
        times);
  }

  private long wordOf(Occurrence match) {
    return eventOf(match).words()[field.slot()];
  }

  private static Event eventOf(Occurrence match) {
    return requireNonNull(match.event());
  }
}
