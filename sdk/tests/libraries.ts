// Uses libraries as they are shipped. bin/test-sdks compares its outputs with those in Node.js.

import "./globals";
import { fromBinary, fromJson, toBinary, toJson } from "@bufbuild/protobuf";
import { StructSchema } from "@bufbuild/protobuf/wkt";
import { booleanPointInPolygon, distance, polygon } from "@turf/turf";
import moment from "moment-timezone/builds/moment-timezone-with-data-10-year-range.js";
import protobuf from "protobufjs";

const reportType = protobuf
  .parse('syntax = "proto3"; message Report { string place = 1; sint64 time = 2; }')
  .root.lookupType("Report");
const depot = polygon([[[6, 50], [8, 50], [8, 52], [6, 52], [6, 50]]]);

export function onMessage(message: Message, context: Context): void {
  const place = `Köln 🚚 ${message.text()}`;
  const report = reportType.encode({ place, time: -1_767_225_600_000 }).finish();
  const struct = toBinary(StructSchema, fromJson(StructSchema, { place, speed: 88.5 }));
  const base64 = btoa(String.fromCharCode(...new TextEncoder().encode(place)));
  context.emit([
    reportType.decode(report).toJSON(),
    toJson(StructSchema, fromBinary(StructSchema, struct)),
    base64,
    new TextDecoder().decode(Uint8Array.from(atob(base64), (it) => it.charCodeAt(0))),
    new TextDecoder().decode(Uint8Array.of(0xef, 0xbb, 0xbf, 0x41, 0xe2, 0x82, 0xff)),
    booleanPointInPolygon([6.96, 50.94], depot),
    distance([6.96, 50.94], [13.4, 52.52]).toFixed(9),
    moment.tz("2026-03-29T01:30:00Z", "Europe/Berlin").format(),
    moment.tz("2026-11-01 01:30", "America/New_York").valueOf(),
  ]);
}
