package dev.pawl.connectors.kafka;

import java.util.regex.Pattern;

/** The name of a Pawl stream, which need not exist. */
public record Route(String tenant, String stream) {
  private static final Pattern SYNTAX = Pattern.compile("[\\w.-]{1,255}/[\\w.-]{1,255}");

  /** Throws {@link IllegalArgumentException} unless {@code text} is {@code TENANT/STREAM}. */
  public static Route parse(String text) {
    if (!SYNTAX.matcher(text).matches()) {
      throw new IllegalArgumentException("the stream name is not of the form TENANT/STREAM");
    }
    int slashIndex = text.indexOf('/');
    return new Route(text.substring(0, slashIndex), text.substring(slashIndex + 1));
  }

  @Override
  public String toString() {
    return tenant + "/" + stream;
  }
}
