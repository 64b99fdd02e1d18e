package obligo.node.report;

import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A process's answer to one step of a backup.
 *
 * @param cluster the digest of what is fixed in its cluster, in hexadecimal
 * @param formats those in which it stores data
 * @param groups the participants that it leads in this backup
 * @param files only in the answer to {@link Step#PIN}. They are fetched by their places in the list
 * @param revision of its deployment file. See {@link obligo.node.deployment.ChangingFiles}
 * @param digests of its tokens and its sources.json, only in the answer to {@link Step#PIN}
 * @param lost the processes that it knows to be lost with their site, and not yet replaced
 */
public record BackupReply(
    String cluster,
    String formats,
    List<Integer> groups,
    List<BackupReply.File> files,
    @Nullable Integer revision,
    Map<String, String> digests,
    @Nullable List<String> lost) {
  /** Every process takes each of the first six before any takes the next. */
  public enum Step {
    BEGIN,
    HOLD,
    CUT_PARTITIONS,
    CUT_JOURNALS,
    /** Cuts the control log, and ends the hold. */
    RELEASE,
    PIN,
    RENEW,
    END
  }

  /**
   * A file that is pinned.
   *
   * @param name its path in a data folder
   * @param stamp files with equal stamps have equal content
   */
  public record File(int group, String name, long bytes, String stamp) {}
}
