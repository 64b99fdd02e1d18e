package obligo.cli.operate;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.net.URLEncoder;
import java.time.Duration;
import java.util.StringJoiner;
import java.util.function.Function;
import obligo.cli.ConnectionOptions;
import obligo.client.Operator;
import obligo.node.report.ReportJson;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** What {@code explain} and {@code find} share: a cluster to ask, and a query to put to it. */
final class InquiryOptions {
  /** The cluster waits a while for nodes that do not answer. */
  private static final Duration SILENCE = Duration.ofSeconds(30);

  @Mixin ConnectionOptions cluster = new ConnectionOptions();

  @Option(names = "--json", description = "Print the answer as JSON.")
  boolean json;

  private final StringJoiner query = new StringJoiner("&", "?", "");

  InquiryOptions with(String parameter, @Nullable Object value) {
    if (value != null) {
      query.add(parameter + "=" + URLEncoder.encode(value.toString(), UTF_8));
    }
    return this;
  }

  <R extends Record> void print(String path, Class<R> type, Function<R, String> text)
      throws IOException {
    String answer = new Operator(cluster.endpoints()).get(path + query, SILENCE);
    System.out.print(json ? answer.strip() + "\n" : text.apply(ReportJson.read(answer, type)));
  }

  /** Prints an answer that was worked out here. */
  <R extends Record> void print(R answer, Function<R, String> text) {
    System.out.print(json ? ReportJson.write(answer).strip() + "\n" : text.apply(answer));
  }
}
