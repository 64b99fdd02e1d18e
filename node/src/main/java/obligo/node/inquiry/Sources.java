package obligo.node.inquiry;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.IntFunction;
import obligo.engine.explain.JournalAnswer;
import obligo.engine.explain.Recollection;
import obligo.engine.explain.Search;
import obligo.formats.Vocabulary;
import obligo.language.Rulebook;
import obligo.model.EpochOffset;
import obligo.model.Layout;
import obligo.node.deployment.Cluster;

/** What an {@link Investigation} reads: a running cluster, or a backtest. */
public interface Sources {
  Rulebook rulebook();

  Vocabulary vocabulary();

  EpochOffset offset();

  Layout layout();

  default String nameOf(int participant) {
    return Cluster.nameOf(participant, layout(), vocabulary());
  }

  /** Empty if the node does not answer. */
  Optional<Search.Result> event(int node, Inquiry.Event inquiry);

  /** Nodes that do not answer are left out. */
  Map<Integer, JournalAnswer> matches(List<Integer> nodes, IntFunction<Inquiry.Matches> inquiries);

  /** What those of these nodes that have sources say of late events. A backtest has none. */
  default List<String> lateEvents(Set<Integer> nodes, IntFunction<Inquiry.Late> inquiries) {
    return List.of();
  }

  /** A backtest has whole journals, and needs no store. */
  default Recollection stored(int node, Inquiry.Stored inquiry) {
    return Recollection.NONE;
  }

  /** An instance's verdict, if the log has it. */
  Optional<LogSearch.Entry> logged(int rule, int node, long epoch, int index);
}
