package obligo.monitor.logic;

import static obligo.model.Epochs.FOREVER;

/** Settled truths that are still needed. An epoch of which it has none counts as false. */
final class KeptTruths {
  private PackedEpochs surely = new PackedEpochs();
  private PackedEpochs unknown = new PackedEpochs();

  void copyFrom(KeptTruths other) {
    surely = other.surely.copy();
    unknown = other.unknown.copy();
  }

  /** Adds those of these that are settled. What it has of the same epochs is joined by "or". */
  void keep(Truths some) {
    Truths settled = some.settled();
    surely.addAll(settled.surely());
    unknown.addAll(settled.unknown());
  }

  /** These truths, or its own. */
  Truths with(Truths others) {
    EpochSet sure = surely.unpack();
    return others.or(new Truths(sure, sure.union(unknown.unpack()), FOREVER));
  }

  void forgetBefore(long epoch) {
    surely.forgetBefore(epoch);
    unknown.forgetBefore(epoch);
  }

  long bytes() {
    return surely.bytes() + unknown.bytes();
  }
}
