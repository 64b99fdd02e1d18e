package obligo.engine.settler;

import static java.util.Objects.requireNonNull;

import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import java.util.List;
import obligo.engine.join.Run;
import obligo.model.Prefetch;
import obligo.planner.Query;
import obligo.protocol.Matches;
import obligo.protocol.Obligations;
import org.jspecify.annotations.Nullable;

/** Answers obligations, each of which is about one key. */
final class KeyedBatch extends OpenBatch {
  private static final byte NOT_TOLD = -1;

  /** In place of where a key begins in a run: wherever any that fits does. */
  static final int ANY_KEY = -1;

  private static final int TESTS_A_TURN = 1 << 14;

  private final int node;
  private final Obligations rows;
  private final Allowances allowances;

  /** Each question has an entry in one of these two. */
  private final Query.@Nullable Events[] queries;

  private final @Nullable StateHistory[] histories;

  /** For a state's row, the value last told. */
  private final byte[] told;

  /** For a state's row that has only a prefix, the first key that fitted. */
  private final Int2ObjectMap<StateKey> boundKeys = new Int2ObjectOpenHashMap<>(0);

  /** The rows about states whose windows are not over. */
  private final IntArrayList stateRows = new IntArrayList(0);

  /** Each is a row, and where its key begins in the unfinished run. */
  private final LongArrayList putOff = new LongArrayList(0);

  private @Nullable Run unfinished;
  private long enoughTests;

  /** {@code asked} has the query of each of the batch's questions. */
  KeyedBatch(
      int node, Request request, List<Query> asked, NodeStates states, Allowances allowances) {
    super(request);
    this.allowances = allowances;
    this.node = node;
    rows = request.batch();

    queries = new Query.Events[asked.size()];
    histories = new StateHistory[asked.size()];
    for (int question = 0; question < queries.length; question++) {
      switch (asked.get(question)) {
        case Query.Events events -> queries[question] = events;
        case Query.States state -> histories[question] = states.historyOf(state.state());
      }
    }
    for (int row = 0; row < rows.size(); row++) {
      if (queries[rows.question(row)] == null) {
        stateRows.add(row);
      }
    }
    told = new byte[stateRows.isEmpty() ? 0 : rows.size()];
    Arrays.fill(told, request.answeredThrough() < 0 ? (byte) Matches.OFF : NOT_TOLD);
  }

  int size() {
    return rows.size();
  }

  @Override
  boolean hasStatesThrough(long epoch) {
    for (StateHistory history : histories) {
      if (history != null && history.next() <= epoch) {
        return false;
      }
    }
    return true;
  }

  /** Whether a row could use a matching event of this epoch or a later one. */
  boolean wantsEvents(int row, long epoch) {
    return findings().wants(row, epoch) && queries[rows.question(row)] != null;
  }

  /** The first half of the digest under which a row's events are filed. */
  long filedHigh(int row) {
    return Run.filedHigh(rows.keyHigh(row), queryOf(row).index());
  }

  private Query.Events queryOf(int row) {
    return requireNonNull(queries[rows.question(row)]);
  }

  @Override
  int findEvents(Run run, int mostMatches) {
    enoughTests = findings().tests() + TESTS_A_TURN;
    if (unfinished != null) {
      return resume(run, mostMatches);
    }
    long[] highs = new long[Math.min(rows.size(), Prefetch.BUNCH)];
    int[] bunch = new int[highs.length];
    for (int row = 0; row < rows.size(); ) {
      int count = 0;
      for (; row < rows.size() && count < bunch.length; row++) {
        if (rows.from(row) <= run.span().to() && wantsEvents(row, firstOf(run))) {
          highs[count] = filedHigh(row);
          bunch[count++] = row;
        }
      }
      run.prefetch(highs, count);
      for (int i = 0; i < count; i++) {
        if (mayGoOn(mostMatches)) {
          match(bunch[i], run, ANY_KEY);
        } else {
          putOff(bunch[i], run, ANY_KEY);
        }
      }
    }
    return rows.size();
  }

  private boolean mayGoOn(int mostMatches) {
    return findings().size() < mostMatches && !(isPatient() && findings().tests() >= enoughTests);
  }

  private long firstOf(Run run) {
    return Math.max(through() + 1, run.span().from());
  }

  private int resume(Run run, int mostMatches) {
    int work = 0;
    for (; !putOff.isEmpty() && mayGoOn(mostMatches); work++) {
      long next = putOff.popLong();
      match((int) (next >>> Integer.SIZE), run, (int) next);
    }
    unfinished = putOff.isEmpty() ? null : run;
    return work;
  }

  /** Finds what a run has for one row, under the key that begins at {@code start}. */
  void match(int row, Run run, int start) {
    Query.Events query = queryOf(row);
    long before = findings().tests();
    long mostTests = rows.isDeclinable() ? allowances.left(query) : Long.MAX_VALUE;
    if (start == ANY_KEY) {
      findings().search(row, query, run, through() + 1, mostTests);
    } else {
      findings().searchKey(row, query, run, start, through() + 1, mostTests);
    }
    allowances.charge(query, findings().tests() - before, rows.isDeclinable());
  }

  /** Leaves that to a later {@link #lookUp} of the run. */
  void putOff(int row, Run run, int start) {
    unfinished = run;
    putOff.add((long) row << Integer.SIZE | Integer.toUnsignedLong(start));
  }

  @Override
  @Nullable Run unfinished() {
    return unfinished;
  }

  int prefixBits(int row) {
    return rows.prefixBits(row);
  }

  @Override
  void findStates(long epoch) {
    int kept = 0;
    for (int i = 0; i < stateRows.size(); i++) {
      int row = stateRows.getInt(i);
      readState(row, epoch);
      if (rows.to(row) > epoch) {
        stateRows.set(kept++, row);
      }
    }
    stateRows.size(kept);
  }

  private void readState(int row, long epoch) {
    StateHistory history = requireNonNull(histories[rows.question(row)]);
    long from = Math.max(rows.from(row), through() + 1);
    long to = Math.min(rows.to(row), epoch);
    boolean isTold = from > rows.from(row) && told[row] != NOT_TOLD;
    if (from > to || (isTold && history.lastChange() < from)) {
      return;
    }
    int bits = rows.prefixBits(row);
    StateKey key =
        bits == 0 ? new StateKey(rows.keyHigh(row), (int) rows.keyLow(row)) : boundKeys.get(row);
    boolean binds = key == null && (key = history.keyWithPrefix(rows.keyHigh(row), bits)) != null;
    int first = binds ? findings().matches().size() : 0;
    if (binds) {
      // Its silence would be another key's if this is the wrong one, so it must speak.
      boundKeys.put(row, key);
      told[row] = NOT_TOLD;
    }
    history.read(
        key == null ? rows.keyHigh(row) : key.high(),
        key == null ? 0 : key.low(),
        from,
        to,
        (since, value) -> {
          if (told[row] != value) {
            told[row] = (byte) value;
            findings().matches().add(row, node, since, value);
          }
        });
    if (binds && key != null) {
      findings().matches().setWitness(first, Matches.witnessOf(key.high(), key.low()));
    }
  }
}
