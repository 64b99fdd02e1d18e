package obligo.monitor.pool;

import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import obligo.model.Event;
import obligo.model.Layout;
import obligo.model.SavedEpochs;
import obligo.monitor.Seating;
import obligo.monitor.Tuning.Pooling;

/** What a node is asked, and whether it would be cheaper to feed a pool instead. */
final class Demand {
  interface Wanted {
    void accept(int hub, Subject subject, Note.Want want);
  }

  private static final int WINDOW_EPOCHS = 4;

  private final Layout layout;
  private final int self;
  private final boolean always;
  private final SavedEpochs journal;
  private final Map<Subject, Int2IntOpenHashMap> byOwner = new LinkedHashMap<>();
  private long countedFrom;

  Demand(Seating seating, SavedEpochs journal) {
    this.layout = seating.layout();
    this.self = seating.self().participant();
    this.always = seating.tuning().pooling() == Pooling.ALWAYS;
    this.journal = journal;
  }

  void count(Subject subject, int owner, int obligations) {
    byOwner.computeIfAbsent(subject, _ -> new Int2IntOpenHashMap()).addTo(owner, obligations);
  }

  /** Every few epochs, names the pools that it wants. */
  void review(Wanted wanted) {
    long next = journal.next();
    if (next - countedFrom >= WINDOW_EPOCHS) {
      double epochs = (double) (next - countedFrom);
      if (journal.first() < next) {
        List<Event> sample = byOwner.isEmpty() ? List.of() : journal.read(next - 1).events();
        byOwner.forEach((subject, asked) -> weigh(subject, asked, epochs, sample, wanted));
      }
      byOwner.clear();
      countedFrom = next;
    }
  }

  /** Supposes that the other members are like this one. The hub will know better. */
  private void weigh(
      Subject subject, Int2IntOpenHashMap asked, double epochs, List<Event> sample, Wanted wanted) {
    int hubs = subject.hubsOfAMember(layout);
    double members =
        subject.isAtGroup() ? subject.group.size() : (double) layout.nodes() / layout.partitions();
    double direct = 0;
    double obligations = 0;
    for (int count : asked.values().toIntArray()) {
      direct += Tariff.asking(count / epochs, subject.keyBytes);
      obligations += count / epochs;
    }
    double ofAnOwner = obligations / layout.nodes() / hubs * (subject.isAtGroup() ? 1 : members);
    double owners = layout.nodes() / members;
    double feeding = subject.bytesToFeed(sample) / hubs + Tariff.FEEDING_BYTES;
    double pooled =
        feeding + owners * (Tariff.asking(ofAnOwner, subject.keyBytes) + Tariff.MARKS_BYTES);
    if (always || direct / hubs > Tariff.GAIN_TO_OPEN * pooled) {
      Note.Want want =
          new Note.Want(
              subject.name, scaled(obligations / hubs), scaled(direct / hubs), scaled(feeding));
      for (int partition = 0; partition < layout.partitions(); partition++) {
        if (subject.isAtGroup() || partition == layout.partitionOf(self)) {
          wanted.accept(layout.hub(partition), subject, want);
        }
      }
    }
  }

  private static int scaled(double anEpoch) {
    return (int) (anEpoch * Note.Want.EPOCHS);
  }
}
