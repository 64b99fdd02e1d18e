package obligo.node.host;

/**
 * What a process knows of time, for its sources.
 *
 * @param copiedAtMs see {@link FolderOrigin#copiedAtMs}
 */
record SourceTime(AgreedClock clock, long copiedAtMs) {}
