package obligo.node.inquiry;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import obligo.formats.VerdictBlock;
import obligo.model.Verdict;
import obligo.model.VerdictSink;
import obligo.storage.LogPartition;
import obligo.storage.LogRange;
import obligo.storage.StoredBlock;
import obligo.storage.VerdictProbe;

/**
 * Reads the parts of a partition that its index does not rule out. The sink gets each of their
 * verdicts that is wanted, and of the probe's epochs and kinds, whatever its keys.
 *
 * @param atBlock is told the number of a block's first verdict before the block is read
 */
record LogScan(
    LogPartition log,
    LongConsumer atBlock,
    VerdictBlock.Stretches wanted,
    VerdictSink sink,
    BooleanSupplier mayGoOn) {
  private static final int READ_BYTES = 256 << 10;

  LogScan(
      LogPartition log, VerdictBlock.Stretches wanted, VerdictSink sink, BooleanSupplier mayGoOn) {
    this(log, _ -> {}, wanted, sink, mayGoOn);
  }

  /** Begins with the oldest part. Returns whether it has read them all. */
  boolean forward(VerdictProbe probe) {
    return forward(probe, log.end());
  }

  /** The same, up to the block that begins at {@code end}. */
  boolean forward(VerdictProbe probe, long end) {
    try {
      for (long next = log.first(); next < end; ) {
        LogRange range = log.nextRange(probe, next, end);
        if (!read(Math.max(next, range.start().count()), Math.min(end, range.end()), probe)) {
          return false;
        }
        next = Math.max(range.end(), log.first());
      }
      return true;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /**
   * Goes back from the log's end, or from what an earlier call has returned, down to {@code floor}.
   * That is the number before which it has not read all, or 0. The probe may narrow as verdicts are
   * found.
   */
  long backward(Supplier<VerdictProbe> probes, long from, long floor) {
    try {
      for (long before = Math.min(from, log.end()); ; ) {
        VerdictProbe probe = probes.get();
        Optional<LogRange> range = log.previousRange(probe, before);
        if (range.isEmpty() || range.get().end() <= floor) {
          return 0;
        }
        before = range.get().start().count();
        if (!read(Math.max(Math.max(before, floor), log.first()), range.get().end(), probe)) {
          return range.get().end();
        }
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Where the first block begins that has a verdict of that epoch or a later one. */
  static long firstReaching(LogPartition log, long epoch, BooleanSupplier mayGoOn) {
    var probe = new VerdictProbe(Set.of(Verdict.values()), epoch, Long.MAX_VALUE);
    try {
      long next = log.first();
      while (mayGoOn.getAsBoolean()) {
        next = Math.max(next, log.nextRange(probe, next, log.end()).start().count());
        List<StoredBlock> blocks = log.read(next, READ_BYTES);
        for (StoredBlock block : blocks) {
          if (new VerdictBlock(block.bytes()).newestEpoch() >= epoch) {
            return block.first();
          }
          next = block.end();
        }
        if (blocks.isEmpty()) {
          break;
        }
      }
      return next;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private boolean read(long from, long end, VerdictProbe probe) throws IOException {
    for (long next = from; next < end; ) {
      if (!mayGoOn.getAsBoolean()) {
        return false;
      }
      List<StoredBlock> blocks = log.read(next, READ_BYTES);
      for (StoredBlock block : blocks) {
        if (block.first() < end) {
          atBlock.accept(block.first());
          new VerdictBlock(block.bytes())
              .replay(
                  (node, epoch, kind) ->
                      wanted.isWanted(node, epoch, kind) && probe.covers(epoch, kind),
                  sink);
        }
      }
      next = blocks.isEmpty() ? end : blocks.getLast().end();
    }
    return true;
  }
}
