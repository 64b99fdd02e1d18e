package obligo.monitor.settler;

import static obligo.model.Epochs.FOREVER;
import static obligo.monitor.logic.Sightings.OFF;
import static obligo.monitor.logic.Sightings.ON;
import static obligo.monitor.logic.Sightings.UNKNOWN;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import obligo.formats.ByteReader;
import obligo.formats.ByteWriter;
import obligo.language.Literal;
import obligo.language.State;
import obligo.model.Batch;
import obligo.model.Event;
import obligo.model.Field;
import obligo.monitor.logic.EpochSet;
import obligo.monitor.plan.KeyOfState;
import obligo.monitor.plan.Keys;
import org.jspecify.annotations.Nullable;

/**
 * The value of each state's keys in each epoch that may still be asked about, and this node's gaps.
 * A key's value is set by whichever came last: one of its events, a restate, or a gap.
 */
final class States {
  private final List<State> declared;

  /** Each change is its epoch, doubled, plus 1 if it turned the key on. */
  private final Map<KeyOfState, LongArrayList> changes = new HashMap<>();

  private EpochSet gaps = EpochSet.NONE;
  private EpochSet restates = EpochSet.NONE;
  private long firstKnown;

  /** The last epoch that was applied, and the keys that had events in it. */
  private long lastApplied = -1;

  private Set<KeyOfState> lastTouched = Set.of();

  States(List<State> declared) {
    this.declared = declared;
  }

  /** What has been forgotten counts as a gap. */
  EpochSet gaps() {
    return gaps.union(EpochSet.of(0, firstKnown));
  }

  void addGap(long start, long end) {
    gaps = gaps.union(EpochSet.of(start, end));
  }

  /** Takes a complete epoch, and returns the keys that had events in it. */
  Set<KeyOfState> apply(Batch epoch) {
    if (epoch.restate()) {
      restates = restates.union(EpochSet.of(epoch.epoch(), epoch.epoch() + 1));
    }
    Set<KeyOfState> touched = new LinkedHashSet<>();
    for (State state : declared) {
      for (Event event : epoch.events()) {
        boolean on = event.type() == state.from().id();
        if (on || event.type() == state.to().id()) {
          KeyOfState key = keyOf(state, event, on ? state.fromKey() : state.toKey());
          LongArrayList history = changes.computeIfAbsent(key, _ -> new LongArrayList(2));
          if (!touched.add(key)) {
            history.popLong();
          }
          history.add(2 * epoch.epoch() + (on ? 1 : 0));
        }
      }
    }
    lastApplied = epoch.epoch();
    lastTouched = touched;
    return touched;
  }

  /** With no key, the value of those that have had no events. */
  int valueAt(@Nullable KeyOfState key, long epoch) {
    LongArrayList history = changes.get(key);
    int passed = changesUpTo(history, epoch);
    long change = history == null || passed == 0 ? -2 : history.getLong(passed - 1);
    long restate = restates.floor(epoch);
    if (epoch < firstKnown || gaps.floor(epoch) > Math.max(change >> 1, restate)) {
      return UNKNOWN;
    }
    return change >> 1 >= restate && (change & 1) == 1 ? ON : OFF;
  }

  /** The first epoch after this one in which the key's value may differ, or {@code FOREVER}. */
  long nextChange(@Nullable KeyOfState key, long epoch) {
    if (epoch < firstKnown) {
      return firstKnown;
    }
    LongArrayList history = changes.get(key);
    int passed = changesUpTo(history, epoch);
    long change =
        history == null || passed == history.size() ? FOREVER : history.getLong(passed) >> 1;
    return Math.min(
        change, Math.min(restates.ceiling(epoch + 1), gaps.ceiling(gaps.firstMissing(epoch))));
  }

  /** See {@link Settler#readStates}. */
  void read(Set<KeyOfState> keys, long from, long through, boolean afresh, StateReader reader) {
    read((KeyOfState) null, from, through, afresh, reader);
    boolean onlyLastEvents =
        !afresh
            && from > firstKnown
            && from >= lastApplied
            && lastApplied >= 0
            && nextChange(null, from - 1) > through;
    Set<KeyOfState> changed = onlyLastEvents ? lastTouched : changes.keySet();
    for (KeyOfState key : keys.size() < changed.size() ? keys : changed) {
      if (keys.contains(key) && changes.containsKey(key)) {
        read(key, from, through, afresh, reader);
      }
    }
  }

  private void read(
      @Nullable KeyOfState key, long from, long through, boolean afresh, StateReader reader) {
    long epoch = afresh || from <= firstKnown ? from : nextChange(key, from - 1);
    for (; epoch <= through && epoch < FOREVER; epoch = nextChange(key, epoch)) {
      reader.read(key, epoch, valueAt(key, epoch));
    }
  }

  /** Keeps only what gives the values from this epoch on. */
  void forgetBefore(long epoch) {
    if (epoch <= firstKnown) {
      return;
    }
    long lastGap = gaps.floor(epoch);
    long lastRestate = restates.floor(epoch);
    changes
        .values()
        .removeIf(
            history -> {
              int passed = changesUpTo(history, epoch);
              if (passed > 0) {
                long last = history.getLong(passed - 1);
                boolean overridden = last >> 1 < Math.max(lastGap, lastRestate);
                boolean asByDefault = (last & 1) == 0 && lastGap <= lastRestate;
                history.removeElements(0, overridden || asByDefault ? passed : passed - 1);
              }
              return history.isEmpty();
            });
    gaps = gaps.intersection(EpochSet.of(lastGap, FOREVER));
    restates = restates.intersection(EpochSet.of(lastRestate, FOREVER));
    firstKnown = epoch;
  }

  void save(ByteWriter out) {
    out.writeVarint(firstKnown);
    save(gaps, out);
    save(restates, out);
    out.writeVarint(changes.size());
    changes.forEach(
        (key, history) -> {
          out.writeVarint(key.state());
          key.values().forEach(value -> save(value, out));
          out.writeVarint(history.size());
          history.forEach(out::writeVarint);
        });
  }

  void load(ByteReader in) {
    firstKnown = in.readVarint();
    gaps = loadEpochs(in);
    restates = loadEpochs(in);
    for (int keys = in.readCount(); keys > 0; keys--) {
      State state = declared.get(in.readBelow(declared.size()));
      List<Literal> values = new ArrayList<>();
      state.fromKey().forEach(field -> values.add(loadValue(field, in)));
      LongArrayList history = new LongArrayList();
      for (int left = in.readCount(); left > 0; left--) {
        history.add(in.readVarint());
      }
      changes.put(new KeyOfState(state.id(), values), history);
    }
  }

  private static KeyOfState keyOf(State state, Event event, List<Field> fields) {
    List<Literal> values = new ArrayList<>(fields.size());
    fields.forEach(field -> values.add(Keys.valueOf(event, field)));
    return new KeyOfState(state.id(), values);
  }

  private static int changesUpTo(@Nullable LongArrayList history, long epoch) {
    if (history == null) {
      return 0;
    }
    int found = Arrays.binarySearch(history.elements(), 0, history.size(), 2 * epoch + 1);
    return found >= 0 ? found + 1 : -found - 1;
  }

  private static void save(EpochSet epochs, ByteWriter out) {
    out.writeVarint(epochs.runs());
    for (int run = 0; run < epochs.runs(); run++) {
      out.writeVarint(epochs.start(run));
      out.writeVarint(epochs.end(run));
    }
  }

  private static EpochSet loadEpochs(ByteReader in) {
    EpochSet.Builder epochs = new EpochSet.Builder();
    for (int runs = in.readCount(); runs > 0; runs--) {
      epochs.add(in.readVarint(), in.readVarint());
    }
    return epochs.build();
  }

  private static void save(Literal value, ByteWriter out) {
    switch (value) {
      case Literal.Word(long word) -> out.writeZigzag(word);
      case Literal.Text(String text) -> out.writeText(text);
      case Literal.Uuid(long high, long low) -> {
        out.writeLong(high);
        out.writeLong(low);
      }
    }
  }

  private static Literal loadValue(Field field, ByteReader in) {
    return switch (field.type()) {
      case INT, BOOL, NODE -> new Literal.Word(in.readZigzag());
      case TEXT -> new Literal.Text(in.readText());
      case UUID -> new Literal.Uuid(in.readLong(), in.readLong());
    };
  }
}
