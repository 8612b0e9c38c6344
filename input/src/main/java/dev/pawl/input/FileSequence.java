package dev.pawl.input;

import dev.pawl.protocol.PawlException;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.concurrent.ConcurrentSkipListMap;
import org.jspecify.annotations.Nullable;

/**
 * Reads files one after another, each with its own format and header. A file's line numbers and
 * sequences continue from the last row before it, so the first file's are its own.
 */
public final class FileSequence {
  /** Opens one of the files. */
  public interface Opener {
    RowReader openFile(Path file) throws IOException;
  }

  private final List<Path> files;

  /** The reader may run on another thread than {@link #describeLine}. */
  private final NavigableMap<Long, Path> filesByLineOffset = new ConcurrentSkipListMap<>();

  public FileSequence(List<Path> files) {
    this.files = List.copyOf(files);
  }

  /** Returns a reader of all files, which has opened the first. */
  public RowReader openReader(Opener opener) throws IOException {
    filesByLineOffset.clear();
    return new Reader(opener);
  }

  /** Describes the line number of a row that the latest reader has returned. */
  public String describeLine(long lineNumber) {
    Map.Entry<Long, Path> file = filesByLineOffset.lowerEntry(lineNumber);
    return file == null
        ? "line " + lineNumber
        : describeFile(file.getValue()) + "line " + (lineNumber - file.getKey());
  }

  private String describeFile(Path file) {
    return files.size() == 1 ? "" : file + ": ";
  }

  private final class Reader implements RowReader {
    private final Opener opener;
    private final Iterator<Path> remainingFiles = files.iterator();
    private Path file = remainingFiles.next();
    private RowReader current;
    private long lineOffset;
    private long lastSequence;
    private boolean hasIncompleteRow;

    Reader(Opener opener) throws IOException {
      this.opener = opener;
      current = openFile();
    }

    private RowReader openFile() throws IOException {
      filesByLineOffset.put(lineOffset, file);
      return opener.openFile(file);
    }

    @Override
    public @Nullable InputRow readRow() throws IOException {
      try {
        InputRow row;
        while ((row = hasIncompleteRow ? null : current.readRow()) == null
            && remainingFiles.hasNext()) {
          current.close();
          hasIncompleteRow = false;
          file = remainingFiles.next();
          lineOffset = lastSequence;
          current = openFile();
        }
        return addLineOffset(row);
      } catch (IncompleteRowException e) {
        hasIncompleteRow = true;
        throw new IncompleteRowException(
            describeFile(file) + e.getMessage(), addLineOffset(e.findRow()));
      } catch (PawlException e) {
        throw new PawlException(e.getCode(), describeFile(file) + e.getMessage());
      }
    }

    private @Nullable InputRow addLineOffset(@Nullable InputRow row) {
      if (row == null) {
        return null;
      }
      lastSequence = lineOffset + row.sequence();
      return lineOffset == 0 ? row : row.withLineOffset(lineOffset);
    }

    @Override
    public void close() throws IOException {
      current.close();
    }
  }
}
