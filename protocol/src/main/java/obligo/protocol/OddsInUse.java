package obligo.protocol;

import java.util.Arrays;
import obligo.model.Prefetch;

/**
 * The odds that one direction of a session has used. They have left the processor's cache by its
 * next message, and each symbol would wait for its own. So they are {@linkplain Prefetch read
 * ahead} together.
 */
final class OddsInUse {
  private Odds[] odds = {};
  private long[][] tables = {};

  void add(Odds more, long[] table) {
    odds = Arrays.copyOf(odds, odds.length + 1);
    tables = Arrays.copyOf(tables, odds.length);
    odds[odds.length - 1] = more;
    tables[odds.length - 1] = table;
  }

  void prefetch() {
    long sum = 0;
    for (int i = 0; i < odds.length; i++) {
      sum += odds[i].contexts() + tables[i].length;
    }
    for (long[] table : tables) {
      sum += Prefetch.lines(table);
    }
    Prefetch.keep(sum);
  }
}
