package obligo.monitor.settler;

import static obligo.model.Epochs.FOREVER;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.function.LongSupplier;
import obligo.model.BadInput;
import obligo.monitor.obligation.Feed;
import obligo.monitor.obligation.Fetch;
import obligo.monitor.obligation.Matches;

/**
 * Feeds the keys of a state that have, or lately had, a value of their own. It sends each as it is
 * set, and never says that one is gone. Instead it starts afresh once most of those sent may be.
 */
final class StateFeed implements Feed {
  private static final int LEAST_BETWEEN_RESTARTS = 256;

  private final Terms terms;
  private final States states;
  private final LongSupplier watermark;
  private final LongSupplier horizon;
  private LongArrayList unsent = new LongArrayList();

  /** How many more it may send before it starts afresh. */
  private long allowance = -1;

  /** {@code horizon} gives the first epoch that the rendezvous is likely to be asked about. */
  StateFeed(Terms terms, States states, LongSupplier watermark, LongSupplier horizon) {
    this.terms = terms;
    this.states = states;
    this.watermark = watermark;
    this.horizon = horizon;
  }

  void offer(States.Key changed) {
    if (changed.value() != Matches.DEFAULT && isFed(changed) && --allowance >= 0) {
      unsent.add(changed.high);
    }
  }

  @Override
  public boolean isReady() {
    return true;
  }

  @Override
  public Keys take() {
    LongArrayList digests = unsent;
    unsent = new LongArrayList();
    // A settler that replays its journal has old keys, which are not those of the epochs to be fed.
    if (allowance >= 0 || watermark.getAsLong() < terms.from()) {
      return sorted(Keys.CONTINUES, digests);
    }
    long from = Math.max(terms.from(), Math.max(horizon.getAsLong(), states.firstHeld()));
    digests.clear();
    states.forEach(
        terms.index().state(),
        key -> {
          if (isFed(key) && key.isSetIn(from, FOREVER)) {
            digests.add(key.high);
          }
        });
    allowance = 4L * digests.size() + LEAST_BETWEEN_RESTARTS;
    return sorted(from, digests);
  }

  @Override
  public void complete(Fetch fetch) {
    throw new BadInput("A state has no events to fetch");
  }

  private static Keys sorted(long restartsAt, LongArrayList digests) {
    digests.unstableSort(Long::compareUnsigned);
    return new Keys(restartsAt, digests, new LongArrayList(0));
  }

  private boolean isFed(States.Key key) {
    return key.state.id() == terms.index().state().id()
        && Terms.partitionOf(key.low, terms.partitions()) == terms.partition();
  }
}
