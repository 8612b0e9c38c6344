package dev.pawl.sandbox;

import dev.pawl.sandbox.api.GuestModule;
import dev.pawl.sandbox.api.InvalidModuleException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** Builds guests from fragments of WebAssembly text. */
public final class Guests {
  static final String IMPORTS =
      """
      (import "pawl" "input_size" (func $input_size (result i32)))
      (import "pawl" "input_read" (func $input_read (param i32 i32 i32)))
      (import "pawl" "key_read" (func $key_read (param i32 i32) (result i32)))
      (import "pawl" "config_size" (func $config_size (result i32)))
      (import "pawl" "config_read" (func $config_read (param i32 i32 i32)))
      (import "pawl" "state_size" (func $state_size (result i32)))
      (import "pawl" "state_resize" (func $state_resize (param i32)))
      (import "pawl" "state_read" (func $state_read (param i32 i32 i32)))
      (import "pawl" "state_write" (func $state_write (param i32 i32 i32)))
      (import "pawl" "emit" (func $emit (param i32 i32)))
      (import "pawl" "now_millis" (func $now_millis (result i64)))
      (import "pawl" "random_u64" (func $random_u64 (result i64)))
      (import "pawl" "timer_set" (func $timer_set (param i32 i64)))
      (import "pawl" "timer_cancel" (func $timer_cancel (param i32)))
      (import "pawl" "send" (func $send (param i32 i32 i32 i32 i32 i32)))
      (import "pawl" "log" (func $log (param i32 i32)))
      (import "pawl" "abort" (func $abort (param i32 i32)))
      (import "wasi_snapshot_preview1" "random_get" (func $wasi.random_get (param i32 i32) (result i32)))
      (import "env" "seed" (func $env.seed (result f64)))
      (import "env" "Date.now" (func $env.Date.now (result f64)))
      (import "env" "console.log" (func $env.console.log (param i32)))
      (import "env" "abort" (func $env_abort (param i32 i32 i32 i32)))
      """;

  private Guests() {}

  /** Returns a guest with every import, more module {@code fields}, and on_message's body. */
  public static byte[] compile(int pageCount, String fields, String body)
      throws InvalidModuleException {
    return WatCompiler.compile(
        "(module %s (memory (export \"memory\") %d) %s (func (export \"on_message\") %s))"
            .formatted(IMPORTS, pageCount, fields, body));
  }

  static GuestModule load(int pageCount, String fields, String body) throws InvalidModuleException {
    return new WasmRuntime().load(compile(pageCount, fields, body));
  }

  static String readResource(String name) throws IOException {
    return Files.readString(Path.of("src/test/resources/dev/pawl/sandbox", name));
  }

  /** Returns the script {@code name}, preceded by the seeded generator that it draws from. */
  static String readGeneratorScript(String name) throws IOException {
    return readResource("random.js") + readResource(name);
  }
}
