/**
 * What monitors say to each other, and how it is packed: obligations one way, answers and progress
 * marks the other, and a few notices.
 */
package obligo.monitor.letters;
