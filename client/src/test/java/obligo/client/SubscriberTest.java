package obligo.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static obligo.client.StubProcess.endpoints;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpHandler;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import obligo.formats.Cursor;
import obligo.formats.CursorRefused;
import obligo.formats.LogPosition;
import obligo.formats.VerdictBlock;
import obligo.formats.VerdictFilter;
import obligo.formats.VerdictFrame;
import obligo.formats.VerdictFrame.Verdicts;
import obligo.formats.VerdictFrame.Version;
import obligo.formats.VerdictQuery;
import obligo.formats.Versions;
import obligo.model.Evidence;
import obligo.model.Verdict;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/**
 * The stub log has two partitions, with a verdict for each epoch: even ones in 0, odd ones in 1.
 */
@Timeout(60)
class SubscriberTest {
  private static final int BLOCKS = 8;
  private static final int BLOCK_VERDICTS = 5;
  private static final List<Long> EVERY_EPOCH =
      LongStream.range(0, 2 * BLOCKS * BLOCK_VERDICTS).boxed().toList();
  private static final Version VERSION =
      new Version(1, 0, List.of("settled"), StubJournal.VOCABULARY.schema());

  @AutoClose private final StubProcess first = new StubProcess(SubscriberTest::serveAll);
  @AutoClose private final StubProcess second = new StubProcess(SubscriberTest::serveAll);

  @Test
  void repeatsAndMissesNothingWhereverItsStreamsAreCut() {
    for (int seed = 0; seed < 10; seed++) {
      Random random = new Random(seed);
      HttpHandler cut =
          exchange -> {
            byte[] whole = stream(exchange);
            send(exchange, Arrays.copyOf(whole, Math.min(whole.length, 100 + random.nextInt(300))));
          };
      first.behave(cut);
      second.behave(cut);

      assertThat(epochs(VerdictQuery.ALL))
          .as("seed %d", seed)
          .containsExactlyInAnyOrderElementsOf(EVERY_EPOCH);
    }
  }

  @Test
  void anIoExceptionOfTheActionEndsTheReadBeforeItsVerdict() {
    var full = new IOException("no space left");
    List<Long> given = new ArrayList<>();
    try (var subscriber = new Subscriber(endpoints(first, second), VerdictQuery.ALL)) {
      Consumer<LoggedVerdict> action =
          verdict -> {
            if (given.add(verdict.epoch()) && given.size() == 8) {
              SubscriberTest.<RuntimeException>throwAsKotlinDoes(full);
            }
          };
      assertThatThrownBy(() -> subscriber.forEach(action)).hasCause(full);
      given.remove(7);
      subscriber.forEach(verdict -> given.add(verdict.epoch()));
    }
    assertThat(given).containsExactlyInAnyOrderElementsOf(EVERY_EPOCH);
  }

  @SuppressWarnings("unchecked")
  private static <T extends Exception> void throwAsKotlinDoes(Exception checked) throws T {
    throw (T) checked;
  }

  @Test
  void leavesAProcessThatFallsSilent() {
    first.behave(
        exchange -> {
          send(exchange, Arrays.copyOf(stream(exchange), 300));
          StubProcess.hang();
        });

    assertThat(epochs(VerdictQuery.ALL)).containsExactlyInAnyOrderElementsOf(EVERY_EPOCH);
  }

  @Test
  void waitsLongerWhenEveryStreamIsSlowToBegin() {
    HttpHandler slow =
        exchange -> {
          byte[] whole = stream(exchange);
          send(exchange, Arrays.copyOf(whole, 1));
          LockSupport.parkNanos((VerdictQuery.ALL.silenceMillis() + 300) * 1_000_000L);
          exchange.getResponseBody().write(whole, 1, whole.length - 1);
        };
    first.behave(slow);
    second.behave(slow);

    assertThat(epochs(VerdictQuery.ALL)).containsExactlyInAnyOrderElementsOf(EVERY_EPOCH);
  }

  @Test
  void leavesAProcessThatHasNoRoomForAnotherSubscriber() {
    first.behave(exchange -> StubProcess.answer(exchange, 429, "{}"));

    assertThat(epochs(VerdictQuery.ALL)).containsExactlyInAnyOrderElementsOf(EVERY_EPOCH);
  }

  @Test
  void leavesAProcessThatMissesAPartitionAndSaysSo() {
    first.behave(
        exchange -> {
          send(exchange, new VerdictFrame.Start(2, StubJournal.VOCABULARY).encode());
          for (VerdictFrame frame :
              List.of(VERSION, frame(0, 0), new VerdictFrame.Missing(1, "1 is out of reach"))) {
            exchange.getResponseBody().write(frame.encode());
          }
          while (true) {
            exchange.getResponseBody().write(new VerdictFrame.KeepAlive().encode());
            exchange.getResponseBody().flush();
          }
        });
    List<String> warnings = new ArrayList<>();
    List<Long> epochs = new ArrayList<>();

    new Subscriber(endpoints(first, second), VerdictQuery.ALL.following(), warnings::add)
        .run((_, _, epoch, _, _, _) -> epochs.add(epoch));

    assertThat(epochs).containsExactlyInAnyOrderElementsOf(EVERY_EPOCH);
    assertThat(warnings).singleElement().asString().endsWith("1 is out of reach");
  }

  @Test
  void withNoCursorItStillBeginsAtTheOldestKeptAfterAProcessThatGaveItNothing() {
    first.behave(
        exchange -> send(exchange, new VerdictFrame.Start(2, StubJournal.VOCABULARY).encode()));
    second.behave(
        exchange -> {
          if (exchange.getRequestURI().getQuery().contains("after=" + Cursor.start(2))) {
            StubProcess.answer(exchange, 410, "{}");
          } else {
            send(exchange, stream(VerdictQuery.ALL.after(cursor(10, 10))));
          }
        });

    assertThat(epochs(VerdictQuery.ALL)).hasSize(EVERY_EPOCH.size() - 20);
  }

  @Test
  void resumesFromTheCursorOfAnyFilteredVerdict() {
    VerdictQuery broken = VerdictQuery.ALL.withOnly(Verdict.BROKEN);
    List<LoggedVerdict> all = new ArrayList<>();
    subscriber(broken).forEach(all::add);

    assertThat(all).hasSize(27).allMatch(verdict -> verdict.epoch() % 3 == 0);
    assertThat(all.getFirst().rule()).isEqualTo("settled");
    assertThat(all.getFirst().node()).contains("s0");
    assertThat(all.getFirst().trigger()).isEqualTo(Map.of("type", "paid", "amount", 0L));
    for (int i = 0; i < all.size(); i++) {
      assertThat(epochs(broken.after(all.get(i).cursor())))
          .isEqualTo(all.stream().skip(i + 1).map(LoggedVerdict::epoch).toList());
    }
  }

  @Test
  void leavesItsCursorBeforeAVerdictThatWasNotHandled() {
    Subscriber subscriber = subscriber(VerdictQuery.ALL);

    assertThatThrownBy(() -> subscriber.run((_, _, epoch, _, _, _) -> assertHandles(epoch != 5)))
        .hasMessage("cannot handle it");
    assertThat(subscriber.cursor()).contains(cursor(BLOCK_VERDICTS, 2));
  }

  @Test
  void saysSoIfTheLogNoLongerHoldsItsCursor() {
    first.behave(exchange -> send(exchange, stream(VerdictQuery.ALL.after(cursor(10, 0)))));

    assertThatThrownBy(() -> epochs(VerdictQuery.ALL.after(cursor(3, 0))))
        .hasMessage("verdicts 3 to 9 of partition 0 are no longer in the log");
  }

  @Test
  void stopsIfItsCursorIsRefusedBeforeOrAfterTheStreamBegins() {
    VerdictQuery query = VerdictQuery.ALL.following().after(cursor(3, 0));
    first.behave(exchange -> StubProcess.answer(exchange, 410, "{\"detail\": \"undone\"}"));
    assertThatThrownBy(() -> epochs(query))
        .isInstanceOf(CursorRefused.class)
        .hasMessageContaining("undone");

    var late = new ByteArrayOutputStream();
    late.writeBytes(new VerdictFrame.Start(2, StubJournal.VOCABULARY).encode());
    late.writeBytes(new VerdictFrame.KeepAlive().encode());
    late.writeBytes(new VerdictFrame.Refusal("undone").encode());
    first.behave(exchange -> send(exchange, late.toByteArray()));
    assertThatThrownBy(() -> epochs(query)).isInstanceOf(CursorRefused.class).hasMessage("undone");
  }

  @Test
  void forgetsAVersionThatARestoreHasUndone() {
    var beforeRestore = new ByteArrayOutputStream();
    beforeRestore.writeBytes(new VerdictFrame.Start(2, StubJournal.VOCABULARY).encode());
    beforeRestore.writeBytes(VERSION.encode());
    beforeRestore.writeBytes(new Version(2, 20, List.of("undone"), VERSION.schema()).encode());
    beforeRestore.writeBytes(frame(0, 0).encode());
    first.behave(exchange -> send(exchange, beforeRestore.toByteArray()));
    List<LoggedVerdict> all = new ArrayList<>();

    subscriber(VerdictQuery.ALL).forEach(all::add);

    assertThat(all).hasSize(80).allMatch(each -> each.rule().equals("settled"));
  }

  @Test
  void printsLinesOfJson() {
    ByteArrayOutputStream lines = new ByteArrayOutputStream();
    subscriber(VerdictQuery.ALL).printTo(lines);

    assertThat(lines.toString(UTF_8))
        .hasLineCount(80)
        .endsWith("\"cursor\":\"c2-14.25_14.25_\"}\n");
  }

  @Test
  void followsUntilAnotherThreadClosesIt() throws InterruptedException {
    first.behave(
        exchange -> {
          byte[] whole = stream(exchange);
          send(
              exchange,
              Arrays.copyOf(whole, whole.length - new VerdictFrame.End().encode().length));
          StubProcess.hang();
        });
    CountDownLatch received = new CountDownLatch(EVERY_EPOCH.size());
    Subscriber subscriber = new Subscriber(endpoints(first), VerdictQuery.ALL.following());
    Thread reader = Thread.ofPlatform().start(() -> subscriber.forEach(_ -> received.countDown()));

    received.await();
    subscriber.close();
    reader.join();

    assertThat(subscriber.cursor()).contains(cursor(40, 40));
  }

  private static void assertHandles(boolean able) {
    if (!able) {
      throw new IllegalStateException("cannot handle it");
    }
  }

  private Subscriber subscriber(VerdictQuery query) {
    return new Subscriber(endpoints(first, second), query);
  }

  private List<Long> epochs(VerdictQuery query) {
    List<Long> epochs = new ArrayList<>();
    subscriber(query).run((_, _, epoch, _, _, _) -> epochs.add(epoch));
    return epochs;
  }

  private static void serveAll(HttpExchange exchange) throws IOException {
    send(exchange, stream(exchange));
  }

  private static void send(HttpExchange exchange, byte[] bytes) throws IOException {
    exchange.getResponseHeaders().add("Connection", "close");
    exchange.sendResponseHeaders(200, 0);
    exchange.getResponseBody().write(bytes);
    exchange.getResponseBody().flush();
  }

  private static byte[] stream(HttpExchange exchange) {
    return stream(
        VerdictQuery.parse(
            Arrays.stream(exchange.getRequestURI().getQuery().split("&"))
                .map(pair -> pair.split("="))
                .collect(Collectors.toMap(pair -> pair[0], pair -> pair[1]))));
  }

  private static byte[] stream(VerdictQuery query) {
    VerdictFilter filter = query.filter(StubJournal.VOCABULARY, Versions.of(VERSION));
    ByteArrayOutputStream out = new ByteArrayOutputStream();
    out.writeBytes(new VerdictFrame.Start(2, StubJournal.VOCABULARY).encode());
    out.writeBytes(VERSION.encode());
    for (int i = 0; i < 2 * BLOCKS; i++) {
      Verdicts frame = frame(i % 2, (long) (i / 2) * BLOCK_VERDICTS);
      long from = query.start(2).count(frame.partition());
      if (frame.next() > from) {
        out.writeBytes(frame.select(from, filter).encode());
      }
    }
    out.writeBytes(new VerdictFrame.End().encode());
    return out.toByteArray();
  }

  private static Verdicts frame(int partition, long first) {
    VerdictBlock.Builder block = new VerdictBlock.Builder();
    for (long number = first; number < first + BLOCK_VERDICTS; number++) {
      long epoch = 2 * number + partition;
      if (epoch % 3 == 0) {
        Evidence evidence = new Evidence(StubJournal.paid(epoch), "late");
        block.accept(0, partition, epoch, 0, Verdict.BROKEN, evidence);
      } else {
        block.accept(0, partition, epoch, 0, Verdict.MET, null);
      }
    }
    return new Verdicts(partition, first, 77, block.build());
  }

  /** In the history that all verdicts here have. */
  private static Cursor cursor(long... counts) {
    return Cursor.of(
        Arrays.stream(counts)
            .mapToObj(count -> new LogPosition(count, 77))
            .toArray(LogPosition[]::new));
  }
}
