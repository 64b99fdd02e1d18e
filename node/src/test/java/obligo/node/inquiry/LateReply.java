package obligo.node.inquiry;

import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.IntFunction;
import obligo.engine.Core;
import obligo.engine.explain.JournalAnswer;
import obligo.engine.explain.JournalQuery;
import obligo.engine.explain.Search;
import obligo.engine.explain.Travel;
import obligo.formats.Vocabulary;
import obligo.language.RuleSet;
import obligo.language.Rulebook;
import obligo.language.Rules;
import obligo.model.Batch;
import obligo.model.EpochOffset;
import obligo.model.Event;
import obligo.model.Layout;
import obligo.model.SavedEpochs;
import obligo.model.Topology;
import obligo.monitor.explain.OldStateReader;
import obligo.storage.LogPartition;

/** Node b asks eight times in epoch 1, and node a replies in a much later one. */
record LateReply(LogPartition log, long replyEpoch) implements Sources {
  private static final RuleSet RULES =
      Rules.compile(
          """
          event ask(id: int)
          event reply(id: int)
          rule first on q: ask at a expect reply(id == q.id) at a
          rule second on q: ask at a expect reply(id == q.id) at b
          rule late on q: ask at b expect eventually[0,5000] reply(id == q.id) at a
          """,
          new Topology(List.of("a", "b"), Map.of()));

  /** Has events of that type in one epoch, and none in any other. */
  private record Journal(long busyEpoch, int type) implements SavedEpochs {
    @Override
    public Batch read(long epoch) {
      var event = new Event(type, new long[] {1}, Event.NO_TEXTS);
      return Batch.sealed(epoch, Collections.nCopies(epoch == busyEpoch ? 8 : 0, event));
    }

    @Override
    public long first() {
      return 0;
    }

    @Override
    public long next() {
      return 100_000;
    }

    @Override
    public boolean closed() {
      return false;
    }

    @Override
    public Optional<byte[]> checkpoint() {
      return Optional.empty();
    }

    @Override
    public void saveCheckpoint(byte[] checkpoint, Runnable whenSaved) {}

    @Override
    public void releaseBefore(long epoch) {}
  }

  /** Of b's last event. */
  Optional<Explanation.Logged> explainedVerdict(String rule) {
    var wanted = new Investigation.Wanted(rule, 1, Optional.of(1L), 7);
    return Optional.ofNullable(new Investigation(this, wanted).explain().logged());
  }

  @Override
  public Rulebook rulebook() {
    return Rulebook.of(RULES);
  }

  @Override
  public Vocabulary vocabulary() {
    return new Vocabulary(RULES.schema(), RULES.topology(), /* allowUndeclared= */ false);
  }

  @Override
  public EpochOffset offset() {
    return EpochOffset.NONE;
  }

  @Override
  public Core core() {
    return Core.OLD;
  }

  @Override
  public Layout layout() {
    return new Layout(List.of(0, 0), 1);
  }

  @Override
  public Optional<Search.Result> event(int node, Inquiry.Event asked) {
    return Optional.of(Search.at(new Journal(1, 0), asked.epoch(), asked.index(), vocabulary()));
  }

  @Override
  public Map<Integer, JournalAnswer> matches(
      List<Integer> nodes, IntFunction<Inquiry.Matches> inquiries) {
    Inquiry.Matches asked = inquiries.apply(0);
    var query =
        new JournalQuery(
            RULES,
            0,
            asked.lookups(),
            new Journal(replyEpoch, 1),
            EpochOffset.NONE,
            OldStateReader::new,
            () -> true);
    return Map.of(0, query.ask(new JournalAnswer.Span(asked.from(), asked.to())));
  }

  @Override
  public Travel travel(int node, Inquiry.Subformulas inquiry) {
    return Travel.UNKNOWN;
  }

  @Override
  public Optional<LogSearch.Entry> logged(
      int rule, int node, long epoch, int index, long decidedFrom) {
    var search = new LogSearch(log, node, epoch, index, () -> true);
    return Optional.ofNullable(search.find(Set.of(rule), decidedFrom).get(rule));
  }
}
