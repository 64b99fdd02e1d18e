/** When news must leave, so that it shares packets and still arrives within five epochs. */
package obligo.monitor.time;
