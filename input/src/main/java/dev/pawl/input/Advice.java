package dev.pawl.input;

/**
 * The ends of the error messages whose remedy depends on the interface.
 *
 * @param onInvalidText for bytes that do not decode
 * @param onMissingField for a row that is not a {@link KeySource.Envelope}
 */
public record Advice(String onInvalidText, String onMissingField) {}
