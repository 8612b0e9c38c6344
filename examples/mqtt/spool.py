"""Keeps the messages that Pawl cannot take yet in an SQLite file, in order per stream."""

import json
import sqlite3

MAX_STREAM_BYTES = 256 << 20

SCHEMA = """
PRAGMA journal_mode = WAL;
PRAGMA synchronous = FULL;
CREATE TABLE IF NOT EXISTS messages (
    stream TEXT, end_offset INTEGER, json TEXT, PRIMARY KEY (stream, end_offset));
"""


class Spool:
    """One thread's connection. A row's end_offset counts the bytes of its stream up to its end."""

    def __init__(self, path):
        self.connection = sqlite3.connect(path, timeout=60)
        self.connection.executescript(SCHEMA)

    def list_streams(self):
        """Seeks once for each stream. SELECT DISTINCT would read every row."""
        streams = []
        stream = ""
        query = "SELECT MIN(stream) FROM messages WHERE stream > ?"
        while stream := self.connection.execute(query, (stream,)).fetchone()[0]:
            streams.append(stream)
        return streams

    def read_rows(self, stream, max_count):
        """Returns the end_offset and the message of the oldest rows of stream."""
        query = "SELECT end_offset, json FROM messages WHERE stream = ? ORDER BY end_offset LIMIT ?"
        rows = self.connection.execute(query, (stream, max_count))
        return [(end_offset, json.loads(text)) for end_offset, text in rows]

    def is_full(self, stream):
        query = """SELECT (SELECT max(end_offset) FROM messages WHERE stream = :stream)
                        - (SELECT min(end_offset) FROM messages WHERE stream = :stream)"""
        [(size_bytes,)] = self.connection.execute(query, {"stream": stream})
        return (size_bytes or 0) >= MAX_STREAM_BYTES

    def append_messages(self, messages):
        """Returns once messages are durable."""
        statement = """INSERT INTO messages
            SELECT :stream, coalesce(max(end_offset), 0) + length(:json), :json
            FROM messages WHERE stream = :stream"""
        rows = [{"stream": message["stream"], "json": json.dumps(message)} for message in messages]
        with self.connection:
            self.connection.executemany(statement, rows)

    def delete_rows(self, stream, end_offsets):
        statement = "DELETE FROM messages WHERE stream = ? AND end_offset = ?"
        with self.connection:
            self.connection.executemany(statement, [(stream, offset) for offset in end_offsets])
