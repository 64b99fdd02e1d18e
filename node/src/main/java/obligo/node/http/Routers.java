package obligo.node.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.util.Optional;
import obligo.formats.Json;
import obligo.node.host.Host;
import obligo.node.report.ReportJson;
import obligo.node.report.RouterSetting;

/** Shows and changes how many lanes each hub has. */
final class Routers {
  private static final int MAX_BODY_BYTES = 1 << 10;

  private final Host host;
  private final Rulebooks atTheLeader;

  Routers(Host host, Rulebooks atTheLeader) {
    this.host = host;
    this.atTheLeader = atTheLeader;
  }

  void show(Request request) throws IOException {
    atTheLeader.serve(
        request, null, _ -> answer(request, host.controlLog().orElseThrow().state().lanes()));
  }

  void change(Request request) throws IOException {
    String body = new String(request.body(MAX_BODY_BYTES, "the body may have 1 KiB"), UTF_8);
    int lanes = RouterSetting.parseLanes(Json.parse(body).get("lanes").text());
    atTheLeader.serve(
        request,
        body,
        _ -> {
          Optional<String> whyNot = host.controlLog().orElseThrow().setLanes(lanes);
          if (whyNot.isPresent()) {
            throw Problem.unavailable(whyNot.get());
          }
          answer(request, lanes);
        });
  }

  private void answer(Request request, int lanes) throws IOException {
    request.json(ReportJson.write(RouterSetting.of(host.cluster().layout().partitions(), lanes)));
  }
}
