/** The hold rule, checked centrally by Apache Flink. It uses nothing of Obligo's. */
package obligo.flink;
