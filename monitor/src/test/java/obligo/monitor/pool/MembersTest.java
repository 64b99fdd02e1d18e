package obligo.monitor.pool;

import static obligo.model.Epochs.FOREVER;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import obligo.language.Rulebook;
import obligo.language.Rules;
import obligo.model.BadInput;
import obligo.model.Layout;
import obligo.model.Topology;
import obligo.monitor.bits.BitReader;
import obligo.monitor.plan.Plans;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class MembersTest {
  private static final String RULES =
      """
      event open(id: uuid, size: int)
      event done(id: uuid, size: int, tag: text)
      rule a on t: open at all expect eventually[0,9] done(id == t.id, tag != "x") at all
      """;
  private static final Spans SPANS = new Spans(8, 20, 24, 16);

  private final Subject subject =
      new Subjects(
              new Plans(
                  Rulebook.of(
                      Rules.compile(RULES, new Topology(List.of("x", "y", "z"), Map.of())))))
          .all(1)
          .getFirst();
  private final Members members =
      new Members(Share.of(subject, 3, new Layout(List.of(0, 0, 0), 1)), SPANS);

  @BeforeEach
  void allBeginAtEpochZero() {
    for (int member = 0; member < 3; member++) {
      members.setTicket(member, member);
      feed(member, 0, 0);
    }
  }

  @Test
  void aSlowMemberHoldsBackTheMarkButStaysIn() {
    feedEach(0, SPANS.lag(), 0, 1);
    assertThat(members.countIn()).isEqualTo(3);
    assertThat(members.roll.mark()).isEqualTo(-1);
  }

  @Test
  void aMemberThatStaysAwayIsLeftOutUntilItHasCaughtUp() {
    feedEach(0, 12, 0, 1);
    assertThat(members.roll.line(2).isIn()).isFalse();
    assertThat(members.roll.mark()).isEqualTo(11);
    feedEach(0, 12, 2);
    assertThat(members.roll.line(2).from).isZero();
  }

  @Test
  void aMemberIsInOnlyFromTheLastBreakInItsFeed() {
    feedEach(0, 5, 0, 1);
    feed(2, 3, 4);
    assertThat(members.roll.line(2).from).isEqualTo(3);
  }

  @Test
  void idleMembersThatEndEpochsAheadDoNotMakeABusyOneLate() {
    feed(0, 0, 1000);
    feed(1, 0, FOREVER);
    feedEach(0, 3, 2);
    assertThat(members.countIn()).isEqualTo(3);
    assertThat(members.roll.level()).isEqualTo(3);
  }

  @Test
  void anEpochIsNeverCountedTwice() {
    feed(0, 0, 1);
    assertThatThrownBy(() -> feed(0, 0, 1)).isInstanceOf(BadInput.class);
  }

  @Test
  void randomNotesAreReadOrRefused() {
    SplittableRandom random = new SplittableRandom(1);
    for (int i = 0; i < 20_000; i++) {
      byte[] bytes = new byte[random.nextInt(64)];
      random.nextBytes(bytes);
      readOrRefuse(() -> Note.decode(bytes));
      readOrRefuse(() -> subject.read(bytes));
      readOrRefuse(() -> new Roll(3).readNews(new BitReader(bytes)));
    }
  }

  private static void readOrRefuse(Runnable reader) {
    try {
      reader.run();
    } catch (BadInput _) {
      // The one way in which a note may be refused.
    }
  }

  private void feedEach(long from, long to, int... feeders) {
    for (long epoch = from; epoch < to; epoch++) {
      for (int member : feeders) {
        feed(member, epoch, epoch + 1);
      }
    }
  }

  private void feed(int member, long epoch, long next) {
    members.take(member, new Note.Feed(member, epoch, next, next == FOREVER, new byte[0]));
    members.review();
  }
}
