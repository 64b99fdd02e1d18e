package obligo.node.http;

import java.util.function.Supplier;
import obligo.model.Topology;
import obligo.node.report.ClusterStatus;
import obligo.sources.settings.Source;
import obligo.sources.settings.SourceHistory;
import obligo.sources.settings.SourceSettings;

/**
 * Refuses a state while some source could misread its restatement. One that is cut off from the log
 * goes on without having heard of the state. It would drop a restated key as a repeat, or by
 * arrival take the restatement for finished, and the key would be off.
 */
record AddedStates(SourceHistory base, Supplier<ClusterStatus> status) {
  /** Throws a {@link Problem} unless no source both restates and needs to know the states. */
  void requireThatNoneIsMisread(String state) {
    Topology topology = base.rulebook().newest().topology();
    for (ClusterStatus.Node node : status.get().nodes()) {
      SourceSettings settings = base.at(topology.number(node.name()).orElse(-1)).orElse(null);
      if (settings == null || node.closed()) {
        continue;
      }
      Source source = settings.source();
      if (source.shape().restatingType() != null
          && (source.shape().id() != null || source.isByArrival())) {
        throw Problem.badRequest(
            "nothing was changed: the source of %s restates, and until it had heard of the state '%s' it could lose restated keys. First apply \"states\": \"off\" there, and then the state together with the restating type"
                .formatted(node.name(), state));
      } else if (settings.version() > 1
          && (node.source() == null || node.source().settingsVersion() != settings.version())) {
        throw Problem.unavailable(
            "nothing was changed: the source of %s has not said that it goes by version %d"
                .formatted(node.name(), settings.version()));
      }
    }
  }
}
