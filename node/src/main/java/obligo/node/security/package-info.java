/** Who is who: the cluster's certificates, and the tokens of its clients. */
package obligo.node.security;
