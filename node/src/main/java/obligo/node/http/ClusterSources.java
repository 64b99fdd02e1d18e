package obligo.node.http;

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
import obligo.node.inquiry.Inquiry;
import obligo.node.inquiry.LateSearch;
import obligo.node.inquiry.LogSearch;
import obligo.node.inquiry.Sources;
import obligo.storage.LogPartition;

/** Reads a partition that this process leads, and asks the nodes' leaders with a reader's token. */
record ClusterSources(
    Cluster cluster, Leaders leaders, Records records, LogPartition log, Request request)
    implements Sources {
  @Override
  public Rulebook rulebook() {
    return log.rulebook();
  }

  @Override
  public Vocabulary vocabulary() {
    return records.vocabulary();
  }

  @Override
  public EpochOffset offset() {
    return cluster.offset();
  }

  @Override
  public Layout layout() {
    return cluster.layout();
  }

  @Override
  public Optional<Search.Result> event(int node, Inquiry.Event inquiry) {
    return leaders.ask(
        node,
        Inquiry.Event.PATH,
        inquiry,
        request.token(),
        Search.Result.class,
        request::countAnswer);
  }

  @Override
  public Map<Integer, JournalAnswer> matches(
      List<Integer> nodes, IntFunction<Inquiry.Matches> inquiries) {
    return leaders.askEach(
        nodes,
        node ->
            leaders.ask(
                node,
                Inquiry.Matches.PATH,
                inquiries.apply(node),
                request.token(),
                JournalAnswer.class));
  }

  @Override
  public List<String> lateEvents(Set<Integer> nodes, IntFunction<Inquiry.Late> inquiries) {
    Map<Integer, LateSearch.Result> answers =
        leaders.askEach(
            cluster.sources().nodes().stream().filter(nodes::contains).toList(),
            node ->
                leaders.ask(
                    node,
                    Inquiry.Late.PATH,
                    inquiries.apply(node),
                    request.token(),
                    LateSearch.Result.class));
    return answers.values().stream().flatMap(answer -> answer.notes().stream()).toList();
  }

  @Override
  public Recollection stored(int node, Inquiry.Stored inquiry) {
    return leaders
        .ask(
            node,
            Inquiry.Stored.PATH,
            inquiry,
            request.token(),
            Recollection.class,
            request::countAnswer)
        .orElse(Recollection.NONE);
  }

  @Override
  public Optional<LogSearch.Entry> logged(int rule, int node, long epoch, int index) {
    return Optional.ofNullable(
        records
            .read(mayGoOn -> new LogSearch(log, node, epoch, index, mayGoOn).find(Set.of(rule)))
            .get(rule));
  }
}
