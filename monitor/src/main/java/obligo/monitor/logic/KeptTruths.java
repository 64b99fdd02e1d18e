package obligo.monitor.logic;

import static obligo.model.Epochs.FOREVER;

/** Settled truths that are still needed. An epoch of which it has none counts as false. */
final class KeptTruths {
  private final PackedEpochs surely = new PackedEpochs();
  private final PackedEpochs unknown = new PackedEpochs();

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
