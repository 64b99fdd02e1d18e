package obligo.storage;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import obligo.control.ControlState;
import obligo.language.Rulebook;
import obligo.model.BadInput;
import obligo.storage.disk.Catalog;
import obligo.storage.disk.FolderContent;
import obligo.storage.disk.Pieces;
import obligo.storage.disk.Snapshot;
import org.apache.ratis.server.protocol.TermIndex;

/** The state of the control log, outside a running replica. */
public final class ControlImage {
  /** The name of its folder in a process's data folder. */
  public static final String FOLDER = "control";

  private final TermIndex last;
  private final ControlState state;

  private ControlImage(Snapshot snapshot, List<Pieces.Command> commands, Rulebook first) {
    ControlState applied =
        snapshot.isNone()
            ? new ControlState(first)
            : ControlState.load(first, snapshot.state().reader());
    TermIndex reached = snapshot.last();
    for (Pieces.Command command : commands) {
      applied = applied.apply(command.bytes());
      reached = TermIndex.valueOf(command.span().term(), command.span().last());
    }
    state = applied;
    last = reached;
  }

  /** Reads the files of a backup, whose entries are all committed. */
  public static ControlImage ofBackup(Path folder, Rulebook first) throws IOException {
    FolderContent content = FolderContent.of(folder);
    return new ControlImage(content.snapshot(), content.commands(), first);
  }

  /**
   * Reads what a replica's folder shows to be committed. A leader makes each command from committed
   * state, so that is all but the last.
   */
  public static ControlImage ofReplica(Path folder, Rulebook first) throws IOException {
    FolderContent content = FolderContent.of(folder);
    List<Pieces.Command> all = content.commands();
    return new ControlImage(content.snapshot(), all.subList(0, Math.max(0, all.size() - 1)), first);
  }

  /** Reads what {@link #encode} gave, or throws {@link BadInput}. */
  public static ControlImage decode(byte[] bytes, Rulebook first) {
    Snapshot snapshot = Snapshot.decode(bytes).orElseThrow(() -> new BadInput("it is damaged"));
    return new ControlImage(snapshot, List.of(), first);
  }

  /** A state by itself, with a checksum. */
  public static byte[] encode(ControlState state) {
    return snapshotOf(state, TermIndex.valueOf(0, 0));
  }

  public ControlState state() {
    return state;
  }

  /** The file {@code snapshot}, with which alone a replica has that state in place of this one. */
  public byte[] snapshotWith(ControlState other) {
    return snapshotOf(other, last);
  }

  private static byte[] snapshotOf(ControlState state, TermIndex last) {
    return new Snapshot(last, Catalog.EMPTY, state.snapshot()).encode().toByteArray();
  }
}
