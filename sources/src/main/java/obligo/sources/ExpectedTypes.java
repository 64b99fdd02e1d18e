package obligo.sources;

import obligo.formats.ByteReader;

/**
 * How many types of events a change of the rules declares that may have been made by now. The
 * source has promised that change to pass none of them over, and its journal binds every later
 * leader to that.
 */
final class ExpectedTypes {
  private static final int TAG = 20;

  final SavedMap<Integer> saved =
      new SavedMap<>(TAG, (types, out) -> out.writeVarint(types), ByteReader::readInt);

  void raiseTo(int types) {
    saved.put("", Math.max(types, expected()));
  }

  /**
   * Whether a post that was read with so many types may pass records over.
   *
   * @param isConfirmed whether the control log has said since the last promise that there are no
   *     more. That change has then failed, which ends the promise
   */
  boolean admit(int types, boolean isConfirmed) {
    if (types < expected() && isConfirmed) {
      saved.put("", types);
    }
    return types >= expected();
  }

  private int expected() {
    return saved.view().getOrDefault("", 0);
  }
}
