package obligo.engine;

import java.util.List;
import obligo.language.Rulebook;

/**
 * Where a node's monitor stands, once it has heard from the verdict log.
 *
 * @param nextEpoch the first whose instances it has yet to start. A journal that does not reach it
 *     has lost epochs
 * @param rulebook the versions that it has heard of, which may declare more events
 * @param bookmark the last that the log had when it gave the lease, or empty
 * @param fencingToken that of the lease
 */
public record Standing(long nextEpoch, Rulebook rulebook, List<Long> bookmark, long fencingToken) {}
