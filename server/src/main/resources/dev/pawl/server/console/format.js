// Formats numbers, times and bytes as text.

const COUNT_FORMAT = new Intl.NumberFormat("en-US");
const COMPACT_FORMAT = new Intl.NumberFormat("en-US", {
  notation: "compact",
  maximumSignificantDigits: 3,
});
const BYTES_PER_DUMP_LINE = 16;
const CONTROL_CHARACTER = /[^\P{Cc}\t\n\r]/u;

export function formatCount(value) {
  return COUNT_FORMAT.format(value);
}

export function formatCompact(value) {
  return COMPACT_FORMAT.format(value);
}

export function formatMebibytes(sizeBytes) {
  return `${formatCount(Math.round(sizeBytes / 2 ** 20))} MiB`;
}

/** Returns the UTC time, or the number itself if it is beyond the range of dates. */
export function formatTime(epochMillis) {
  const time = new Date(Number(epochMillis));
  return time.toJSON()?.replace("T", " ").replace("Z", "") ?? `${epochMillis} ms`;
}

/** Returns a result of `formatTime` as an ISO 8601 instant, and any other text as it is. */
export function toInstant(text) {
  return text.replace(/^(\d{4}-\d\d-\d\d) (\d\d:\d\d:\d\d(?:\.\d+)?)$/, "$1T$2Z");
}

export function decodeBase64(text) {
  const characters = atob(text);
  // Uint8Array.from takes over ten times as long, which a search of large payloads would show.
  return new Uint8Array(characters.length).map((_, index) => characters.charCodeAt(index));
}

/** Returns the bytes as text if they are printable UTF-8, and otherwise as a hex dump. */
export function formatBytes(bytes) {
  try {
    const text = new TextDecoder("utf-8", { ignoreBOM: true, fatal: true }).decode(bytes);
    return CONTROL_CHARACTER.test(text) ? formatHexDump(bytes) : text;
  } catch {
    return formatHexDump(bytes);
  }
}

function formatHexDump(bytes) {
  const lines = [];
  for (let offset = 0; offset < bytes.length; offset += BYTES_PER_DUMP_LINE) {
    const line = bytes.subarray(offset, offset + BYTES_PER_DUMP_LINE);
    lines.push(
      `${formatHex(offset, 4)}  ${Array.from(line, (byte) => formatHex(byte, 2)).join(" ")}`,
    );
  }
  return lines.join("\n");
}

function formatHex(value, digitCount) {
  return value.toString(16).padStart(digitCount, "0");
}
