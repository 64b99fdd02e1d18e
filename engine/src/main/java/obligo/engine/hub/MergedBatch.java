package obligo.engine.hub;

import static java.util.Objects.requireNonNull;

import it.unimi.dsi.fastutil.HashCommon;
import java.util.BitSet;
import obligo.model.Epochs;
import obligo.planner.Values;
import obligo.protocol.Answers;
import obligo.protocol.Coverage;
import obligo.protocol.Matches;
import obligo.protocol.Obligations;
import org.jspecify.annotations.Nullable;

/**
 * What a {@link Forwarding} asks one node, and the way back for its answers. Equal obligations
 * become one row, which has a chain of <b>uses</b>: each names a reader, and a row of that reader's
 * own batch. A row's first use has the row's number, and the others fill the array from its end.
 */
final class MergedBatch implements NodeListener {
  private static final int NONE = -1;
  private static final int WIDTH = 3;
  private static final int ROW = 1;
  private static final int NEXT = 2;
  private static final int[] NO_TABLE = {};

  private final Agenda agenda;
  private final Obligations merged;
  private final @Nullable RoutedBatch[] readers;
  private final int node;
  private final int[] uses;
  private int lastFreeUse;

  /** An open hash table of the rows, each plus one. */
  private int[] table;

  private @Nullable Group group;
  private int member;
  private @Nullable Runnable onFirstAnswer;
  private long lastEpoch;
  private long heardThrough;

  /** The rows that need no more, since they have their one match or are declined. */
  private final BitSet satisfied;

  /** It takes so many uses. A reader that needs no more leaves an empty place. */
  MergedBatch(Agenda agenda, Obligations empty, @Nullable RoutedBatch[] readers, int count) {
    this.agenda = agenda;
    this.readers = readers;
    merged = empty;
    node = empty.nodes()[0];
    merged.reserve(count);
    uses = new int[count * WIDTH];
    lastFreeUse = count - 1;
    satisfied = new BitSet(count);
    table = new int[4 * Integer.highestOneBit(count)];
  }

  void add(int reader, Obligations rows, int row, long from, long to) {
    int at = find(rows, row, from, to);
    int shared = table[at] - 1;
    int use;
    if (shared < 0) {
      use =
          merged.add(
              rows.questionOf(row),
              rows.keyHigh(row),
              rows.keyLow(row),
              rows.arguments(row),
              from,
              to);
      merged.setDueAtEnd(use, rows.isDueAtEnd(row));
      table[at] = use + 1;
      uses[use * WIDTH + NEXT] = NONE;
    } else {
      use = lastFreeUse--;
      uses[use * WIDTH + NEXT] = uses[shared * WIDTH + NEXT];
      uses[shared * WIDTH + NEXT] = use;
    }
    uses[use * WIDTH] = reader;
    uses[use * WIDTH + ROW] = row;
  }

  /** Nothing may be added afterwards. */
  Obligations finish() {
    table = NO_TABLE;
    lastEpoch = merged.lastEpoch();
    return merged;
  }

  /** Its answers are to be those of this member of a group. */
  void enrol(Group of, int place, Runnable whenAnswered) {
    group = of;
    member = place;
    onFirstAnswer = whenAnswered;
  }

  @Override
  public void heardSilence(Coverage coverage) {
    advance(coverage.through(), Math.min(coverage.through(), Epochs.MAX));
  }

  @Override
  public void answered(Answers answers) {
    distribute(answers.matches());
    answers.gaps().forEach(requireNonNull(group)::add);
    advance(answers.coverage().through(), Group.reachOf(answers));
  }

  private void advance(long through, long reach) {
    if (onFirstAnswer != null) {
      onFirstAnswer.run();
      onFirstAnswer = null;
    } else if (through > heardThrough) {
      agenda.noteProgressFrom(heardThrough);
    }
    heardThrough = through;
    // A batch that has ended by its matches says nothing of how far the node is.
    boolean isTelling = through < Epochs.FOREVER || satisfied.cardinality() < merged.size();
    agenda.noteEpoch(node, isTelling ? Math.min(reach, lastEpoch) : -1);
    requireNonNull(group).advance(member, through, isTelling ? Math.min(through, lastEpoch) : -1);
  }

  private void distribute(Matches matches) {
    agenda.charge(1L + matches.size());

    for (int match = 0; match < matches.size(); match++) {
      boolean isLast = matches.isDeclined(match) || merged.needsAny(matches.obligation(match));
      if (isLast) {
        satisfied.set(matches.obligation(match));
      }
      for (int use = matches.obligation(match); use != NONE; use = uses[use * WIDTH + NEXT]) {
        RoutedBatch reader = readers[uses[use * WIDTH]];
        if (reader != null) {
          reader.add(uses[use * WIDTH + ROW], matches, match, isLast);
          agenda.noteMatch(reader);
        }
      }
    }
  }

  private int find(Obligations rows, int row, long from, long to) {
    int mask = table.length - 1;
    long hash = rows.keyHigh(row) + 31 * (from + 31 * (to + 31L * rows.questionOf(row).hashCode()));
    Values arguments = rows.arguments(row);
    hash += arguments.isEmpty() ? 0 : arguments.hashCode();
    for (int at = (int) HashCommon.mix(hash) & mask; ; at = (at + 1) & mask) {
      int known = table[at] - 1;
      if (known < 0
          || (merged.keyHigh(known) == rows.keyHigh(row)
              && merged.keyLow(known) == rows.keyLow(row)
              && merged.from(known) == from
              && merged.to(known) == to
              && merged.questionOf(known).equals(rows.questionOf(row))
              && merged.arguments(known).equals(arguments))) {
        return at;
      }
    }
  }
}
