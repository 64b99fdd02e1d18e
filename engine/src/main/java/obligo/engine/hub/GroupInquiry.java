package obligo.engine.hub;

import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import obligo.engine.join.DueEpochs;
import obligo.model.Epochs;
import obligo.protocol.Answers;
import obligo.protocol.Coverage;
import obligo.protocol.Gap;
import obligo.protocol.Obligations;
import obligo.protocol.Peers;

/**
 * One batch that a hub has asked of every member of a group, for the sake of its <b>readers</b>,
 * which are owners' batches. It gives them the members' gaps and merged coverage.
 */
final class GroupInquiry {
  private final Agenda agenda;
  private final Consumer<Answers> matcher;
  private final MergedCoverage coverage;
  private final DueEpochs dueEpochs;
  private final List<Peers.Inquiry> inquiries = new ArrayList<>();
  private final Set<RoutedBatch> readers = new LinkedHashSet<>();

  /** Asks at once. The matcher is given each answer, and must deal with its matches. */
  GroupInquiry(Peers peers, Agenda agenda, Obligations batch, Consumer<Answers> matcher) {
    this.agenda = agenda;
    this.matcher = matcher;
    coverage = new MergedCoverage(batch.nodes(), batch.firstEpoch() - 1);
    dueEpochs = new DueEpochs(batch);
    for (int member = 0; member < batch.nodes().length; member++) {
      int node = batch.nodes()[member];
      inquiries.add(peers.ask(node, batch.about(node), new MemberListener(member)));
    }
    agenda.charge((long) batch.size() * batch.nodes().length);
  }

  Coverage coverage() {
    return coverage.published();
  }

  void addReader(RoutedBatch reader) {
    readers.add(reader);
  }

  void removeReader(RoutedBatch reader) {
    readers.remove(reader);
  }

  boolean hasReaders() {
    return !readers.isEmpty();
  }

  void cancel() {
    inquiries.forEach(Peers.Inquiry::cancel);
    inquiries.clear();
  }

  /** Wakes the readers if the coverage has moved, and returns when to be called again. */
  long publish(long nowMs) {
    if (coverage.publish(nowMs)) {
      readers.forEach(agenda::wake);
    }
    return coverage.deadlineMs();
  }

  private final class MemberListener implements Peers.Listener {
    private final int member;

    MemberListener(int member) {
      this.member = member;
    }

    @Override
    public void answered(Answers answers) {
      matcher.accept(answers);
      long telling = Math.min(answers.coverage().through(), Epochs.MAX);
      for (Gap gap : answers.gaps()) {
        telling = gap.to() >= Epochs.FOREVER ? gap.from() : telling;
        for (RoutedBatch reader : readers) {
          reader.add(gap);
          agenda.wake(reader);
        }
      }
      coverage.advance(member, answers.coverage().through(), dueEpochs.lastThrough(telling));
      agenda.noteEpoch(answers.coverage().through());
      agenda.wake(GroupInquiry.this);
      agenda.charge(1L + answers.matches().size());
    }

    @Override
    public void voided() {
      throw new IllegalStateException("A node's answers are never void");
    }
  }
}
