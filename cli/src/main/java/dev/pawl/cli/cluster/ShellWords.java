package dev.pawl.cli.cluster;

/** Quotes the arguments of commands that are printed for the user to paste. */
final class ShellWords {
  private ShellWords() {}

  static String quote(Object argument) {
    String text = argument.toString();
    return text.matches("[\\w@%+=:,./-]+") ? text : "'" + text.replace("'", "'\\''") + "'";
  }

  /** Returns the command that started this process. */
  static String getLauncher() {
    return quote(System.getProperty("pawl.launcher", "pawl"));
  }
}
