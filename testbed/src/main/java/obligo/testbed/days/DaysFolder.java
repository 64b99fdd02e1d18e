package obligo.testbed.days;

import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import obligo.formats.BatchJson;
import obligo.formats.TopologyJson;
import obligo.formats.Vocabulary;
import obligo.language.Rules;
import obligo.model.BadInput;
import obligo.model.Batch;
import obligo.model.Topology;

/** Writes {@code meridian-days} as a workload folder, with its right verdicts. */
final class DaysFolder {
  private DaysFolder() {}

  static void write(MeridianDays days, Path folder) throws IOException {
    if (Files.exists(folder.resolve("trace")) || Files.exists(folder.resolve("rules.obl"))) {
      throw new BadInput(folder + " already holds a workload; remove it, or name another folder");
    }
    Topology topology = days.topology();
    Path trace = Files.createDirectories(folder.resolve("trace"));
    Files.writeString(folder.resolve("topology.json"), TopologyJson.toText(topology) + "\n");
    Files.writeString(folder.resolve("rules.obl"), days.rulesText());
    var json =
        new BatchJson(new Vocabulary(Rules.compile(days.rulesText(), topology).schema(), topology));
    for (int node = 0; node < topology.nodes().size(); node++) {
      Path file = trace.resolve(topology.nodes().get(node) + ".jsonl");
      try (OutputStream out = new BufferedOutputStream(Files.newOutputStream(file))) {
        writeTrace(days, node, json, out);
      }
    }
    writeVerdicts(days, folder.resolve("expected.jsonl"));
  }

  private static void writeTrace(MeridianDays days, int node, BatchJson json, OutputStream out)
      throws IOException {
    long next = 0;
    for (int step = 0; step <= days.steps(); step++) {
      boolean isEnd = step == days.steps();
      var batch =
          isEnd
              ? Batch.sealed(days.lastEpoch(), List.of())
              : Batch.sealed(days.epochOf(step), days.eventsOf(step).get(node));
      if (isEnd || !batch.events().isEmpty()) {
        for (long through; next < batch.epoch(); next = through + 1) {
          through = Math.min(batch.epoch() - 1, next + DaysRun.MOST_EPOCHS_A_BATCH);
          json.write(
              node, new Batch(next, 0, List.of(), Batch.End.SEAL, through, false, false), out);
        }
        json.write(node, batch, out);
        next = batch.epoch() + 1;
      }
    }
  }

  private static void writeVerdicts(MeridianDays days, Path file) throws IOException {
    List<String> names = days.topology().nodes();
    try (var out = Files.newBufferedWriter(file)) {
      for (int step = 0; step < days.steps(); step++) {
        for (int region = 0; region < days.regions(); region++) {
          for (int index = 0; index < days.holdsAt(region, step); index++) {
            MeridianDays.Hold hold = days.hold(region, step, index);
            for (DaysRule rule : days.rules()) {
              if (hold.triggers(rule)) {
                out.write(
                    "{\"rule\": \"%s\", \"node\": \"%s\", \"epoch\": %d, \"index\": %d, \"verdict\": \"%s\"}\n"
                        .formatted(
                            rule.name(),
                            names.get(region),
                            days.epochOf(step),
                            index,
                            hold.outcome(rule).isMet() ? "met" : "broken"));
              }
            }
          }
        }
      }
    }
  }
}
