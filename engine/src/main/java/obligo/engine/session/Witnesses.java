package obligo.engine.session;

import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongLinkedOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.function.LongFunction;
import obligo.protocol.Channel;
import obligo.protocol.Check;
import obligo.protocol.Frame;
import obligo.protocol.Matches;
import obligo.protocol.Obligations;
import obligo.protocol.RowOrder;
import org.jspecify.annotations.Nullable;

/**
 * Verifies that what one node has matched to prefixes has the keys that were asked. A prefix can
 * match too much but never too little, so silence needs no check.
 */
final class Witnesses {
  /** Answers to a cancelled batch are likely to come for no longer than this. */
  private static final int KEEP_MS = 1_500;

  record Sent(Obligations rows, RowOrder order) {}

  private record Cancelled(Sent rows, long atMs) {}

  private final Long2ObjectLinkedOpenHashMap<Cancelled> cancelled =
      new Long2ObjectLinkedOpenHashMap<>(0);

  /** Keeps a batch's keys for a while, since its late answers share their checks with others. */
  void noteCancelled(long batch, Sent rows, long nowMs) {
    forgetOld(nowMs);
    cancelled.put(batch, new Cancelled(rows, nowMs));
  }

  private void forgetOld(long nowMs) {
    while (!cancelled.isEmpty() && cancelled.get(cancelled.firstLongKey()).atMs < nowMs - KEEP_MS) {
      cancelled.removeFirst();
    }
  }

  /**
   * The batches whose answers in this message must not be believed: none, or all with a witness.
   *
   * @param open gives the rows of a batch that is still asked
   */
  LongSet doubted(Channel.Message message, LongFunction<@Nullable Sent> open, long nowMs) {
    var check = new Check();
    boolean isKnown = true;
    for (Frame frame : message.frames()) {
      if (frame instanceof Frame.Answer answer && answer.answers().matches().size() > 0) {
        isKnown &= add(answer.answers().matches(), rowsOf(answer.batch(), open), check);
      }
    }
    forgetOld(nowMs);
    if (isKnown && check.value() == message.witnesses()) {
      return LongSet.of();
    }
    var doubted = new LongLinkedOpenHashSet();
    for (Frame frame : message.frames()) {
      if (frame instanceof Frame.Answer answer && !add(answer.answers().matches(), null, check)) {
        doubted.add(answer.batch());
      }
    }
    return doubted;
  }

  private @Nullable Sent rowsOf(long batch, LongFunction<@Nullable Sent> open) {
    Sent rows = open.apply(batch);
    Cancelled gone = rows == null ? cancelled.get(batch) : null;
    return gone == null ? rows : gone.rows;
  }

  /** Adds the keys that the matches should have. False if one of them is not known. */
  private static boolean add(Matches matches, @Nullable Sent sent, Check check) {
    for (int at = 0; at < matches.size(); at++) {
      if (matches.witness(at) != Matches.NO_WITNESS) {
        if (sent == null || matches.obligation(at) >= sent.rows.size()) {
          return false;
        }
        int row = sent.order.rowAt(matches.obligation(at));
        check.add(Matches.witnessOf(sent.rows.keyHigh(row), sent.rows.keyLow(row)));
      }
    }
    return true;
  }
}
