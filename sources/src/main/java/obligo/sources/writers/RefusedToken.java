package obligo.sources.writers;

/**
 * A post that some process has answered with status 401.
 *
 * @param writer the name that it gave, or else its address
 * @param token its token's fingerprint
 */
public record RefusedToken(String writer, boolean isAnAddress, long token) {}
