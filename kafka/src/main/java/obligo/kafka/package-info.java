/**
 * The connector: one process on a machine, which reads the topics of the nodes that are led there
 * and writes verdicts to topics. It keeps nothing. Offsets are in the nodes' journals, and a sink's
 * cursor is in Kafka. No other module may depend on this one, so Kafka's jars stay out of the
 * nodes.
 */
package obligo.kafka;
