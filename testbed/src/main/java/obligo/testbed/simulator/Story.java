package obligo.testbed.simulator;

import java.io.IOException;
import java.io.OutputStream;
import java.io.PrintStream;
import java.nio.file.Files;
import java.nio.file.Path;
import obligo.formats.BatchJson;
import obligo.formats.EventJson;
import obligo.formats.TopologyJson;
import obligo.formats.Vocabulary;
import obligo.model.Batch;
import obligo.model.Event;
import obligo.testbed.oracle.RandomCase;

/** Tells a scenario to someone who has to debug it. */
final class Story {
  private final Scenario scenario;
  private final RandomCase workload;
  private final Vocabulary vocabulary;

  Story(Scenario scenario) {
    this.scenario = scenario;
    this.workload = scenario.workload();
    this.vocabulary = new Vocabulary(workload.compile().schema(), workload.topology());
  }

  /** Leaves out the batches that only seal an empty epoch. */
  void tell(PrintStream out) {
    out.printf(
        "epoch e ends at %d + %d * (e + 1) ms; groups %s%n%s%n%s%n",
        Ledger.START_MS,
        Ledger.EPOCH_MS,
        workload.topology().groups(),
        scenario.trouble().setup(),
        scenario.trouble().weather());
    scenario.trouble().faults().forEach(out::println);
    workload.rules().forEach(out::println);
    for (Operators.Change change : scenario.changes()) {
      out.printf(
          "at %d ms, a change to groups %s and%n",
          change.atMs(), change.rules().topology().groups());
      change.rules().rules().forEach(out::println);
    }
    for (int node = 0; node < workload.batches().size(); node++) {
      for (Batch batch : workload.batches().get(node)) {
        String news = newsOf(batch);
        if (!news.isEmpty()) {
          out.printf("  %s, epoch %d:%s%n", vocabulary.nodeName(node), batch.epoch(), news);
        }
      }
    }
  }

  private String newsOf(Batch batch) {
    var news = new StringBuilder();
    var format = new EventJson(vocabulary);
    for (int i = 0; i < batch.events().size(); i++) {
      Event event = batch.events().get(i);
      if (!event.equals(Event.UNDECLARED)) {
        news.append(" #").append(batch.offset() + i).append(format.members(event));
      }
    }
    return news.append(batch.end() == Batch.End.GAP ? " gap" : "")
        .append(batch.through() > batch.epoch() ? " through " + batch.through() : "")
        .append(batch.restate() ? " restate" : "")
        .append(batch.close() ? " close after " + batch.end() : "")
        .toString();
  }

  /** Writes the rules and the trace as a workload folder. */
  void write(Path folder) throws IOException {
    Path trace = Files.createDirectories(folder.resolve("trace"));
    Files.writeString(folder.resolve("topology.json"), TopologyJson.toText(workload.topology()));
    Files.writeString(folder.resolve("rules.obl"), workload.rulesText());
    var format = new BatchJson(vocabulary);
    for (int node = 0; node < workload.batches().size(); node++) {
      try (OutputStream out =
          Files.newOutputStream(trace.resolve(vocabulary.nodeName(node) + ".jsonl"))) {
        for (Batch batch : workload.batches().get(node)) {
          format.write(node, batch, out);
        }
      }
    }
  }
}
