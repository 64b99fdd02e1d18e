package obligo.cli.deploy;

import static java.util.stream.Collectors.toMap;

import java.io.IOException;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import obligo.formats.Vocabulary;
import obligo.language.TraceFiles;
import obligo.language.WorkloadFolder;
import obligo.model.Batch;

/** Reads each node's rate from the beginning of a folder's trace. */
final class SampleRates {
  private static final int MOST_EPOCHS = 100;

  /** A shorter sample counts as this long, so that a few large batches make no node busy. */
  private static final int LEAST_EPOCHS = 10;

  private static final double EPOCHS_PER_SECOND = 10;

  private SampleRates() {}

  /** In events a second, by the node's name. A node with no file has a rate of 0. */
  static Map<String, Double> of(WorkloadFolder folder) throws IOException {
    var vocabulary = new Vocabulary(folder.ruleSet().schema(), folder.topology(), true);
    try (var files = new TraceFiles(folder, vocabulary)) {
      List<Iterator<Batch>> ledgers = files.ledgers();
      return IntStream.range(0, ledgers.size())
          .parallel()
          .boxed()
          .collect(toMap(folder.topology().nodes()::get, node -> rate(ledgers.get(node))));
    }
  }

  private static double rate(Iterator<Batch> batches) {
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
