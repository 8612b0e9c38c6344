package dev.pawl.server.http;

/** The module that a request's path names. */
record ModulePath(String tenant, String stream, String module) {
  static ModulePath of(Exchange exchange) {
    return new ModulePath(
        exchange.getPathParameter("tenant"),
        exchange.getPathParameter("stream"),
        exchange.getPathParameter("module"));
  }
}
