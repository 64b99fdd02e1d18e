package obligo.monitor.protocol;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import obligo.verdicts.coding.Coder;

/**
 * The two ends of one direction of a session. Each keeps what it learns from message to message.
 */
final class RoundTrip {
  static final int NODES = 40;

  final MessageModel writer = new MessageModel(NODES);
  final MessageModel reader = new MessageModel(NODES);

  /** The length of all messages so far. */
  long bytes;

  /** Writes one message, and then reads all of it. */
  void carry(Runnable write, Runnable read) {
    Coder out = Coder.writer();
    writer.begin(out);
    write.run();
    byte[] message = out.finish();
    bytes += message.length;
    Coder in = Coder.reader(message);
    reader.begin(in);
    read.run();
    in.expectEnd();
  }

  /** Sends values in messages of ten, and returns what was read. */
  <T> List<T> carry(List<T> values, Consumer<T> write, Supplier<T> read) {
    List<T> received = new ArrayList<>();
    for (int from = 0; from < values.size(); from += 10) {
      List<T> some = values.subList(from, Math.min(values.size(), from + 10));
      carry(() -> some.forEach(write), () -> some.forEach(_ -> received.add(read.get())));
    }
    return received;
  }
}
