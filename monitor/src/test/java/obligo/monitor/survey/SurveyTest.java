package obligo.monitor.survey;

import static obligo.monitor.logic.Sightings.OFF;
import static obligo.monitor.logic.Sightings.ON;
import static obligo.monitor.logic.Sightings.UNKNOWN;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import obligo.language.Rulebook;
import obligo.language.Rules;
import obligo.model.Topology;
import obligo.monitor.bits.BitReader;
import obligo.monitor.bits.BitWriter;
import obligo.monitor.logic.EpochSet;
import obligo.monitor.logic.Timeline;
import obligo.monitor.logic.Timeline.Mode;
import obligo.monitor.plan.Plan;
import obligo.monitor.plan.Plans;
import org.junit.jupiter.api.Test;

/** What the simulator's few nodes and short traces do not reach. */
class SurveyTest {
  private static final int NODES = 1_000;
  private static final int PRIMARY = 0;
  private static final Plan PLAN =
      new Plans(
              Rulebook.of(
                  Rules.compile(
                      """
                      event promoted(shard: int)
                      event demoted(shard: int)
                      state primary(shard) from promoted to demoted
                      rule one on epoch expect nodes(primary(shard == 7) at all) <= 1
                      rule other on epoch expect primary(shard == 8) at n200
                      """,
                      new Topology(
                          IntStream.range(0, NODES).mapToObj(node -> "n" + node).toList(),
                          Map.of()))))
          .version(1);

  private final Statements statements = new Statements(PLAN, PLAN.rules(), NODES, 0);
  private final List<Instalment> bulletin =
      new ArrayList<>(Collections.nCopies(NODES, Instalment.quiet(9, false)));

  @Test
  void twoPrimariesAreBrokenWhileAThirdNodeIsSilent() {
    bulletin.set(100, promotedIn(2));
    bulletin.set(200, promotedIn(5));
    bulletin.set(300, Instalment.quiet(-1, false));
    hear();

    assertThat(where(Mode.POSSIBLY).complement()).isEqualTo(EpochSet.of(5, 10));
    assertThat(where(Mode.SURELY)).as("the silent node may be one").isEqualTo(EpochSet.of(0, 2));
    assertThat(statements.witnesses(PRIMARY)).hasSizeLessThanOrEqualTo(4);
  }

  @Test
  void aGapCountsAgainstEveryKeyUntilARestate() {
    bulletin.set(100, promotedIn(0));
    bulletin.set(
        200,
        new Instalment(9, false, EpochSet.of(3, 4), List.of(reset(3, UNKNOWN), reset(7, OFF))));
    hear();

    assertThat(where(Mode.SURELY)).isEqualTo(EpochSet.of(0, 3).union(EpochSet.of(7, 10)));
  }

  /** Forecasts are remembered by the sightings of their own probes. */
  @Test
  void whatAGapSaysOfAStateIsSaidInThatProbesName() {
    bulletin.set(200, new Instalment(9, false, EpochSet.of(3, 4), List.of(reset(3, UNKNOWN))));
    hear();

    int other = PLAN.rules().getLast().probes()[0];
    assertThat(other).isNotEqualTo(PRIMARY);
    assertThat(statements.witnesses(other)[0].sightings().probe(0)).isEqualTo(other);
  }

  @Test
  void aQuietPartitionTakesAFewBytes() {
    assertThat(bytesOf(bulletin)).hasSizeLessThanOrEqualTo(4);
  }

  @Test
  void aNewReaderIsToldWhatCameOnBeforeTheFloor() {
    Diary diary = new Diary(0);
    diary.add(
        new Instalment(
            50,
            false,
            EpochSet.NONE,
            List.of(reset(0, OFF), state(1, 1, ON), state(2, 2, ON), state(3, 1, OFF))));
    diary.forgetBefore(20);

    assertThat(diary.instalment(30, true, _ -> true).entries())
        .containsExactly(reset(30, OFF), state(30, 2, ON));
  }

  @Test
  void aLongBacklogIsToldInPartsThatEndWithAnEpoch() {
    List<DiaryEntry> entries =
        IntStream.range(0, 9_000).mapToObj(i -> new DiaryEntry(i / 3, i % 3, false, 1)).toList();
    Diary diary = new Diary(0);
    diary.add(new Instalment(2_999, true, EpochSet.NONE, entries));
    var order = new StandingOrder(new OrderForm(1, new long[1], new int[0]), _ -> {});
    order.serve(List.of(diary), _ -> true);
    order.tellBy(0);

    Diary copy = new Diary(0);
    int parts = 0;
    for (; order.hasNews(); parts++) {
      copy.add(order.take().getFirst());
    }
    assertThat(parts).isGreaterThan(2);
    assertThat(copy.closed()).isTrue();
    assertThat(copy.sizeFrom(0)).isEqualTo(entries.size());
  }

  private void hear() {
    List<Instalment> heard = new BulletinCodec().read(new BitReader(bytesOf(bulletin)));
    IntStream.range(0, NODES).forEach(node -> statements.add(node, heard.get(node)));
  }

  private EpochSet where(Mode mode) {
    return new Timeline(statements).where(PLAN.rules().getFirst().term(), mode);
  }

  private static byte[] bytesOf(List<Instalment> bulletin) {
    BitWriter out = new BitWriter();
    new BulletinCodec().write(bulletin, out);
    return out.finish();
  }

  private static Instalment promotedIn(long epoch) {
    return new Instalment(9, false, EpochSet.NONE, List.of(state(epoch, PRIMARY, ON)));
  }

  private static DiaryEntry state(long epoch, int probe, int value) {
    return new DiaryEntry(epoch, probe, true, value);
  }

  private static DiaryEntry reset(long epoch, int value) {
    return state(epoch, DiaryEntry.EVERY_STATE, value);
  }
}
