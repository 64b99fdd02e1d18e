package obligo.verdicts;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import obligo.language.Rulebook;
import obligo.model.Event;
import obligo.model.Verdict;
import obligo.verdicts.shelf.InstanceList;
import obligo.verdicts.shelf.ShelfKey;
import obligo.verdicts.shelf.ShelfSizes;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An owner that has lost its store reads each page once, so no page may leave an instance out. */
class ShelfPagesTest {
  private static final Event PING = new Event(1, new long[0], Event.NO_TEXTS);

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 5, 16, 17, 200})
  void onePassMeetsEachOpenInstanceOnce(int instancesAPage) {
    var random = new Random(instancesAPage);
    var log =
        new Log(
            Rulebook.of(Samples.compile("rule one on p: ping at a expect eventually ping at b")),
            new ShelfSizes(4, 3, 16, 3, instancesAPage));
    VerdictProducer producer = log.lease(0, 1, 1);
    List<ShelfKey> open = new ArrayList<>();
    for (int epoch = 0; epoch < 60; epoch++) {
      int events = random.nextInt(epoch % 10 == 9 ? 60 : 6);
      producer.pending().declare(epoch, Collections.nCopies(events, PING));
      producer.shelved().shelveBefore(epoch + 1, _ -> _ -> true);
      log.serve(0, producer);
      for (int entry = 0; entry < events; entry++) {
        open.add(new ShelfKey(epoch, entry, 0));
      }
      for (int left = random.nextInt(4); left > 0 && !open.isEmpty(); left--) {
        producer.shelved().decide(open.remove(random.nextInt(open.size())), Verdict.MET, null);
      }
      log.serve(0, producer);

      assertThat(pass(log, producer)).isEqualTo(open);
    }
  }

  private static List<ShelfKey> pass(Log log, VerdictProducer producer) {
    List<ShelfKey> met = new ArrayList<>();
    while (true) {
      InstanceList page =
          producer.shelvedFrom(met.isEmpty() ? ShelfKey.firstOf(0) : met.getLast().next());
      if (page == null) {
        log.serve(0, producer);
      } else if (page.size() == 0) {
        return met;
      } else {
        for (int place = 0; place < page.size(); place++) {
          met.add(page.key(place));
        }
      }
    }
  }
}
