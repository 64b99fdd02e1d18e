package obligo.cli.alert;

import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import obligo.client.Endpoints;
import obligo.client.Operator;
import obligo.client.Unavailable;
import obligo.node.report.ReportJson;
import obligo.node.watch.Overview;

/** Gets the overview from one process for as long as that one answers. For one thread. */
final class Lookout {
  /** An overview is slowest when it matters: it waits for every process that is silent. */
  private static final Duration SILENCE = Duration.ofSeconds(15);

  private static final int MOST_TRIES = 4;

  private final Endpoints cluster;
  private final List<URI> processes;

  Lookout(Endpoints cluster) {
    this.cluster = cluster.withPatience(Duration.ZERO);
    this.processes = new ArrayList<>(cluster.urls());
  }

  /** Throws {@link Unavailable} if several processes in a row fail. */
  Overview overview() {
    for (int tries = 1; ; tries++) {
      try {
        var operator = new Operator(cluster.at(List.of(processes.getFirst())));
        return ReportJson.read(operator.get("/v1/overview", SILENCE), Overview.class);
      } catch (Unavailable e) {
        // Neighbours in the list share a site, and so their fate.
        URI failed = processes.removeFirst();
        Collections.shuffle(processes);
        processes.add(failed);
        if (tries == MOST_TRIES) {
          throw e;
        }
      }
    }
  }
}
