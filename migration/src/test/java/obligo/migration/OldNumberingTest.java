package obligo.migration;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import obligo.language.Formula.EventAtom;
import obligo.language.Rules;
import obligo.model.Topology;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Stored residuals know their atoms only by these numbers. They follow from the order in which the
 * parser lists operands, and from which atoms it makes equal. If a change to the language fails
 * here, {@link OldLowering} must undo it, or users' open instances would read the wrong atoms.
 */
class OldNumberingTest {
  private static final String EVENTS =
      """
      event t(k: int, n: int, to: node) event u(k: int, n: int, to: node)
      event a(k: int, n: int) event b(k: int, n: int) event c(k: int, n: int) event z()
      """;
  private static final Topology NODES =
      new Topology(List.of("p", "q"), Map.of("both", List.of("p", "q")));

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          C and A and B                                 | c a b
          C or A or B                                   | c a b
          C and (B or A)                                | c b a
          B or C and A                                  | b c a
          C implies A implies B                         | c a b
          (C implies B) implies A                       | c b a
          B until[0,5] A                                | b a
          C until B unless A                            | c b a
          B since[0,5] A                                | b a
          not (B and A)                                 | b a
          eventually[0,5] (C or B) and always[0,5] A    | c b a
          once[0,5] (B and A) or historically[0,5] C    | b a c
          next (B until[0,5] A) or previous C           | b a c
          count[0,5](B) == 2 and nodes(A) != 1          | b a
          B and A and B                                 | b a
          B or (B and A) or C                           | b c
          B and nodes(B) >= 1                           | b b
          """)
  void atomsAreNumberedFromLeftToRight(String formula, String types) {
    String spelt = formula.replace("A", "a at p").replace("B", "b at p").replace("C", "c at p");

    assertThat(typesByNumber("rule r on x: t at p expect " + spelt)).isEqualTo(types);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          x: t at p | a(k == x.k) at q         | y: t(k > 1) at q | a(k == y.k) at q         | a
          x: t at p | a(k == x.k) at q         | x: u at p        | a(k == x.k) at q         | a a
          x: t at p | a(k == x.k) at q         | x: t at p        | a(k == x.n) at q         | a a
          x: t at p | a(k == 1, n == 2) at q   | x: t at p        | a(n == 2, k == 1) at q   | a a
          x: t at p | a(k < 2) at q            | x: t at p        | a(k <= 1) at q           | a a
          x: t at p | a at here                | x: t at p        | a at p                   | a a
          x: t at p | a at x.to                | y: t at q        | a at y.to                | a
          x: t at p | a at both                | x: t at p        | a at all                 | a a
          epoch     | a at q                   | start            | a at q                   | a
          epoch     | a at q                   | x: t at p        | a at q                   | a a
          """)
  void rulesShareANumberOnlyForTheSameAtomAndTypeOfTrigger(
      String trigger, String atom, String otherTrigger, String otherAtom, String types) {
    String rules =
        "rule r on %s expect %s\nrule s on %s expect %s"
            .formatted(trigger, atom, otherTrigger, otherAtom);

    assertThat(typesByNumber(rules)).isEqualTo(types);
  }

  /** A last rule about {@code z} marks the end of the numbers. */
  private static String typesByNumber(String rules) {
    var numbering =
        new OldNumbering(
            Rules.compile(EVENTS + rules + "\nrule last on epoch expect z at p", NODES));
    return IntStream.iterate(0, number -> number + 1)
        .mapToObj(number -> ((EventAtom) numbering.atom(number)).type().name())
        .takeWhile(type -> !type.equals("z"))
        .collect(joining(" "));
  }
}
