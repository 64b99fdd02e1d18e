/**
 * Sorted tables of bytes, in which a node keeps what stays open for long. Nothing here knows what
 * the rows mean.
 */
package obligo.state;
