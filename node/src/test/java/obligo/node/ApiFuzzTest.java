package obligo.node;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.Socket;
import java.net.SocketException;
import java.net.URLEncoder;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import obligo.formats.BatchBytes;
import obligo.formats.BatchJson;
import obligo.formats.BatchRequest;
import obligo.formats.Json;
import obligo.formats.SchemaJson;
import obligo.formats.Vocabulary;
import obligo.golden.Mutations;
import obligo.model.BadInput;
import obligo.model.Batch;
import obligo.model.Event;
import obligo.node.deployment.Deployment;
import obligo.node.deployment.Settings;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Sends damaged requests to running processes. None may get a 500 or go unanswered, and a batch
 * that is refused saves nothing. A 429 or 503 is allowed, since the lead of the log may move.
 */
@Timeout(600)
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class ApiFuzzTest {
  private static final String RULES =
      "event ask(id: int, u: uuid, ok: bool, to: node, t: text) event reply(id: int)"
          + " state open(id) from ask to reply"
          + " rule answered on q: ask at all expect eventually[0,2] reply(id == q.id) at q.to";
  private static final String ASK =
      "{'type':'ask','id':7,'u':'00000000-0000-0000-0000-000000000001','ok':true,'to':'b','t':'x'}";

  /** A string, a number, a word, or a list or object with no others in it. */
  private static final Pattern VALUE =
      Pattern.compile("(?<=[:\\[,])(\"[^\"]*\"(?!:)|-?[0-9]+|true|[\\[{][^\\[\\]{}]*[\\]}])");

  private static final List<String> ODD_VALUES =
      List.of(
          ("null true 0 -1 1.5 1e400 2147483647 -2147483648 9223372036854775807 "
                  + "-9223372036854775808 99999999999999999999 '' 'a' 'id' 'ask' 'open' 'to' 'u' 'LESS' "
                  + "'\\ud800' [] [null] ['1','2'] [[]] {} {'type':'ask'}")
              .replace('\'', '"')
              .split(" ", -1));

  private LocalServers cluster;
  private Vocabulary vocabulary;

  @BeforeAll
  void start(@TempDir Path folder) throws IOException {
    Settings settings = Settings.DEFAULT.withJournal(Settings.JournalMode.LOCAL);
    cluster = new LocalServers(folder, settings, RULES).startAll();
    vocabulary = SchemaJson.fromText(cluster.get("a", "/v1/schema").body());
    String batch = "{'node':'a','epoch':0,'through':5,'events':[" + ASK + "]}";
    assertThat(cluster.postToLeader(batch).statusCode()).isEqualTo(200);
  }

  @AfterAll
  void stop() {
    cluster.close();
  }

  @Test
  void binaryBatches() {
    var mutations = new Mutations();
    var form = new BatchRequest(vocabulary);
    String json = "{'node':'c','epoch':0,'events':[%s,{'type':'reply','id':7}]}".formatted(ASK);
    List<Event> events = new BatchJson(vocabulary).read(bytes(json)).getFirst().batch().events();
    mutations.check(
        300,
        () -> {
          long epoch = Json.parse(position()).get("epoch").integer();
          byte[] batch = new BatchBytes(vocabulary).encode(Batch.sealed(epoch, events));
          return mutations.random().nextInt(4) == 0
              ? mutations.damage(form.write(2, List.of(batch)))
              : form.write(2, List.of(batch, mutations.damage(batch)));
        },
        body -> {
          if (!wouldEndTheRun(form, body)) {
            assertRefusalSavesNothing(body);
          }
        });
  }

  /** A good batch that closes the node leaves nothing to try, and a long leap keeps it busy. */
  private static boolean wouldEndTheRun(BatchRequest form, byte[] body) {
    try {
      return form.read(body).stream()
          .anyMatch(it -> it.batch().close() || it.batch().through() > it.batch().epoch() + 9);
    } catch (BadInput malformed) {
      return false;
    }
  }

  private void assertRefusalSavesNothing(byte[] body) {
    String before = position();
    int status =
        assertAnswered(
            post("c", "/v1/batches", body).header("Content-Type", BatchRequest.CONTENT_TYPE));
    if (status != 200 && status != 503) {
      assertThat(position()).isEqualTo(before);
    }
  }

  private String position() {
    List<HttpResponse<String>> answers = new ArrayList<>();
    Await.until(
        "the node gives its position",
        () ->
            answers.add(cluster.get("c", "/v1/nodes/c/position"))
                && answers.getLast().statusCode() == 200);
    return answers.getLast().body();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "inquiries/event {'node':'a','epoch':0,'index':0}",
        "inquiries/key {'node':'a','key':'7','from':0,'to':9,'limit':5}",
        "inquiries/matches {'node':'a','from':0,'to':9,'lookups':[{'query':1,'name':'ask','from':0,'to':3,'tests':[{'field':'id','comparison':'EQUAL','values':['7']}]}]}",
        "inquiries/matches {'node':'a','from':0,'to':9,'lookups':[{'query':1,'name':'open','from':0,'to':3,'tests':[{'field':'id','comparison':'EQUAL','values':['7']}]}]}",
        "inquiries/open {'node':'a','key':'7','from':0,'entry':0,'to':9,'limit':5}",
        "inquiries/stored {'node':'a','rule':'answered','epoch':0,'index':0}",
        "inquiries/evidence {'nodes':['a'],'key':'1','from':0,'to':9,'limit':5,'forward':true}",
        "inquiries/instances {'node':'a','hit':{'epoch':0,'index':0,'event':" + ASK + "}}",
        "rules {'dry_run':true,'base':1,'abandon':[],'topology':{'nodes':['a','b','c']},'files':[{'name':'r.obl','text':'"
            + RULES
            + "'}]}"
      })
  void bodies(String pathAndBody) {
    var mutations = new Mutations();
    String[] parts = pathAndBody.replace('\'', '"').split(" ", 2);
    String path = "/v1/" + parts[0];
    assertThat(assertAnswered(post("a", path, bytes(parts[1])))).isIn(200, 429, 503);

    mutations.check(
        100,
        () ->
            mutations.random().nextInt(4) == 0
                ? mutations.damage(bytes(parts[1]))
                : withOddValue(withOddValue(parts[1], mutations), mutations).getBytes(UTF_8),
        body -> {
          String text = new String(body, UTF_8);
          if (!parts[0].equals("rules") || text.startsWith("{\"dry_run\":true,")) {
            assertAnswered(post("a", path, body));
          }
        });
  }

  /** Changes one value, or now and then none. */
  private static String withOddValue(String json, Mutations mutations) {
    List<MatchResult> values = new ArrayList<>();
    for (var found = VALUE.matcher(json);
        found.find(values.isEmpty() ? 0 : values.getLast().start() + 1); ) {
      values.add(found.toMatchResult());
    }
    MatchResult value = mutations.oneOf(values);
    return mutations.random().nextInt(3) == 0
        ? json
        : json.substring(0, value.start())
            + mutations.oneOf(ODD_VALUES)
            + json.substring(value.end());
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "explain?rule=answered&node=a&epoch=0&index=0",
        "instances?key=7&node=a,b&from=0&to=9&limit=5",
        "processes?names=a,b&glance=true"
      })
  void queries(String good) {
    var mutations = new Mutations();
    List<MatchResult> values = Pattern.compile("(?<==)[^&]*").matcher(good).results().toList();
    mutations.check(
        40,
        () -> {
          MatchResult value = mutations.oneOf(values);
          String odd =
              mutations.random().nextBoolean()
                  ? mutations.oneOf(ODD_VALUES).replace("\"", "")
                  : new String(mutations.damage(bytes(value.group())), ISO_8859_1);
          return bytes(
              good.substring(0, value.start())
                  + URLEncoder.encode(odd, UTF_8)
                  + good.substring(value.end()));
        },
        query ->
            assertAnswered(cluster.request("a", "/v1/" + new String(query, UTF_8), cluster.token)));
  }

  @Test
  void theBytesOfHttp() {
    var mutations = new Mutations();
    String request =
        RawHttp.head("POST /v1/inquiries/event?a=%41", "TOKEN", "Transfer-Encoding: chunked")
            + "2\r\n{}\r\n0\r\n\r\n";
    mutations.check(
        200,
        () -> mutations.damage(bytes(request)),
        damaged -> {
          String text = new String(damaged, ISO_8859_1).replace("TOKEN", cluster.token);
          assertThat(exchange(text)).doesNotContain("HTTP/1.1 500");
        });
  }

  private String exchange(String text) {
    Deployment deployment = cluster.deployment();
    var port = deployment.process("a").httpPort();
    try (var raw = new RawHttp(new Socket(port.host(), port.number()))) {
      return raw.send(text).endOutput().rest();
    } catch (SocketException hungUp) {
      return "";
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private HttpRequest.Builder post(String process, String path, byte[] body) {
    return cluster
        .request(process, path, cluster.token)
        .POST(HttpRequest.BodyPublishers.ofByteArray(body));
  }

  private int assertAnswered(HttpRequest.Builder request) {
    HttpResponse<String> answer = cluster.send(request);
    assertThat(answer.statusCode())
        .as(answer.body())
        .isIn(200, 307, 400, 404, 409, 410, 413, 429, 503);
    if (answer.statusCode() != 200) {
      assertThat(Json.parse(answer.body()).get("detail").text()).isNotBlank();
    }
    return answer.statusCode();
  }

  private static byte[] bytes(String text) {
    return text.replace('\'', '"').getBytes(UTF_8);
  }
}
