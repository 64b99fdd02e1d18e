package obligo.cli.alert;

import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import obligo.formats.Json;
import obligo.golden.Installed;
import obligo.node.deployment.Machine;
import obligo.node.deployment.PortPlan;
import org.jspecify.annotations.Nullable;

/** Alertmanager itself, with the configuration in ops/ but no receivers. */
final class RealAlertmanager implements AutoCloseable {
  private final Path program = Installed.program("alertmanager", "prometheus-alertmanager");
  private final Path folder;
  private final String address;
  private @Nullable Process process;

  /** Skips the test if Alertmanager is not installed. */
  RealAlertmanager(Path folder) {
    this.folder = folder;
    // A port from the kernel's own range could go to an outgoing connection before it starts.
    address = "127.0.0.1:" + PortPlan.free().next(Machine.LOCAL).http();
  }

  String url() {
    return "http://" + address;
  }

  void start() throws IOException {
    String shipped = Files.readString(Path.of("../ops/alertmanager.yml"));
    Path config =
        Files.writeString(
            folder.resolve("alertmanager.yml"), shipped.replaceAll(" +webhook_configs: .*", ""));
    process =
        new ProcessBuilder(
                program.toString(),
                "--config.file=" + config,
                "--storage.path=" + folder.resolve("alertmanager"),
                "--web.listen-address=" + address,
                "--cluster.listen-address=",
                "--log.level=error")
            .redirectError(ProcessBuilder.Redirect.INHERIT)
            .start();
  }

  /** Those that are firing, or none while it does not answer. */
  List<Json> alerts(String name) {
    URI url = URI.create(url() + "/api/v2/alerts?filter=alertname%3D" + name);
    try (InputStream body = url.toURL().openStream()) {
      return Json.parse(new String(body.readAllBytes(), StandardCharsets.UTF_8)).elements();
    } catch (IOException notYet) {
      return List.of();
    }
  }

  void kill() {
    if (process != null) {
      process.destroyForcibly().onExit().join();
    }
  }

  @Override
  public void close() {
    kill();
  }
}
