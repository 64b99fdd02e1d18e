package obligo.node.http;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatNoException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.fail;

import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.http.DefaultHttpRequest;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpVersion;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import obligo.node.Unreadable;
import obligo.node.security.Grant;
import obligo.node.security.Secrets;
import obligo.node.security.Tokens;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RequestTest {
  private static final long MEMORY = 256 << 20;

  private final TokenQuota quota = new TokenQuota(MEMORY);
  private Tokens tokens;
  private String token;

  @BeforeEach
  void issueToken(@TempDir Path folder) throws IOException {
    tokens = new Secrets(folder).tokens();
    token = tokens.issue(new Grant.Reader());
  }

  @Test
  void aGoodTokenIsToldToTryAgainIfItsFileIsMendedBeforeTheAnswer() throws IOException {
    List<Request> early = new ArrayList<>();
    Unreadable.during(tokens.file(), () -> early.add(request()));

    assertThat(request().authenticated()).isTrue();

    assertThatThrownBy(early.getFirst()::grant).hasMessageContaining("its file of tokens");
  }

  @Test
  void whatARefusedRequestGivesBackDoesNotLetAnotherHugeAnswerIn() {
    List<Request> waiting = Stream.generate(this::request).limit(50).toList();

    assertThat(waiting.stream().filter(RequestTest::mayHoldAHugeAnswer).count()).isBetween(1L, 2L);
  }

  @Test
  void aHugeAnswerThatWasCountedBeforeItWasReadIsNotRefusedWhenItIsSent() {
    Request request = request();
    request.countAnswer(MEMORY);

    assertThatNoException().isThrownBy(() -> request.countAnswer(MEMORY + 1));
  }

  @Test
  void anAnswerIsNotMadeWhileOthersTakeUpItsLimitAndAFailureGivesItsTurnBack() throws IOException {
    var limit = new AnswerLimit(1, Duration.ZERO, "too many");

    assertThatThrownBy(() -> limit.answer(() -> answerWithin(limit)))
        .isInstanceOfSatisfying(Problem.class, no -> assertThat(no.status()).isEqualTo(429));

    // An answer that is being sent has given its turn back.
    limit.answer(() -> () -> limit.json(request(), () -> "{}"));
  }

  private Request.Prepared answerWithin(AnswerLimit limit) {
    try {
      limit.json(request(), () -> fail("it was made"));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return () -> {};
  }

  private static boolean mayHoldAHugeAnswer(Request request) {
    try {
      request.memory().reserveAnswer(MEMORY);
      return true;
    } catch (Problem noRoom) {
      request.close();
      return false;
    }
  }

  private Request request() {
    var head = new DefaultHttpRequest(HttpVersion.HTTP_1_1, HttpMethod.GET, "/");
    head.headers().set("Authorization", "Bearer " + token);
    return new Request(
        head, new RequestBody(0, () -> {}), new Response(new EmbeddedChannel()), tokens, quota);
  }
}
