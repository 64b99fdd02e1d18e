package obligo.engine.hub;

import static java.util.Objects.requireNonNull;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import obligo.engine.join.DueEpochs;
import obligo.model.Epochs;
import obligo.planner.Need;
import obligo.planner.Values;
import obligo.protocol.Matches;
import obligo.protocol.Obligations;
import obligo.protocol.Peers;
import obligo.protocol.Question;
import org.jspecify.annotations.Nullable;

/**
 * The obligations of several owners, gathered into one batch that every member is asked. Equal ones
 * become one row, whose matches go to each owner.
 */
final class Forwarding {
  private record Row(
      Question question,
      long keyHigh,
      long keyLow,
      Values arguments,
      long from,
      long to,
      boolean isDueAtEnd) {}

  private record Reader(RoutedBatch batch, IntList rows) {}

  private static final int NONE = -1;

  private final Agenda agenda;
  private final Obligations merged;
  private final Map<Row, Integer> rowNumbers = new HashMap<>();

  /** A reader that needs no more leaves an empty place. */
  private final List<@Nullable Reader> readers = new ArrayList<>();

  /** Each merged row has a chain of uses: a reader, that reader's row, and the next use. */
  private final IntArrayList firstUse = new IntArrayList();

  private final IntArrayList uses = new IntArrayList();

  Forwarding(int[] members, Agenda agenda) {
    this.agenda = agenda;
    merged = new Obligations(members);
  }

  void add(RoutedBatch batch, IntList forwarded) {
    Obligations rows = batch.rows();
    for (int i = 0; i < forwarded.size(); i++) {
      int row = forwarded.getInt(i);
      int shared =
          numberOf(
              new Row(
                  rows.questions().get(rows.question(row)),
                  rows.keyHigh(row),
                  rows.keyLow(row),
                  rows.arguments(row),
                  rows.from(row),
                  rows.to(row),
                  rows.isDueAtEnd(row)));
      int earlier = firstUse.set(shared, uses.size());
      uses.add(readers.size());
      uses.add(row);
      uses.add(earlier);
    }
    if (forwarded.size() < rows.size()) {
      keepPace(batch, forwarded.getInt(0));
    }
    readers.add(new Reader(batch, forwarded));
  }

  /**
   * A batch is covered only as far as this leg is, and members speak only when a row is due. So
   * each range in which the batch is due gets a row that nobody reads, about a key of no event.
   */
  private void keepPace(RoutedBatch batch, int model) {
    Obligations rows = batch.rows();
    DueEpochs due = batch.dueEpochs();
    var question = new Question(rows.questions().get(rows.question(model)).query(), Need.NODES);
    for (int range = 0; range < due.ranges(); range++) {
      if (due.first(range) <= Epochs.MAX) {
        var _ =
            numberOf(
                new Row(
                    question,
                    0,
                    0,
                    rows.arguments(model),
                    due.first(range),
                    due.last(range),
                    false));
      }
    }
  }

  private int numberOf(Row row) {
    return rowNumbers.computeIfAbsent(
        row,
        _ -> {
          firstUse.add(NONE);
          int number =
              merged.add(
                  merged.number(row.question),
                  row.keyHigh,
                  row.keyLow,
                  row.arguments,
                  row.from,
                  row.to);
          merged.setDueAtEnd(number, row.isDueAtEnd);
          return number;
        });
  }

  /** Asks the members. Nothing may be added afterwards. */
  void send(Peers peers) {
    rowNumbers.clear();
    var group = new Group(agenda, merged.nodes(), merged.firstEpoch());
    List<Peers.Inquiry> inquiries = askMembers(peers, group);
    for (int i = 0; i < readers.size(); i++) {
      int place = i;
      Reader reader = requireNonNull(readers.get(place));
      reader.batch.addLeg(
          group,
          reader.rows,
          () -> {
            readers.set(place, null);
            if (!group.hasReaders()) {
              inquiries.forEach(Peers.Inquiry::cancel);
            }
          });
    }
  }

  private List<Peers.Inquiry> askMembers(Peers peers, Group group) {
    var due = new DueEpochs(merged);
    List<Peers.Inquiry> inquiries = new ArrayList<>();
    for (int node : merged.nodes()) {
      int member = inquiries.size();
      NodeListener listener =
          answers -> {
            distribute(answers.matches());
            answers.gaps().forEach(group::add);
            group.advance(
                member, answers.coverage().through(), due.lastThrough(Group.reachOf(answers)));
          };
      inquiries.add(peers.ask(node, merged.about(node), listener));
      agenda.charge(merged.size());
    }
    return inquiries;
  }

  private void distribute(Matches matches) {
    agenda.charge(1L + matches.size());
    for (int match = 0; match < matches.size(); match++) {
      for (int use = firstUse.getInt(matches.obligation(match));
          use != NONE;
          use = uses.getInt(use + 2)) {
        Reader reader = readers.get(uses.getInt(use));
        if (reader != null) {
          reader
              .batch
              .findings()
              .add(
                  uses.getInt(use + 1),
                  matches.node(match),
                  matches.epoch(match),
                  matches.value(match),
                  matches.report(match));
          agenda.wake(reader.batch);
        }
      }
    }
  }
}
