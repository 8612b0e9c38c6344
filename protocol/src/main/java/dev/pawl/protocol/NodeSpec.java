package dev.pawl.protocol;

/**
 * A node's identity.
 *
 * @param id at least 1
 * @param address the {@code host:port} at which clients and peers reach it
 * @param zone its failure domain, or empty
 */
public record NodeSpec(int id, String address, String zone) {}
