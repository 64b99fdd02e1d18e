package obligo.storage;

import obligo.formats.LogPosition;

/**
 * Consecutive verdicts of a partition. It begins and ends between two blocks.
 *
 * @param end the number after the last
 */
public record LogRange(LogPosition start, long end) {}
