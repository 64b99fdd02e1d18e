package obligo.cli.report;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Locale;
import java.util.Optional;
import obligo.formats.Json;
import obligo.model.BadInput;
import obligo.node.baseline.Baseline;
import obligo.node.deployment.Settings.JournalMode;
import tools.jackson.core.JsonGenerator;

/** A run's traffic as shares of central forwarding. The four are always given together. */
public record Report(JournalMode journal, long instances, Baseline baseline, Traffic traffic) {
  /** Better to learn this before a run than after it. */
  public static void requireWritable(Path file) {
    Path folder = file.toAbsolutePath().resolveSibling("");
    if (Files.isDirectory(file) || !Files.isDirectory(folder) || !Files.isWritable(folder)) {
      throw new BadInput("cannot write " + file + "; name a file in a folder that exists");
    }
  }

  /** Of monitoring traffic. It is 0 if there were no events. */
  public double bytesAnEvent() {
    return baseline.events() == 0 ? 0 : share(traffic.monitoringBytes(), baseline.events());
  }

  public double messageShare() {
    return share(traffic.messages(), baseline.events());
  }

  public double byteShare() {
    return share(traffic.monitoringBytes(), baseline.centralBytes());
  }

  public double totalShare() {
    return share(traffic.monitoringBytes() + traffic.copyBytes(), baseline.centralBytes());
  }

  public double leanShare() {
    return share(traffic.monitoringBytes(), baseline.leanCentralBytes());
  }

  /** The shares in one line. */
  public String shares() {
    return String.format(
        Locale.ROOT,
        "bytes %.1f%%, messages %.2f%%, total %.1f%%, lean %.1f%% (journal %s)",
        100 * byteShare(),
        100 * messageShare(),
        100 * totalShare(),
        100 * leanShare(),
        journalName());
  }

  /** Writes it with the traffic of its steady part, if that was measured. */
  public void save(Path file, Optional<Report> steady) throws IOException {
    String text =
        Json.write(
            out -> {
              writeMembers(out.writeStartObject());
              steady.ifPresent(
                  part ->
                      part.writeTraffic(out.writeObjectPropertyStart("steady")).writeEndObject());
              out.writeEndObject();
            });
    Files.writeString(file, text + "\n");
  }

  /** Writes into an open object. A share with nothing to divide by is null. */
  public JsonGenerator writeMembers(JsonGenerator out) {
    return writeTraffic(
        out.writeStringProperty("journal", journalName())
            .writeNumberProperty("instances", instances));
  }

  private JsonGenerator writeTraffic(JsonGenerator out) {
    out.writeNumberProperty("events", baseline.events())
        .writeNumberProperty("messages", traffic.messages())
        .writeNumberProperty("monitoring_bytes", traffic.monitoringBytes())
        .writeNumberProperty("copy_bytes", traffic.copyBytes())
        .writeNumberProperty("central_bytes", baseline.centralBytes())
        .writeNumberProperty("lean_central_bytes", baseline.leanCentralBytes());
    writeShare(out, "message_share", messageShare());
    writeShare(out, "byte_share", byteShare());
    writeShare(out, "total_share", totalShare());
    writeShare(out, "lean_share", leanShare());
    return out;
  }

  private static void writeShare(JsonGenerator out, String name, double share) {
    if (Double.isNaN(share)) {
      out.writeNullProperty(name);
    } else {
      out.writeNumberProperty(name, Math.round(share * 1e6) / 1e6);
    }
  }

  private String journalName() {
    return journal.name().toLowerCase(Locale.ROOT);
  }

  private static double share(long part, long whole) {
    return whole == 0 ? Double.NaN : (double) part / whole;
  }
}
