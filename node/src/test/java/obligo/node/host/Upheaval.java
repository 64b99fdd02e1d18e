package obligo.node.host;

import obligo.node.host.SourceSimulation.Kind;

/**
 * What an operator does to a source whose records turn states on. Other faults follow it. Each is
 * for the kinds of source that go on by themselves after a restore.
 */
enum Upheaval {
  A_FIRST_START(Kind.EXACT, Kind.NAMED, Kind.ANY, Kind.TOPIC),
  A_RESTORE_OF_AN_EMPTY_JOURNAL(Kind.EXACT, Kind.NAMED, Kind.TOPIC),
  EMPTY_DISKS_THAT_ARE_PUT_BACK(Kind.NAMED),
  A_CHANGE_OF_SETTINGS(Kind.EXACT, Kind.NAMED, Kind.TOPIC),
  A_CHANGE_WHILE_THE_TOPIC_IS_NOT_READ(Kind.TOPIC),
  A_LOST_SITE_AROUND_A_CHANGE(Kind.TOPIC),
  A_RESTORE_FROM_BEFORE_A_CHANGE(Kind.EXACT, Kind.NAMED, Kind.TOPIC),
  A_DEPLOY(Kind.EXACT),
  A_RESTORE_FROM_BEFORE_A_DEPLOY(Kind.EXACT);

  @SuppressWarnings("ImmutableEnumChecker") // Nothing writes to it.
  private final Kind[] kinds;

  Upheaval(Kind... kinds) {
    this.kinds = kinds;
  }

  /** Whether the list of writers begins with one that is then taken out. */
  boolean takesOutAWriter() {
    return this == A_DEPLOY || this == A_RESTORE_FROM_BEFORE_A_DEPLOY;
  }

  Kind kind(VirtualTime time) {
    return time.oneOf(kinds);
  }
}
