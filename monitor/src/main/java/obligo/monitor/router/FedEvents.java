package obligo.monitor.router;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** The events that one rendezvous has been fed, in blocks of epochs that can be dropped whole. */
final class FedEvents {
  private static final int LEAST_BLOCK_EPOCHS = 16;

  private record Block(long number, FingerprintTable table) {}

  private final long blockEpochs;

  /** In ascending order. Nearly all that is added or looked for is near the end. */
  private final List<Block> blocks = new ArrayList<>();

  private final IntArrayList found = new IntArrayList();
  private long first;

  FedEvents(long lookBack) {
    blockEpochs = Math.max(LEAST_BLOCK_EPOCHS, lookBack / 2);
  }

  /** One that is older than all that is held is not kept, but can still be a candidate. */
  FedEvent add(int node, long digest, int bits, long epoch, long number) {
    FingerprintTable table =
        epoch < first ? new FingerprintTable(FedEvent.WORDS, 1) : tableOf(epoch / blockEpochs);
    return new FedEvent(table, FedEvent.add(table, node, digest, bits, epoch, number));
  }

  /** Gives each event in these epochs that may have this key. */
  void forEachFit(long digest, int bits, long from, long to, Consumer<FedEvent> visitor) {
    for (int at = blocks.size() - 1; at >= 0; at--) {
      Block block = blocks.get(at);
      if ((block.number + 1) * blockEpochs <= from) {
        break;
      }
      if (block.number * blockEpochs <= to) {
        block.table.find(digest, bits, found);
        for (int i = 0; i < found.size(); i++) {
          var event = new FedEvent(block.table, found.getInt(i));
          if (event.epoch() >= from && event.epoch() <= to) {
            visitor.accept(event);
          }
        }
      }
    }
  }

  /** Reads the start of what a search in the latest blocks will. */
  long prefetch(long digest, int latest) {
    long sum = 0;
    for (int at = Math.max(0, blocks.size() - latest); at < blocks.size(); at++) {
      sum += blocks.get(at).table.prefetch(digest);
    }
    return sum;
  }

  /** Forgets what is older than this epoch. Returns the first epoch still held. */
  long forgetBefore(long epoch) {
    while (!blocks.isEmpty() && endOfOldest() <= epoch) {
      first = endOfOldest();
      blocks.removeFirst();
    }
    return first;
  }

  /** The epoch after its oldest block. It must have one. */
  long endOfOldest() {
    return (blocks.getFirst().number + 1) * blockEpochs;
  }

  long bytes() {
    long bytes = 0;
    for (Block block : blocks) {
      bytes += block.table.bytes();
    }
    return bytes;
  }

  private FingerprintTable tableOf(long number) {
    int at = blocks.size();
    while (at > 0 && blocks.get(at - 1).number > number) {
      at--;
    }
    if (at > 0 && blocks.get(at - 1).number == number) {
      return blocks.get(at - 1).table;
    }
    int expected =
        at == 0 || blocks.get(at - 1).number < number - 1 ? 0 : blocks.get(at - 1).table.size();
    var table = new FingerprintTable(FedEvent.WORDS, expected + expected / 4);
    blocks.add(at, new Block(number, table));
    return table;
  }
}
