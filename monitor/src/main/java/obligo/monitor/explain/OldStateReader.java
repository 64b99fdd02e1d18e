package obligo.monitor.explain;

import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.LongPredicate;
import obligo.engine.explain.StateReader;
import obligo.formats.Format;
import obligo.language.RuleSet;
import obligo.model.Batch;
import obligo.model.SavedEpochs;
import obligo.monitor.logic.MatchSeries;
import obligo.monitor.plan.Digests;
import obligo.monitor.settler.SettlerCheckpoint;
import obligo.monitor.settler.States;

/** A few keys of a node's states, taken up from this core's checkpoint. */
public final class OldStateReader implements StateReader {
  private final States states;
  private long next;

  public OldStateReader(RuleSet declared, List<Key> keys, SavedEpochs journal, boolean hasPast) {
    Function<Digests, LongPredicate> chosen =
        digests -> States.among(keys.stream().map(Key::values).toList(), digests);
    Optional<byte[]> saved = journal.checkpoint();
    if (saved.isPresent()) {
      SettlerCheckpoint start =
          SettlerCheckpoint.read(declared.states(), Format.CHECKPOINT.open(saved.get()), chosen)
              .fitTo(journal)
              .oldest();
      states = start.states();
      next = start.next();
    } else {
      var none = new States(declared.states(), new Digests(0), hasPast);
      states = none.onlyKeys(chosen.apply(none.digests()));
    }
  }

  @Override
  public long next() {
    return next;
  }

  @Override
  public void follow(Batch epochs) {
    states.follow(epochs);
    next = epochs.through() + 1;
  }

  @Override
  public void close(long epoch) {
    states.close(epoch);
  }

  @Override
  public void read(Key key, long to, Changes changes) {
    MatchSeries all = states.changesOf(key.state(), key.values(), key.from(), to);
    for (int i = 0; i < all.size() && all.epoch(i) <= to; i++) {
      changes.accept(all.epoch(i), all.amount(i));
    }
  }
}
