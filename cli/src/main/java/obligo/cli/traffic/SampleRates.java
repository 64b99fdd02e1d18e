package obligo.cli.traffic;

import static java.util.stream.Collectors.toMap;

import java.io.IOException;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import obligo.cli.trace.Trace;
import obligo.formats.Vocabulary;
import obligo.language.WorkloadFolder;
import obligo.model.Batch;
import obligo.model.EpochOffset;

/**
 * What the beginning of a folder's trace says of the load.
 *
 * @param eventsPerSecond by the node's name. A node with no file has a rate of 0
 */
public record SampleRates(Map<String, Double> eventsPerSecond) {
  private static final int MOST_EPOCHS = 100;

  /** A shorter sample counts as this long, so that a few large batches make no node busy. */
  private static final int LEAST_EPOCHS = 10;

  private static final double EPOCHS_PER_SECOND = 10;

  public static SampleRates of(WorkloadFolder folder) throws IOException {
    List<String> nodes = folder.topology().nodes();

    var vocabulary = new Vocabulary(folder.ruleSet().schema(), folder.topology(), true);
    try (var files = new Trace(folder, vocabulary, EpochOffset.NONE)) {
      List<Iterator<Batch>> ledgers = files.ledgers();
      return new SampleRates(
          IntStream.range(0, nodes.size())
              .parallel()
              .boxed()
              .collect(toMap(nodes::get, node -> rateOf(ledgers.get(node)))));
    }
  }

  private static double rateOf(Iterator<Batch> batches) {
    long events = 0;
    long epochs = 0;
    while (epochs < MOST_EPOCHS && batches.hasNext()) {
      Batch batch = batches.next();
      events += batch.events().size();
      epochs += batch.next().epoch() - batch.epoch();
    }
    return events * EPOCHS_PER_SECOND / Math.max(LEAST_EPOCHS, epochs);
  }
}
