package obligo.storage.partition;

import java.io.IOException;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.ObjLongConsumer;
import obligo.formats.ByteRope;
import obligo.language.Rulebook;
import obligo.model.EpochOffset;
import obligo.model.VerdictSink;
import obligo.verdicts.VerdictStateMachine;
import obligo.verdicts.pending.PendingInstances;
import obligo.verdicts.shelf.InstanceList;
import obligo.verdicts.shelf.ShelfFiles;
import obligo.verdicts.shelf.ShelfKey;
import obligo.verdicts.shelf.ShelfManifest;

/**
 * What a partition needs of its {@link VerdictStateMachine}, whose commands it does not look into.
 */
public interface Clerk {
  /** As {@link VerdictStateMachine#apply}. */
  byte[] apply(byte[] command, VerdictSink sink, Consumer<String> onRejected);

  /** What it returns stays as it is while further commands are applied. */
  ByteRope save();

  void load(ByteRope state) throws IOException;

  /** Comes before anything else. */
  default void keepShelvesIn(ShelfFiles files) {}

  /** The files that belong to what {@link #save} returns. */
  default ShelfManifest shelfManifest() {
    return ShelfManifest.NONE;
  }

  /** As {@link VerdictStateMachine#cut}. */
  default long cut() {
    return 0;
  }

  default void forEachNextEpoch(ObjLongConsumer<Integer> action) {}

  /** As {@link VerdictStateMachine#pendingOf}. */
  default Optional<PendingInstances> pendingOf(int owner) {
    return Optional.empty();
  }

  /** As {@link VerdictStateMachine#shelvedFrom}. */
  default InstanceList shelvedFrom(int owner, ShelfKey from) {
    return new InstanceList();
  }

  /** Tells {@code onRulebook} the state machine's rulebook after each change of state. */
  static Clerk of(
      VerdictStateMachine stateMachine, EpochOffset offset, Consumer<Rulebook> onRulebook) {
    return new Clerk() {
      @Override
      public byte[] apply(byte[] command, VerdictSink sink, Consumer<String> onRejected) {
        byte[] reply = stateMachine.apply(command, offset.feeding(sink), onRejected);
        onRulebook.accept(stateMachine.rulebook());
        return reply;
      }

      @Override
      public long cut() {
        return stateMachine.cut();
      }

      @Override
      public void forEachNextEpoch(ObjLongConsumer<Integer> action) {
        stateMachine.forEachNextEpoch(action);
      }

      @Override
      public Optional<PendingInstances> pendingOf(int owner) {
        return stateMachine.pendingOf(owner);
      }

      @Override
      public InstanceList shelvedFrom(int owner, ShelfKey from) {
        return stateMachine.shelvedFrom(owner, from);
      }

      @Override
      public ByteRope save() {
        return stateMachine.snapshot();
      }

      @Override
      public void keepShelvesIn(ShelfFiles files) {
        stateMachine.keepShelvesIn(files);
      }

      @Override
      public ShelfManifest shelfManifest() {
        return stateMachine.shelfManifest();
      }

      @Override
      public void load(ByteRope state) throws IOException {
        stateMachine.load(state.stream());
        onRulebook.accept(stateMachine.rulebook());
      }
    };
  }
}
