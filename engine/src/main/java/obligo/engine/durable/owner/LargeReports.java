package obligo.engine.durable.owner;

import static java.util.Objects.requireNonNull;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.Set;
import obligo.engine.durable.rows.NamedValues;
import obligo.engine.durable.rows.Progress;
import obligo.engine.durable.rows.SharedValues;
import obligo.planner.Query;
import obligo.planner.Values;
import obligo.protocol.KeyDigest;
import obligo.protocol.Matches;
import obligo.state.Keys;
import obligo.state.Table;
import obligo.state.Tables;

/**
 * Keeps what matches report, if that is large, once for all the instances that read it. Such a
 * match has {@code IS_NAMED} in its value. Its report has empty texts, and its name as two more
 * words.
 */
final class LargeReports {
  private static final long IS_NAMED = 1L << Integer.SIZE;
  private static final int NAME_WORDS = 2;

  /** A stand-in is long, so it equals no text that has been left in its row. */
  private static final String STAND_IN = " ".repeat(SharedValues.LEAST_CHARS);

  private final NamedValues named;

  LargeReports(Tables tables, KeyDigest digest) {
    named = new NamedValues(tables, Progress.REPORT, digest);
  }

  void addMatch(StoredInstance to, int slot, int node, long epoch, long value, Values report) {
    if (SharedValues.areLarge(report.texts())) {
      Values reference = referenceTo(report);
      to.matches.add(slot, node, epoch, value + IS_NAMED, reference);
      to.newReports.put(reference, report);
    } else {
      to.matches.add(slot, node, epoch, value, report);
      if (isNamed(to.matches, to.matches.size() - 1)) {
        to.keptReports.add(report);
      }
    }
  }

  /** What a match reports. A text that is only told apart from others is not even read. */
  Values reportOf(StoredInstance instance, int row, Query.Events query) {
    Values report = instance.matches.report(row);
    if (!isNamed(instance.matches, row)) {
      return report;
    } else if (requireNonNull(query.reported()).summary() != null) {
      String standIn = HexFormat.of().formatHex(nameIn(report)) + STAND_IN;
      return new Values(report.words(), new String[] {standIn});
    }
    Values unsaved = instance.newReports.get(report);
    return unsaved == null ? named.get(nameIn(report)) : unsaved;
  }

  /** Makes an instance's row a user of what these matches name, and of nothing else. */
  void keepOnly(Matches matches, StoredInstance instance, byte[] key) {
    if (instance.newReports.isEmpty() && instance.keptReports.isEmpty()) {
      return;
    }
    Set<Values> needless = new HashSet<>(instance.keptReports);
    for (int row = 0; row < matches.size(); row++) {
      Values reference = matches.report(row);
      needless.remove(reference);
      if (isNamed(matches, row) && instance.keptReports.add(reference)) {
        var _ =
            named.addUser(requireNonNull(instance.newReports.get(reference)), Table.INSTANCES, key);
      }
    }
    instance.keptReports.removeAll(needless);
    needless.forEach(reference -> named.removeUser(nameIn(reference), Table.INSTANCES, key));
  }

  private static boolean isNamed(Matches matches, int row) {
    return matches.value(row) >= IS_NAMED && !matches.report(row).isEmpty();
  }

  private Values referenceTo(Values report) {
    var name = ByteBuffer.wrap(named.nameOf(report));
    int at = report.words().length;
    long[] words = Arrays.copyOf(report.words(), at + NAME_WORDS);
    words[at] = name.getLong();
    words[at + 1] = name.getInt();
    return new Values(words, SharedValues.emptied(report.texts()));
  }

  private static byte[] nameIn(Values reference) {
    int at = reference.words().length - NAME_WORDS;
    return Keys.ofDigest(reference.words()[at], (int) reference.words()[at + 1]);
  }
}
