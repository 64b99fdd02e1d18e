/** Times the new core's settler by itself. */
package obligo.testbed.settler;
