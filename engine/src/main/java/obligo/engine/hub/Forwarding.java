package obligo.engine.hub;

import static java.util.Objects.requireNonNull;

import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.IdentityHashMap;
import java.util.List;
import obligo.model.Epochs;
import obligo.protocol.Answers;
import obligo.protocol.Matches;
import obligo.protocol.Peers;
import org.jspecify.annotations.Nullable;

/**
 * What several owners ask in one round, gathered into one batch for each node. So a node hears from
 * a hub once in a round, however many owners have something to ask it.
 */
final class Forwarding {
  /** One owner's batch, with the nodes and the epochs that its forwarded rows need. */
  private static final class Reader {
    final int number;
    final RoutedBatch batch;
    final BitSet nodes = new BitSet();
    long first = Epochs.FOREVER;
    long last = -1;

    Reader(int number, RoutedBatch batch) {
      this.number = number;
      this.batch = batch;
    }
  }

  private final Agenda agenda;
  private final Int2ObjectMap<MergedBatch> byNode = new Int2ObjectLinkedOpenHashMap<>();
  private final IdentityHashMap<RoutedBatch, Reader> readerOf = new IdentityHashMap<>();

  /** A reader that needs no more leaves an empty place. */
  private final List<@Nullable Reader> readers = new ArrayList<>();

  Forwarding(Agenda agenda) {
    this.agenda = agenda;
  }

  /**
   * Has these nodes asked about a row. It is an error to ask one of them about it twice.
   *
   * @param first they are known to have nothing for it before this epoch
   */
  void add(RoutedBatch batch, int row, long first, int... nodes) {
    Reader reader = readerOf.computeIfAbsent(batch, this::newReader);
    reader.first = Math.min(reader.first, first);
    reader.last = Math.max(reader.last, batch.rows().to(row));
    for (int node : nodes) {
      reader.nodes.set(node);
      byNode.computeIfAbsent(node, MergedBatch::new).add(batch.rows(), row, reader.number);
    }
    agenda.charge(nodes.length);
  }

  private Reader newReader(RoutedBatch batch) {
    readers.add(new Reader(readers.size(), batch));
    return requireNonNull(readers.getLast());
  }

  /** Asks the nodes. Nothing may be added afterwards. */
  void send(Peers peers) {
    int[] members = byNode.keySet().intStream().sorted().toArray();
    long[] firstEpochs = new long[members.length];
    for (int member = 0; member < members.length; member++) {
      firstEpochs[member] = byNode.get(members[member]).firstEpoch();
    }
    var group = new Group(agenda, members, firstEpochs);
    List<Peers.Inquiry> inquiries = new ArrayList<>();
    for (int member = 0; member < members.length; member++) {
      MergedBatch batch = byNode.get(members[member]);
      var listener = new Member(group, member, batch, agenda.expectReply(batch));
      inquiries.add(peers.ask(members[member], batch.finish(), listener));
    }
    for (int i = 0; i < readers.size(); i++) {
      int number = i;
      Reader reader = requireNonNull(readers.get(number));
      reader
          .batch
          .legs()
          .add(
              group,
              reader.first,
              reader.last,
              reader.nodes::get,
              () -> {
                readers.set(number, null);
                if (!group.hasReaders()) {
                  inquiries.forEach(Peers.Inquiry::cancel);
                }
              });
    }
    readerOf.clear();
  }

  /** Passes one node's answers on to the owners who asked. */
  private final class Member implements NodeListener {
    private final Group group;
    private final int member;
    private final MergedBatch batch;
    private @Nullable Runnable onFirstAnswer;

    Member(Group group, int member, MergedBatch batch, Runnable onFirstAnswer) {
      this.group = group;
      this.member = member;
      this.batch = batch;
      this.onFirstAnswer = onFirstAnswer;
    }

    @Override
    public void answered(Answers answers) {
      if (onFirstAnswer != null) {
        onFirstAnswer.run();
        onFirstAnswer = null;
      }
      distribute(answers.matches());
      answers.gaps().forEach(group::add);
      long through = answers.coverage().through();
      boolean isSatisfied = batch.isSatisfiedBy(answers);
      agenda.noteEpoch(isSatisfied ? -1 : Math.min(Group.reachOf(answers), batch.lastEpoch()));
      group.advance(member, through, isSatisfied ? -1 : Math.min(through, batch.lastEpoch()));
    }

    private void distribute(Matches matches) {
      agenda.charge(1L + matches.size());
      for (int match = 0; match < matches.size(); match++) {
        for (int use = batch.firstUse(matches.obligation(match));
            use != MergedBatch.NONE;
            use = batch.nextUse(use)) {
          Reader reader = readers.get(batch.readerOf(use));
          if (reader != null) {
            reader
                .batch
                .findings()
                .add(
                    batch.rowOf(use),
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
}
