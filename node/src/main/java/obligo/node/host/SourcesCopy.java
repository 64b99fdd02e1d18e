package obligo.node.host;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import obligo.language.Rulebook;
import obligo.node.deployment.AppliedRules;
import obligo.node.deployment.Cluster;
import obligo.node.deployment.KnownSources;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Keeps a process's {@link KnownSources} through a restart, so that it serves without the log. */
final class SourcesCopy {
  private static final Logger LOG = LoggerFactory.getLogger(SourcesCopy.class);

  private final KnownSources known;
  private final Path folder;
  private long incarnation;
  private long savedId;
  private boolean hasWarned;

  /**
   * Takes in the copies of this data folder and of the cluster's workload. See {@link
   * FirstSources#check}.
   */
  SourcesCopy(Cluster cluster, Path folder) {
    this.folder = folder;
    known = cluster.knownSources();
    incarnation = ControlWitness.positionIn(folder).incarnation();
    for (Path place : List.of(Path.of(cluster.seats().deployment().rules()), folder)) {
      AppliedRules.in(place, cluster.rulebook())
          .filter(copy -> incarnation == 0 || copy.incarnation() == incarnation)
          .ifPresent(
              copy -> {
                incarnation = copy.incarnation();
                var _ = known.follow(copy.rulebook());
              });
    }
    FirstSources.check(known.history(), folder);
  }

  /** {@code ofTheLog} is the control log's incarnation, or 0 if that is not known. */
  void tend(Rulebook heard, long ofTheLog) {
    if (ofTheLog == 0) {
      return;
    } else if (incarnation != 0 && incarnation != ofTheLog) {
      known.forget();
      savedId = -1;
    }
    incarnation = ofTheLog;
    var _ = known.follow(heard);
    Rulebook newest = known.newestRules();
    try {
      if (newest.id() != savedId) {
        new AppliedRules(incarnation, newest).saveIn(folder);
        savedId = newest.id();
      }
    } catch (IOException e) {
      if (!hasWarned) {
        LOG.warn("Cannot write {} in {}: {}", AppliedRules.FILE, folder, e.toString());
      }
      hasWarned = true;
    }
  }
}
