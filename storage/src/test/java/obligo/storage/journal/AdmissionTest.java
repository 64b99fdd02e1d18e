package obligo.storage.journal;

import static obligo.storage.Journals.events;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.IntStream;
import obligo.model.Batch;
import obligo.model.Batch.End;
import obligo.model.Event;
import obligo.model.Position;
import obligo.storage.Journals;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class AdmissionTest {
  /** The contract's rules, one event and one epoch at a time. */
  private static final class NaiveJournal {
    final TreeMap<Long, List<Event>> events = new TreeMap<>();
    final List<End> ends = new ArrayList<>();
    final TreeSet<Long> restated = new TreeSet<>();
    boolean closed;

    List<Event> of(long epoch) {
      return events.computeIfAbsent(epoch, _ -> new ArrayList<>());
    }

    Position next() {
      return new Position(ends.size(), of(ends.size()).size());
    }

    boolean isOpen(long epoch) {
      return !closed && epoch == ends.size();
    }

    boolean save(Batch batch) {
      List<Event> saved = of(batch.epoch());
      boolean fits = batch.epoch() <= ends.size() && batch.offset() <= saved.size();
      int index = batch.offset();
      for (Event event : batch.events()) {
        fits &=
            index < saved.size()
                ? saved.get(index).equals(event)
                : isOpen(batch.epoch()) && saved.add(event);
        index++;
      }
      if (batch.restate() && restated.add(batch.epoch())) {
        fits &= isOpen(batch.epoch());
      }
      for (long e = batch.epoch(); batch.end() != End.MORE && e <= batch.through(); e++) {
        fits &= of(e).size() == (e == batch.epoch() ? index : 0);
        fits &=
            e < ends.size() ? ends.get((int) e) == batch.end() : isOpen(e) && ends.add(batch.end());
      }
      closed |= batch.close();
      return fits && (!batch.close() || batch.next().equals(next()));
    }

    static NaiveJournal of(List<Batch> batches) {
      NaiveJournal journal = new NaiveJournal();
      batches.forEach(journal::save);
      return journal;
    }
  }

  private record InList(long first, List<Batch> batches) implements Admission.Saved {
    @Override
    public List<Batch> batchesOf(long epoch) {
      return Batches.of(epoch, batches);
    }
  }

  @Test
  void admitsExactlyWhatTheContractDoesHoweverResendsAreCut() throws IOException {
    int resendsAccepted = 0;
    for (int seed = 0; seed < 3_000; seed++) {
      Random random = new Random(seed);
      Random sequels = new Random(~seed);
      List<Batch> sent = new ArrayList<>();
      List<Batch> saved = new ArrayList<>();
      for (int request = 0; request < 30; request++) {
        NaiveJournal naive = NaiveJournal.of(sent);
        Frontier before = saved.isEmpty() ? Frontier.before(0) : Frontier.after(saved.getLast());
        Admission admission = new Admission(before, new InList(0, saved));
        List<Batch> batches = new ArrayList<>();
        boolean fits = true;
        for (int i = 1 + random.nextInt(6); i > 0 && fits; i--) {
          Batch batch = nearby(naive.next(), random);
          batches.add(batch);
          fits = naive.save(batch);
          admission = new Admission(before, new InList(0, saved));
          assertThat(admits(admission, batches))
              .as("seed %d: %s after %s", seed, batches, sent)
              .isEqualTo(fits);
        }
        if (!fits) {
          assertNothingLaterMakesUpFor(batches, before, saved, naive.next(), sequels);
        } else {
          resendsAccepted += batches.equals(admission.admitted()) ? 0 : 1;
          sent.addAll(batches);
          saved.addAll(admission.admitted());
          assertThat(admission.frontier()).isEqualTo(new Frontier(naive.next(), naive.closed));
        }
      }
      assertSameEpochs(seed, saved, NaiveJournal.of(sent));
    }
    assertThat(resendsAccepted).isGreaterThan(3_000);
  }

  @Test
  void refusesWhatIsOlderThanTheRetention() throws IOException {
    List<Batch> saved = List.of(Journals.epoch(0), Journals.epoch(1));
    Admission admission = new Admission(Frontier.after(saved.getLast()), new InList(1, saved));
    assertThat(admits(admission, List.of(Journals.epoch(0)))).isFalse();
    assertThat(admits(admission, List.of(Journals.epoch(1)))).isTrue();
  }

  @ParameterizedTest
  @EnumSource(names = {"SEAL", "MORE"})
  void anEpochThatIsSentAgainInManyBatchesIsReadOnce(End end) throws IOException {
    List<Batch> saved =
        IntStream.range(0, 100)
            .mapToObj(i -> new Batch(0, i, events(i, 1), i < 99 ? End.MORE : end, 0, false, false))
            .toList();
    List<Long> read = new ArrayList<>();
    Admission.Saved journal =
        new Admission.Saved() {
          @Override
          public long first() {
            return 0;
          }

          @Override
          public List<Batch> batchesOf(long epoch) {
            read.add(epoch);
            return saved;
          }
        };
    Admission admission = new Admission(Frontier.after(saved.getLast()), journal);

    assertThat(admits(admission, saved)).isTrue();

    assertThat(read).containsExactly(0L);
  }

  /** What is repeated is compared last, when the batches after it have been taken already. */
  private static void assertNothingLaterMakesUpFor(
      List<Batch> wrong, Frontier before, List<Batch> saved, Position reached, Random random)
      throws IOException {
    List<Batch> request = new ArrayList<>(wrong);
    for (Position at = reached; request.size() < wrong.size() + 3; at = request.getLast().next()) {
      request.add(nearby(at, random));
      assertThat(admits(new Admission(before, new InList(0, saved)), request))
          .as("%s after %s", request, saved)
          .isFalse();
    }
  }

  private static void assertSameEpochs(int seed, List<Batch> saved, NaiveJournal naive) {
    for (int e = 0; e <= naive.ends.size(); e++) {
      Batch whole = Batches.join(e, Batches.of(e, saved));
      End end = e < naive.ends.size() ? naive.ends.get(e) : End.MORE;
      assertThat(List.of(whole.events(), whole.end(), whole.restate()))
          .as("seed %d, epoch %d", seed, e)
          .isEqualTo(List.of(naive.of(e), end, naive.restated.contains((long) e)));
    }
  }

  private static boolean admits(Admission admission, List<Batch> request) throws IOException {
    try {
      admission.admit(request);
      return true;
    } catch (Admission.Refusal e) {
      return false;
    }
  }

  private static Batch nearby(Position at, Random random) {
    boolean inOrder = random.nextInt(3) == 0;
    long epoch = inOrder ? at.epoch() : Math.max(0, at.epoch() + 1 - random.nextInt(5));
    int offset = inOrder ? at.offset() : random.nextInt(2) * random.nextInt(4);
    long salt = random.nextInt(10) == 0 ? 50 : 0;
    End end = List.of(End.SEAL, End.SEAL, End.MORE, End.MORE, End.GAP).get(random.nextInt(5));
    return new Batch(
        epoch,
        offset,
        events(epoch * 100 + offset + salt, random.nextLong(2) * random.nextLong(4)),
        end,
        epoch + (end == End.MORE ? 0 : random.nextLong(2) * random.nextLong(4)),
        random.nextInt(8) == 0,
        random.nextInt(25) == 0);
  }
}
