/** Times a settler by itself. */
package obligo.testbed.settler;
