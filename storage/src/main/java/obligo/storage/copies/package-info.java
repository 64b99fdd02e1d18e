/**
 * Packs a log's entries on their way from a leader to its followers. Both ends keep a model of the
 * entries before, and a follower gets back the very bytes that were packed. It touches no disk.
 */
package obligo.storage.copies;
