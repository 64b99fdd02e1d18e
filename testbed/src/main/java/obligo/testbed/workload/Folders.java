package obligo.testbed.workload;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.IntStream;
import obligo.formats.EventJson;
import obligo.formats.Json;
import obligo.formats.TopologyJson;
import obligo.formats.Vocabulary;

/** Writes a workload out as a workload folder. */
public final class Folders {
  private Folders() {}

  /** The topology and the rules, which are all that a cluster needs. */
  public static void writeRules(Meridian workload, Path folder) throws IOException {
    Files.createDirectories(folder);
    Files.writeString(
        folder.resolve("topology.json"), TopologyJson.toText(workload.topology()) + "\n");
    Files.writeString(folder.resolve("rules.obl"), workload.rulesText());
  }

  /** Runs {@code whenNodeDone} after each node's file, on any thread. */
  public static void writeTrace(Meridian workload, Path folder, Runnable whenNodeDone)
      throws IOException {
    Path trace = Files.createDirectories(folder.resolve("trace"));
    IntStream.range(0, workload.sizing().nodes())
        .parallel()
        .forEach(
            node -> {
              writeNode(workload, node, trace);
              whenNodeDone.run();
            });
  }

  /** One epoch of a node's trace, payloads included. */
  public static String line(Meridian workload, int node, int epoch) {
    var format = new EventJson(new Vocabulary(workload.rules().schema(), workload.topology()));
    Ledger ledger = workload.ledger(node);
    IntStream.range(0, epoch).forEach(_ -> ledger.next());
    return Json.write(
        out -> ledger.next().write(workload.topology().nodes().get(node), format, out));
  }

  private static void writeNode(Meridian workload, int node, Path trace) {
    String name = workload.topology().nodes().get(node);
    var format = new EventJson(new Vocabulary(workload.rules().schema(), workload.topology()));
    Ledger ledger = workload.ledger(node);
    try (var file = Files.newBufferedWriter(trace.resolve(name + ".jsonl"))) {
      for (int epoch = 0; epoch < workload.sizing().epochs(); epoch++) {
        file.append(Json.write(out -> ledger.next().write(name, format, out))).append('\n');
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
