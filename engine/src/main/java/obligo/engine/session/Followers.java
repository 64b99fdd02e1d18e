package obligo.engine.session;

import java.util.Arrays;
import obligo.model.Prefetch;
import obligo.protocol.Coverage;
import obligo.protocol.Peers.Listener;
import org.jspecify.annotations.Nullable;

/**
 * The batches asked of one node that follow its watermark, in the order in which they began to.
 * Telling one reads no object but its listener.
 */
final class Followers {
  private @Nullable OutgoingBatch[] batches = {};
  private @Nullable Listener[] listeners = {};
  private long[] through = {};
  private int size;

  void add(OutgoingBatch batch) {
    if (size == batches.length) {
      closeUp();
    }
    if (size == batches.length) {
      batches = Arrays.copyOf(batches, 2 * size + 2);
      listeners = Arrays.copyOf(listeners, batches.length);
      through = Arrays.copyOf(through, batches.length);
    }
    batches[size] = batch;
    listeners[size] = batch.listener;
    through[size] = batch.answeredThrough;
    batch.followers = this;
    batch.place = size++;
  }

  /** How far the batch in this place has been answered. */
  long through(int place) {
    return through[place];
  }

  void setThrough(int place, long epoch) {
    through[place] = epoch;
  }

  void remove(int place) {
    batches[place] = null;
    listeners[place] = null;
  }

  void removeAll() {
    for (OutgoingBatch batch : batches) {
      if (batch != null) {
        batch.stopFollowing();
      }
    }
  }

  void raise(long epoch) {
    int following = 0;
    long sum = 0;
    for (int place = 0; place < size; place++) {
      Listener listener = listeners[place];
      following += listener == null ? 0 : 1;
      sum += listener instanceof Record ? 1 : 0;
    }
    Prefetch.keep(sum);
    if (2 * following < size) {
      closeUp();
    }
    Coverage coverage = Coverage.of(epoch);
    for (int place = 0; place < size; place++) {
      Listener listener = listeners[place];
      if (listener != null && through[place] < epoch) {
        through[place] = epoch;
        listener.heardSilence(coverage);
      }
    }
  }

  private void closeUp() {
    int kept = 0;
    for (int place = 0; place < size; place++) {
      OutgoingBatch batch = batches[place];
      if (batch != null) {
        remove(place);
        batches[kept] = batch;
        listeners[kept] = batch.listener;
        through[kept] = through[place];
        batch.place = kept++;
      }
    }
    size = kept;
  }
}
