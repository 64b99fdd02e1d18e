package obligo.monitor.time;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class AgendaTest {
  private final Agenda<Agenda.Entry> agenda = new Agenda<>();
  private final List<Agenda.Entry> entries =
      Stream.generate(Agenda.Entry::new).limit(1000).toList();

  @Test
  void aVisitorThatCancelsAsItGoesStillSeesEveryEntryOnce() {
    entries.forEach(entry -> agenda.schedule(entry, 7));

    assertThat(takeDueBy(7)).isEqualTo(entries);
    assertThat(agenda.isEmpty()).isTrue();
  }

  @Test
  void theFewThatStayKeepTheirOrderWhenTheRestMoveOn() {
    entries.forEach(entry -> agenda.schedule(entry, 7));
    for (int i = 0; i < entries.size(); i++) {
      agenda.schedule(entries.get(i), i % 100 == 0 ? 7 : 7 + 32 * (1 + i % 3));
    }

    assertThat(takeDueBy(38))
        .isEqualTo(IntStream.range(0, 10).mapToObj(i -> entries.get(100 * i)).toList());
    assertThat(agenda.first()).isEqualTo(39);
    assertThat(takeDueBy(103)).hasSize(990);
  }

  @Test
  void anEpochThatHasBeenEmptiedCanBeUsedAgain() {
    agenda.schedule(entries.get(0), 7);
    agenda.cancel(entries.get(0));
    agenda.schedule(entries.get(1), 7);

    assertThat(takeDueBy(7)).containsExactly(entries.get(1));
  }

  private List<Agenda.Entry> takeDueBy(long epoch) {
    List<Agenda.Entry> taken = new ArrayList<>();
    agenda.forEachDueBy(
        epoch,
        entry -> {
          agenda.cancel(entry);
          taken.add(entry);
        });
    return taken;
  }
}
