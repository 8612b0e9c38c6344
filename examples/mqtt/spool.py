"""The bridge's SQLite file: the messages that Pawl cannot take yet, and the rejected reports."""

import json
import os
import sqlite3

SCHEMA = """
PRAGMA journal_mode = WAL;
PRAGMA synchronous = FULL;
CREATE TABLE IF NOT EXISTS messages (
    stream TEXT, end_offset INTEGER, json TEXT, PRIMARY KEY (stream, end_offset));
CREATE TABLE IF NOT EXISTS streams (stream TEXT PRIMARY KEY, id INTEGER);
CREATE TABLE IF NOT EXISTS rejected (topic TEXT, payload BLOB, reason TEXT);
CREATE TABLE IF NOT EXISTS flags (name TEXT PRIMARY KEY, value INTEGER);
"""


def get_spool_path():
    return os.environ.get("SPOOL_PATH") or f"pawl-bridge-{os.environ['MQTT_PORT']}.sqlite3"


class Spool:
    """One thread's connection. Changes are durable at the end of `with spool.connection`.

    A message's end_offset counts the bytes of its stream up to its end.
    """

    def __init__(self, path):
        self.connection = sqlite3.connect(path, timeout=60)
        self.connection.executescript(SCHEMA)

    def list_streams(self):
        """Seeks once for each stream that has messages. SELECT DISTINCT would read every row."""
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

    def append_messages(self, messages):
        statement = """INSERT INTO messages
            SELECT :stream, coalesce(max(end_offset), 0) + length(:json), :json
            FROM messages WHERE stream = :stream"""
        rows = [{"stream": message["stream"], "json": json.dumps(message)} for message in messages]
        self.connection.executemany(statement, rows)

    def delete_rows(self, stream, end_offsets):
        statement = "DELETE FROM messages WHERE stream = ? AND end_offset = ?"
        self.connection.executemany(statement, [(stream, offset) for offset in end_offsets])

    def replace_stream_id(self, stream, old_id, new_id):
        """Gives new_id to the messages of stream that have old_id, which may be None."""
        statement = """UPDATE messages SET json = json_set(json, '$.stream_id', ?)
            WHERE stream = ? AND json_extract(json, '$.stream_id') IS ?"""
        self.connection.execute(statement, (new_id, stream, old_id))

    def list_saved_streams(self):
        return [stream for (stream,) in self.connection.execute("SELECT stream FROM streams")]

    def find_stream_id(self, stream):
        """Returns the id that was last saved for stream, or None."""
        query = "SELECT max(id) FROM streams WHERE stream = ?"
        return self.connection.execute(query, (stream,)).fetchone()[0]

    def save_stream_id(self, stream, stream_id):
        if stream_id != self.find_stream_id(stream):
            self.connection.execute("REPLACE INTO streams VALUES (?, ?)", (stream, stream_id))

    def has_retained_reports(self):
        """Returns whether the retained reports that preceded the broker's session are all handled."""
        query = "SELECT 1 FROM flags WHERE name = 'has_retained_reports' AND value"
        return self.connection.execute(query).fetchone() is not None

    def set_has_retained_reports(self, value):
        with self.connection:
            self.connection.execute("REPLACE INTO flags VALUES ('has_retained_reports', ?)", (value,))

    def add_rejected_report(self, topic, payload, reason):
        self.connection.execute("INSERT INTO rejected VALUES (?, ?, ?)", (topic, payload, reason))

    def read_rejected_pages(self, topic_prefix):
        """Yields lists of the row id, topic, payload and reason of the existing ones, oldest first."""
        [(last_id,)] = self.connection.execute("SELECT max(rowid) FROM rejected")
        query = """SELECT rowid, * FROM rejected
            WHERE rowid > ? AND rowid <= ? AND instr(topic, ?) = 1 ORDER BY rowid LIMIT 1000"""
        row_id = 0
        while rows := self.connection.execute(query, (row_id, last_id, topic_prefix)).fetchall():
            yield rows
            row_id = rows[-1][0]

    def delete_rejected_report(self, row_id):
        self.connection.execute("DELETE FROM rejected WHERE rowid = ?", (row_id,))
