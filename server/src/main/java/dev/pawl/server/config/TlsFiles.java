package dev.pawl.server.config;

import java.nio.file.Path;

/** A node's PEM files: its certificate, its PKCS #8 key, and the authority of its peers. */
public record TlsFiles(Path certificate, Path privateKey, Path caCertificate) {}
