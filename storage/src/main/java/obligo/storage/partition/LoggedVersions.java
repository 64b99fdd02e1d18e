package obligo.storage.partition;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import obligo.control.RuleVersion;
import obligo.formats.ByteReader;
import obligo.formats.Format;
import obligo.language.Rulebook;
import obligo.storage.disk.FolderContent;
import obligo.storage.disk.Pieces;
import obligo.verdicts.VerdictStateMachine;

/**
 * Finds the versions of the rules in the folder of a partition's replica, without running it. See
 * {@link PartitionMachine} for the layouts.
 */
public final class LoggedVersions {
  private LoggedVersions() {}

  /** In order. Those that format level 1 made may be missing. */
  public static List<RuleVersion> in(Path folder, Rulebook first) throws IOException {
    FolderContent content = FolderContent.of(folder);
    List<RuleVersion> found = new ArrayList<>();
    if (!content.snapshot().isNone()) {
      ByteReader in = content.snapshot().state().reader();
      Format.VERDICT_LOG.readHeader(in);
      var _ = new OutputChecksum(in);
      found.addAll(VerdictStateMachine.versionsIn(in.readRope().stream(), first));
    }
    for (Pieces.Command command : content.commands()) {
      ByteReader in = Format.VERDICT_LOG.open(command.bytes());
      var _ = in.readInt();
      var _ = OutputChecksum.Mark.read(in);
      while (in.hasMore()) {
        found.addAll(VerdictStateMachine.versionsIn(in.readBytes()));
      }
    }
    SortedMap<Integer, RuleVersion> byNumber = new TreeMap<>();
    found.forEach(version -> byNumber.putIfAbsent(version.number(), version));
    return List.copyOf(byNumber.values());
  }
}
