/** Numbers packed to the bit, for the messages in which bytes are the point. */
package obligo.monitor.bits;
