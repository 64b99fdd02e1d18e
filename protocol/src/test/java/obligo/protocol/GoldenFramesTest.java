package obligo.protocol;

import static obligo.model.Epochs.FOREVER;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import obligo.formats.Format;
import obligo.golden.Golden;
import obligo.golden.Mutations;
import obligo.logic.Facts;
import obligo.model.BadInput;
import obligo.model.Layout;
import obligo.model.PerNode;
import obligo.planner.Need;
import obligo.planner.QueryName;
import obligo.planner.Values;
import org.junit.jupiter.api.Test;

class GoldenFramesTest {
  private static final Layout LAYOUT = new Layout(List.of(0, 0, 1, 1), 2);
  private static final Frontier UNEVEN =
      Frontier.of(new int[] {0, 1, 3}, new long[] {-1, FOREVER, 40});

  @Test
  void framesKeepTheirBytes() {
    Golden.of(Format.MONITOR_FRAMES.id()).pin("session.bin", write(frames()));
  }

  @Test
  void soDoTheCountsOfLanes() {
    List<Frame> counts = List.of(new Notice.Lanes(0), new Notice.Lanes(8));

    Golden.of(Format.MONITOR_FRAMES.id()).pin("lanes.bin", write(counts));
    assertThat(read(write(counts))).isEqualTo(counts);
  }

  @Test
  void whatIsReadIsWhatWasWritten() {
    assertThat(read(write(frames())))
        .map(FrameCodecTest::contents)
        .isEqualTo(frames().stream().map(FrameCodecTest::contents).toList());
  }

  @Test
  void damagedFramesAreReadOrRefusedAsBadInput() {
    var mutations = new Mutations();
    byte[] good = write(frames());
    mutations.check(
        20_000,
        () -> mutations.damage(good),
        bytes -> {
          Throwable thrown = catchThrowable(() -> read(bytes));
          if (thrown != null) {
            assertThat(thrown).isInstanceOf(BadInput.class);
          }
        });
  }

  private static List<Frame> frames() {
    var values = new Values(new long[] {-7}, new String[] {"é"});
    var batch = new Obligations(new int[] {0, 2, 3});
    batch.add(
        batch.number(new Question(new QueryName(1, -2), Need.ANY)), -3, 4, Values.NONE, 17, 47);
    batch.add(
        batch.number(new Question(new QueryName(5, 6), Need.EVENTS)), 7, 8, values, 0, FOREVER);
    var matches = new Matches();
    matches.add(0, Facts.ANY_NODE, 22, 3);
    matches.add(1, 3, 5, 0, values);
    var coverage = new Coverage(30, List.of(new Coverage.Late(2, -1)));
    var tags =
        List.of(
            new Lasting.Tag(new InstanceId(17, 2, 1), 0),
            new Lasting.Tag(new InstanceId(19, 0, 300), 4));
    return List.of(
        new Frame.Ask(0, -1, batch),
        new Frame.Ask(1, 20, batch),
        new Frame.Answer(
            0, new Answers(matches, List.of(new Gap(0, 9, 9), new Gap(3, 28, FOREVER)), coverage)),
        new Frame.Silence(LongArrayList.of(0, 1, 4), Coverage.EVERYTHING),
        new Frame.Cancel(1),
        new Notice.Lease(5, 9, 2),
        new Notice.Ended(-1, true),
        new Notice.LowWatermark(FOREVER),
        new Notice.Claims(new PerNode(3, node -> node < 2 ? 7 : FOREVER, 40)),
        new Lasting.Resume(
            new Lasting.Cursor(77, new InstanceId(17, 2, 1), Frontier.NOTHING), null),
        new Lasting.Resumed(false, 78),
        new Lasting.Keep(batch, tags, false),
        new Lasting.News(
            79,
            1,
            Frontier.of(40),
            new Answers(matches, List.of(), Coverage.of(40)),
            tags,
            LongArrayList.of(0, -5)),
        new Lasting.Saved(new InstanceId(18, 0, 0), Frontier.of(40), 3_000),
        new Lasting.Due(41, FOREVER),
        new Lasting.Mistaken(),
        new Lasting.TakesPrefixes(9),
        new Lasting.NeedsWholeKeys(),
        new Lasting.OfShare(3, new Lasting.Divide(4)),
        new Lasting.Taken(20_000),
        new Lasting.Rest(),
        new Lasting.Back(),
        new Lasting.LeftOut(1),
        new Lasting.HowFar(),
        new Lasting.SoFar(-1),
        new Lasting.Filter(2, Lasting.Filter.Change.ADD, IntList.of(0, 1, 300, (1 << 24) - 1)),
        new Lasting.Filtering(2, 40, 70_000),
        new Lasting.OfShare(
            3,
            new Lasting.Resume(
                new Lasting.Cursor(
                    77, new InstanceId(17, 2, 1), UNEVEN, Map.of(1, InstanceId.firstOf(9))),
                new Lasting.Share(List.of(0, 1, 3), 3, 4, 1))),
        new Lasting.OfShare(3, new Lasting.Keep(batch, tags, true)),
        new Lasting.OfShare(
            3,
            new Lasting.News(
                79,
                2,
                UNEVEN,
                new Answers(matches, List.of(), Coverage.EVERYTHING),
                tags,
                LongArrayList.of(7, 7))),
        new Lasting.Release(batch, tags));
  }

  private static byte[] write(List<Frame> frames) {

    var codec = new FrameCodec(LAYOUT);
    frames.forEach(codec::write);
    return codec.takeMessage();
  }

  private static List<Frame> read(byte[] bytes) {
    var codec = new FrameCodec(LAYOUT);
    List<Frame> frames = new ArrayList<>();
    codec.read(bytes, frames::add);
    return frames;
  }
}
