package obligo.monitor.survey;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import obligo.monitor.bits.BitReader;
import obligo.monitor.bits.BitWriter;
import obligo.monitor.logic.EpochSet;
import obligo.monitor.time.Pace;
import org.junit.jupiter.api.Test;

/** A hub with one talkative node, while another node's absence keeps the floor where it is. */
class GathererTest {
  private static final int EPOCH_MS = 100;
  private static final int PROBES = 100;
  private static final int EPOCHS = 5_000;
  private static final int MOST_ENTRIES = PROBES * EPOCHS / 5;

  private final Pace pace = new Pace(EPOCH_MS, 100);
  private final Diary journal = new Diary(0);
  private final List<StandingOrder> ordersAtNode = new ArrayList<>();
  private final Link toNode = new Link(ordersAtNode::add);
  private final Gatherer gatherer = new Gatherer(new int[] {0}, _ -> toNode.near, pace);
  private long ended = -1;

  @Test
  void whatEveryOwnerHasHeardIsNotKeptForEver() {
    Owner owner = new Owner();
    passEpochs(EPOCHS, owner);

    assertThat(gatherer.entries()).isLessThan(MOST_ENTRIES);
    owner.assertHeardAll();
  }

  @Test
  void anOwnerThatRestartsIsStillToldEverything() {
    Owner steady = new Owner();
    passEpochs(EPOCHS, steady);
    Owner restarted = new Owner();
    passEpochs(300, steady, restarted);

    steady.assertHeardAll();
    restarted.assertHeardAll();
  }

  @Test
  void anOwnerThatStopsListeningCostsNoMemoryAndCatchesUpLater() {
    Owner steady = new Owner();
    Owner away = new Owner();
    passEpochs(10, steady, away);
    passEpochs(EPOCHS, steady);

    assertThat(gatherer.entries()).isLessThan(MOST_ENTRIES);
    steady.assertHeardAll();

    passEpochs(400, steady, away);
    steady.assertHeardAll();
    away.assertHeardAll();
  }

  private void passEpochs(int epochs, Owner... listening) {
    for (int i = 0; i < epochs; i++) {
      long epoch = ++ended;
      pace.tick(epoch * EPOCH_MS);
      var sighted =
          IntStream.range(0, PROBES).mapToObj(probe -> new DiaryEntry(epoch, probe, false, 1));
      journal.add(new Instalment(epoch, false, EpochSet.NONE, sighted.toList()));
      for (StandingOrder order : ordersAtNode) {
        order.serve(List.of(journal), _ -> true);
        order.tellBy(pace.nowMs());
      }
      toNode.exchange();
      gatherer.step();
      List.of(listening).forEach(owner -> owner.link.exchange());
    }
  }

  /** The two ends of a channel. The far one serves what the near one orders. */
  private final class Link {
    final SurveyChannel near = new SurveyChannel(pace, _ -> {}, _ -> {});
    final SurveyChannel far;

    Link(Consumer<StandingOrder> server) {
      far = new SurveyChannel(pace, _ -> {}, server);
    }

    void exchange() {
      send(near, far);
      send(far, near);
    }

    private static void send(SurveyChannel from, SurveyChannel to) {
      BitWriter out = new BitWriter();
      from.write(out);
      to.read(new BitReader(out.finish()));
    }
  }

  /** Reads one probe from the start. Like a real one, it believes a mark. */
  private final class Owner {
    final Link link = new Link(order -> gatherer.serve(order));
    final List<Long> sightings = new ArrayList<>();
    long mark = -1;

    Owner() {
      link.near.order(
          new OrderForm(1, new long[] {0}, new int[] {7}), told -> hear(told.getFirst()));
    }

    void assertHeardAll() {
      assertThat(sightings).isEqualTo(LongStream.rangeClosed(0, ended).boxed().toList());
    }

    private void hear(Instalment instalment) {
      instalment.entriesAfter(mark).forEach(entry -> sightings.add(entry.epoch()));
      mark = Math.max(mark, instalment.mark());
    }
  }
}
