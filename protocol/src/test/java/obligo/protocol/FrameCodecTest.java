package obligo.protocol;

import static obligo.model.Epochs.FOREVER;
import static org.assertj.core.api.Assertions.assertThat;

import it.unimi.dsi.fastutil.longs.LongList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import obligo.model.Epochs;
import obligo.model.Layout;
import obligo.planner.Need;
import obligo.planner.QueryName;
import obligo.planner.Values;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FrameCodecTest {
  private static final Layout LAYOUT = new Layout(List.of(0, 0, 0, 0, 0, 0, 0, 0, 0, 0), 1);

  private final FrameCodec writer = new FrameCodec(LAYOUT);
  private final FrameCodec reader = new FrameCodec(LAYOUT);

  /** The variety is the seed too. The greatest fills every dictionary more than once. */
  @ParameterizedTest
  @ValueSource(ints = {2, 20, 5_000})
  void aLongSessionIsReadAsItWasWritten(int variety) {
    var draws = new Draws(new Random(variety), variety);
    for (int message = 0; message < 1_000; message++) {
      List<Frame> sent =
          List.of(draws.ask(), new Frame.Cancel(draws.number()), draws.answer(), draws.silence());
      sent.forEach(writer::write);
      List<List<Object>> arrived = new ArrayList<>();
      reader.read(writer.takeMessage(), frame -> arrived.add(contents(frame)));
      assertThat(arrived).isEqualTo(sent.stream().map(FrameCodecTest::contents).toList());
    }
  }

  @Test
  void anEventsObligationsCostLittleMoreThanTheirOneKey() {
    int bytes = 0;
    for (long epoch = 1_000; epoch < 1_003; epoch++) {
      var batch = new Obligations(new int[] {1});
      for (int key = 0; key < 100; key++) {
        for (int query = 0; query < 3; query++) {
          int question = batch.number(new Question(new QueryName(0, query), Need.ANY));
          batch.add(question, key, key, Values.NONE, epoch, epoch + 30);
        }
      }
      writer.write(new Frame.Ask(epoch, -1, batch));
      bytes = writer.takeMessage().length;
    }
    assertThat(bytes).isLessThan(100 * 14);
  }

  private record Draws(Random random, int variety) {
    long number() {
      return random.nextInt(10) == 0 ? random.nextLong(Epochs.MAX) : random.nextInt(variety);
    }

    long end(long from) {
      return random.nextInt(5) == 0 ? FOREVER : from + number();
    }

    Values values() {
      String text = String.valueOf(number()).repeat(random.nextInt(12));
      return random.nextBoolean()
          ? Values.NONE
          : new Values(new long[] {random.nextLong()}, new String[] {text});
    }

    int[] place() {
      int nodes = Math.min(variety, LAYOUT.nodes());
      return IntStream.range(0, nodes).filter(_ -> random.nextBoolean()).toArray();
    }

    Frame ask() {
      var batch = random.nextBoolean() ? new Obligations() : new Obligations(place());
      for (int left = random.nextInt(30); left > 0; left--) {
        var name = new QueryName(1, random.nextInt(variety));
        int question = batch.number(new Question(name, Need.COUNTS, random.nextBoolean()));
        long from = number();
        if (random.nextInt(20) > 0) {
          batch.add(question, -number(), random.nextInt(2), values(), from, end(from));
          if (batch.isMixed()) {
            batch.setPlace(batch.size() - 1, place());
          }
        }
      }
      return new Frame.Ask(number(), end(-1), batch);
    }

    Frame answer() {
      var matches = new Matches();
      boolean isFeed = random.nextBoolean();
      for (int left = random.nextInt(5); left > 0; left--) {
        if (isFeed) {
          matches.addFed(random.nextLong(), random.nextInt(), 3, number(), number(), values());
        } else {
          matches.add(random.nextInt(variety), random.nextInt(-1, 3), number(), number(), values());
        }
      }
      List<Gap> gaps = random.nextBoolean() ? List.of() : List.of(new Gap(9, 4, end(4)));
      return new Frame.Answer(number(), new Answers(matches, gaps, coverage()));
    }

    Frame silence() {
      return new Frame.Silence(
          LongList.of(
              LongStream.generate(this::number)
                  .limit(1 + random.nextInt(9))
                  .sorted()
                  .distinct()
                  .toArray()),
          coverage());
    }

    Coverage coverage() {
      var late = List.of(new Coverage.Late(2, -1), new Coverage.Late(7, number()));
      return new Coverage(end(0), late.subList(0, random.nextInt(3)));
    }
  }

  static List<Object> contents(Frame frame) {
    List<Object> all = new ArrayList<>();
    switch (frame) {
      case Frame.Ask(long id, long through, var rows) -> {
        all.addAll(List.of(id, through, Arrays.toString(rows.nodes()), rows.questions()));
        for (int i = 0; i < rows.size(); i++) {
          all.addAll(List.of(rows.question(i), rows.keyHigh(i), rows.keyLow(i)));
          all.addAll(List.of(rows.from(i), rows.to(i), rows.isDueAtEnd(i), rows.arguments(i)));
          all.add(Arrays.toString(rows.nodesOf(i)));
        }
      }
      case Frame.Answer(long id, Answers(var rows, var gaps, var coverage)) -> {
        all.addAll(List.of(id, gaps, coverage));
        for (int i = 0; i < rows.size(); i++) {
          all.add(rows.hasKeys() ? List.of(rows.keyHigh(i), rows.keyLow(i)) : rows.obligation(i));
          all.addAll(List.of(rows.node(i), rows.epoch(i), rows.value(i), rows.report(i)));
        }
      }
      case Lasting.Keep(var rows, var tags, boolean isRepeated) ->
          all.addAll(List.of("keep", isRepeated, contents(new Frame.Ask(0, 0, rows)), tags));
      case Lasting.Release(var rows, var tags) ->
          all.addAll(List.of("release", contents(new Frame.Ask(0, 0, rows)), tags));
      case Lasting.News(long mark, int included, var through, var news, var tags, var witnesses) ->
          all.addAll(
              List.of(
                  "news",
                  included,
                  through,
                  contents(new Frame.Answer(mark, news)),
                  tags,
                  witnesses));
      case Lasting.OfShare(int number, var inner) -> all.addAll(List.of(number, contents(inner)));
      default -> all.add(frame);
    }
    return all;
  }
}
