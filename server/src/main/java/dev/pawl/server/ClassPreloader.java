package dev.pawl.server;

import static java.util.Objects.requireNonNull;

import dev.pawl.control.ControlConfig;
import dev.pawl.engine.Engine;
import dev.pawl.protocol.frames.Frames;
import dev.pawl.replication.host.ReplicaHost;
import dev.pawl.sandbox.WasmRuntime;
import dev.pawl.server.core.Node;
import dev.pawl.server.transport.Transport;
import dev.pawl.storage.node.NodeStorage;
import java.io.IOException;
import java.net.URISyntaxException;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.CodeSource;
import java.util.List;
import java.util.stream.Stream;

/**
 * Initializes the classes of a node's loops in advance. Compiled code is discarded when it reaches
 * a class that was not, so the first failover or repair would slow every loop while it has the most
 * to do. See journal/repair-pacing.md.
 */
final class ClassPreloader {
  private static final String CLASS_SUFFIX = ".class";

  /** Each stands for its package and the subpackages. */
  private static final List<Class<?>> ROOT_CLASSES =
      List.of(
          Frames.class,
          WasmRuntime.class,
          NodeStorage.class,
          ReplicaHost.class,
          Engine.class,
          ControlConfig.class,
          Node.class,
          Transport.class);

  private ClassPreloader() {}

  /** Call it before other threads use these classes, since two initializations can deadlock. */
  static void initializeClasses() throws IOException {
    for (Class<?> rootClass : ROOT_CLASSES) {
      for (String className : listClassNames(rootClass)) {
        try {
          Class.forName(className);
        } catch (ClassNotFoundException | LinkageError _) {
          // Some classes need Linux. One that the node does need fails again where it is used.
        }
      }
    }
  }

  static List<String> listClassNames(Class<?> rootClass) throws IOException {
    Path location;
    try {
      CodeSource source = requireNonNull(rootClass.getProtectionDomain().getCodeSource());
      location = Path.of(requireNonNull(source.getLocation()).toURI());
    } catch (URISyntaxException e) {
      throw new IOException("cannot locate " + rootClass, e);
    }
    if (Files.isDirectory(location)) {
      return listClassNames(location, rootClass.getPackageName());
    }
    try (FileSystem jar = FileSystems.newFileSystem(location)) {
      return listClassNames(jar.getPath("/"), rootClass.getPackageName());
    }
  }

  private static List<String> listClassNames(Path root, String packageName) throws IOException {
    try (Stream<Path> files = Files.walk(root.resolve(packageName.replace('.', '/')))) {
      return files
          .map(file -> root.relativize(file).toString())
          .filter(name -> name.endsWith(CLASS_SUFFIX))
          .map(name -> name.substring(0, name.length() - CLASS_SUFFIX.length()).replace('/', '.'))
          .toList();
    }
  }
}
