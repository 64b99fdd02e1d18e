/**
 * What {@code explain} and {@code find} ask of the leaders of journals and partitions, and what
 * they answer. All of it goes over the HTTP port, and only reads.
 */
package obligo.node.inquiry;
