package dev.pawl.control.catalog;

/** Writes a row or, if {@code isDeletion}, deletes the row with its key. */
public record Mutation(Row row, boolean isDeletion) {}
