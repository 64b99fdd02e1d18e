package obligo.node.host;

import java.util.Arrays;
import obligo.formats.ByteWriter;
import obligo.storage.ControlLog;

/**
 * What one process can ask of another on the copy port. A request begins with the number of its
 * group if it is for a replica, and otherwise with a tag that no group has.
 */
enum CallKind {
  REPLICA,
  CONTROL,
  HANDOVER,
  CLOCK,
  ROLL_CALL,
  JOURNAL_ENDS,
  ORIGIN,
  CALL_BACK,
  SILENCE,
  CLOSE_WITNESS,
  SURVIVOR,
  STREAM,
  CONTROL_RELAY,
  REFUSAL,
  REFUSED_TOKEN,
  OUTCOME,
  REVOCATIONS;

  private static final CallKind[] ALL = values();

  @SuppressWarnings("ImmutableEnumChecker") // Nothing writes to it.
  private final byte[] head = encodeTag();

  /** Counts down from the control log's group, so a new kind goes last. */
  int tag() {
    return ControlLog.GROUP - ordinal();
  }

  private byte[] encodeTag() {
    var out = new ByteWriter();
    out.writeVarint(tag());
    return out.toByteArray();
  }

  static CallKind of(byte[] request) {
    for (CallKind kind : ALL) {
      int length = kind.head.length;
      if (request.length >= length && Arrays.equals(request, 0, length, kind.head, 0, length)) {
        return kind;
      }
    }
    return REPLICA;
  }
}
