package obligo.node;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import com.networknt.schema.SchemaRegistry;
import com.networknt.schema.SpecificationVersion;
import io.swagger.v3.parser.OpenAPIV3Parser;
import java.io.IOException;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;
import obligo.node.security.Grant;
import obligo.sources.topics.TopicPost;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;
import tools.jackson.dataformat.yaml.YAMLMapper;

/** Holds the description that a process serves against what that process does. */
@Timeout(120)
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class OpenApiTest {
  private static final JsonMapper JSON = new JsonMapper();

  /** For each {@code x-role}, the tokens that must be refused. */
  private static final Map<String, List<String>> REFUSED =
      Map.of(
          "anyone", List.of(),
          "token", List.of("unknown"),
          "ledger", List.of("unknown", "another node's ledger", "reader"),
          "reader", List.of("unknown", "another node's ledger"),
          "operator", List.of("unknown", "another node's ledger", "reader"));

  /** A request, as the description gives it. */
  record Operation(String method, String template, JsonNode description) {
    /** With the example of each parameter. */
    String path() {
      String path = template;
      for (JsonNode parameter : parameters("path").toList()) {
        path = path.replace("{" + text(parameter, "name") + "}", text(parameter, "example"));
      }
      return path;
    }

    String target() {
      return parameters("query")
          .filter(parameter -> parameter.has("example"))
          .map(parameter -> text(parameter, "name") + "=" + text(parameter, "example"))
          .collect(joining("&", path() + "?", ""));
    }

    String body() {
      return description.path("requestBody").findPath("example").toString();
    }

    private Stream<JsonNode> parameters(String in) {
      return description.path("parameters").valueStream().filter(p -> text(p, "in").equals(in));
    }

    @Override
    public String toString() {
      return method + " " + path();
    }
  }

  private LocalServers cluster;
  private LocalServers withSources;
  private final Map<String, String> twinTokens = new HashMap<>();
  private String ledgerOfA;
  private String served;
  private JsonNode document;
  private Map<String, String> tokens;

  @BeforeAll
  void start(@TempDir Path folder, @TempDir Path another) throws IOException {
    cluster = Scene.start(folder);
    withSources =
        LocalServers.withSources(
            another,
            """
        {'from': 'http', 'at': 'a', 'time': 'arrival'},
        {'from': 'http', 'at': 'c', 'time': '/ts', 'writers': ['web-1'], 'exact': true},
        {'from': 'kafka', 'at': 'b', 'topic': 't', 'properties': 'k.properties', 'time': 'record', 'lateness': '1s'}
        """,
            "'sinks': [{'to': 'kafka', 'topic': 'verdicts', 'properties': 'k.properties'}], ");
    served = cluster.get("a", "/openapi.yaml").body();
    document = new YAMLMapper().readTree(served);
    // Clients must allow for more fields, but here a field that is not described is a mistake.
    forbidOtherFields(document);
    tokens =
        Map.of(
            "unknown", "guess",
            "another node's ledger", cluster.secrets.tokens().issue(new Grant.Ledger("c")),
            "reader", cluster.secrets.tokens().issue(new Grant.Reader()));
    twinTokens.put(cluster.token, withSources.token);
    for (String token : tokens.values()) {
      Optional<Grant> grant = cluster.secrets.tokens().check(token);
      if (grant.isPresent()) {
        twinTokens.put(token, withSources.secrets.tokens().issue(grant.get()));
      }
    }
    ledgerOfA = withSources.secrets.tokens().issue(new Grant.Ledger("a"));
    withSources.startAll();
  }

  @AfterAll
  void stop() {
    cluster.close();
    withSources.close();
  }

  List<Operation> operations() {
    return document
        .get("paths")
        .propertyStream()
        .flatMap(
            path ->
                path.getValue()
                    .propertyStream()
                    .map(
                        method ->
                            new Operation(
                                method.getKey().toUpperCase(Locale.ROOT),
                                path.getKey(),
                                method.getValue())))
        .toList();
  }

  @Test
  void itIsValidOpenApi() {
    assertThat(new OpenAPIV3Parser().readContents(served).getMessages()).isEmpty();
  }

  @Test
  void everyRouteIsDescribed() {
    assertThat(cluster.server("a").api().requests())
        .filteredOn(route -> operations().stream().noneMatch(o -> o.toString().matches(route)))
        .as("routes that openapi.yaml lacks")
        .isEmpty();
  }

  @ParameterizedTest
  @MethodSource("operations")
  void itsExampleSucceedsAsDescribed(Operation operation) {
    check(
        operation, send(operation, "a", exampleOf(operation), cluster.token), successOf(operation));
  }

  /** No deployment could be an example for every cluster. */
  private String exampleOf(Operation operation) {
    return operation.template.equals("/v1/deployment")
        ? JSON.readTree(cluster.file).toString()
        : operation.body();
  }

  /** This cluster has no site to lose. {@link LostSiteTest} has. */
  private static int successOf(Operation operation) {
    return operation.description.has("x-needs-three-sites") ? 400 : 200;
  }

  @ParameterizedTest
  @MethodSource("operations")
  void itTakesJustTheRolesThatItSays(Operation operation) {
    String role = text(operation.description, "x-role");
    assertThat(operation.description.has("security")).isEqualTo(role.equals("anyone"));
    List<String> refused = Objects.requireNonNull(REFUSED.get(role));
    tokens.forEach(
        (holder, token) -> {
          int status =
              !refused.contains(holder)
                  ? successOf(operation)
                  : holder.equals("unknown") ? 401 : 403;
          check(operation, send(operation, "a", exampleOf(operation), token), status);
        });
  }

  @Test
  void aLedgerIsRefusedAsDescribed() {
    Operation batches = operation("/v1/batches");
    String skipping = "{\"node\":\"a\",\"epoch\":500}";

    check(batches, send(batches, "log-0", skipping, cluster.token), 307);
    check(batches, send(batches, "a", "{", cluster.token), 400);
    check(batches, send(batches, "a", skipping, cluster.token), 409);
    check(batches, send(batches, "a", " ".repeat(17 << 20), cluster.token), 413);
    assertValid(batches.description.get("requestBody").findPath("schema"), batches.body());
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"\"ned\":\"more\"", "\"offset\":-1", "\"offset\":2147483648", "\"through\":-1"})
  void aBatchThatTheServerRefusesDoesNotFitTheDescription(String member) {
    Operation batches = operation("/v1/batches");
    String batch = "{\"node\":\"a\",\"epoch\":0," + member + "}";
    JsonNode asServed = new YAMLMapper().readTree(served);

    check(batches, send(batches, "a", batch, cluster.token), 400);
    assertThat(errorsOf(asServed, asServed.at("/components/schemas/Batch"), batch)).isNotEmpty();
  }

  @Test
  void aProcessOfTheLogReportsAsDescribed() {
    for (String path : List.of("/v1/process", "/v1/process?counters=true")) {
      check(operation("/v1/process"), cluster.get("log-0", path), 200);
    }
  }

  @Test
  void aSourceReportsAsDescribed() {
    for (String path : List.of("/v1/process", "/v1/status", "/v1/overview")) {
      Await.until("it is there", () -> withSources.get("a", path).body().contains("sealed_until"));
      check(operation(path), withSources.get("a", path), 200);
    }
  }

  private Operation operation(String template) {
    return operations().stream().filter(o -> o.template.equals(template)).findAny().orElseThrow();
  }

  private HttpResponse<String> send(Operation operation, String to, String body, String token) {
    LocalServers servers = cluster;
    var bytes = HttpRequest.BodyPublishers.ofString(body);
    if (operation.template.endsWith("/topic")) {
      to = "b";
      bytes = HttpRequest.BodyPublishers.ofByteArray(TopicPost.saying("").toBytes());
    } else if (operation.template.startsWith("/v1/sinks")) {
      to = "log-0";
    }
    if (operation.template.matches(".*/(events|topic|skip|passed-over|sinks/.*|writers/.*)")) {
      servers = withSources;
      boolean isOwnLedger =
          operation.path().startsWith("/v1/nodes/c/")
              && token.equals(tokens.get("another node's ledger"));
      token = isOwnLedger ? ledgerOfA : twinTokens.getOrDefault(token, token);
    }
    return servers.send(
        servers.request(to, operation.target(), token).method(operation.method, bytes));
  }

  private void check(Operation operation, HttpResponse<String> answer, int status) {
    assertThat(answer.statusCode()).as(operation + ": " + answer.body()).isEqualTo(status);
    JsonNode responses = operation.description.get("responses");
    JsonNode response =
        responses.path(responses.has("" + status) ? "" + status : status / 100 + "XX");
    if (response.has("$ref")) {
      response = document.at(text(response, "$ref").substring(1));
    }
    for (String header : response.path("headers").propertyNames()) {
      assertThat(answer.headers().firstValue(header)).as(header).isPresent();
    }
    String type = answer.headers().firstValue("Content-Type").orElseThrow().replaceAll(";.*", "");
    assertThat(response.path("content").propertyNames()).contains(type);
    JsonNode schema = response.get("content").get(type).path("schema");
    assertThat(answer.body()).isNotEmpty();
    if (type.endsWith("ndjson")) {
      answer.body().lines().forEach(line -> assertValid(schema, line));
    } else if (type.endsWith("json")) {
      assertValid(schema, answer.body());
    }
  }

  private void assertValid(JsonNode schema, String json) {
    assertThat(errorsOf(document, schema, json)).as(json).isEmpty();
  }

  private static List<?> errorsOf(JsonNode document, JsonNode schema, String json) {
    ObjectNode whole = (ObjectNode) schema.deepCopy();
    whole.set("components", document.get("components"));
    return SchemaRegistry.withDefaultDialect(SpecificationVersion.DRAFT_2020_12)
        .getSchema(whole)
        .validate(JSON.readTree(json));
  }

  private static void forbidOtherFields(JsonNode node) {
    node.forEach(OpenApiTest::forbidOtherFields);
    if (node instanceof ObjectNode schema
        && schema.has("properties")
        && !schema.has("additionalProperties")) {
      schema.put("additionalProperties", false);
    }
  }

  private static String text(JsonNode node, String name) {
    return node.get(name).asString();
  }
}
