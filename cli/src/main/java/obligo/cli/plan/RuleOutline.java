package obligo.cli.plan;

import java.util.List;
import java.util.function.Supplier;
import obligo.language.Window;

/**
 * How a rule will be monitored.
 *
 * @param text the rule as it is monitored. It is made on demand, since few are shown
 * @param judged where its instances are judged
 * @param reach the epochs that an instance reads, counted from its own
 * @param disk what it keeps on disk
 */
public record RuleOutline(
    String name,
    Supplier<String> text,
    String judged,
    Window reach,
    List<Ask> asks,
    List<String> disk,
    List<Warning> warnings) {
  /**
   * What an instance asks about one key at one place.
   *
   * @param what whom it asks about what
   * @param travels what is sent for it, in either direction
   * @param sharers how many rules of this trigger, this one included, ask about that key there
   */
  public record Ask(String what, String travels, int sharers) {}

  /**
   * A cost that comes with the way in which a rule is written.
   *
   * @param costly whether such a rule cannot stay cheap; if not, it just costs somewhat more
   */
  public record Warning(boolean costly, String reason, String remedy) {}
}
