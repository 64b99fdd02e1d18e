/**
 * Reads the verdict log for a subscriber: each partition from its leader, wherever that is, merged
 * into one stream. Every step blocks, so a subscriber that stops reading stops only its own
 * threads.
 */
package obligo.node.subscription;
