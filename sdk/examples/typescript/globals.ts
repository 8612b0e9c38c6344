// Defines TextEncoder, TextDecoder, atob and btoa, which many libraries expect and Pawl's engine
// lacks. Import this file before any library. TextDecoder reads only UTF-8, unless you also import
// an encoding such as "@kayahr/text-encoding/encodings/windows-1252".

import "@kayahr/text-encoding/encodings/utf-8";
import * as encoding from "@kayahr/text-encoding/no-encodings";
// @ts-expect-error The package has no types.
import decodeBase64 from "core-js-pure/actual/atob.js";
// @ts-expect-error The package has no types.
import encodeBase64 from "core-js-pure/actual/btoa.js";

declare global {
  var TextEncoder: typeof encoding.TextEncoder;
  var TextDecoder: typeof encoding.TextDecoder;
  var atob: (base64: string) => string;
  var btoa: (text: string) => string;
}

globalThis.TextEncoder ??= encoding.TextEncoder;
globalThis.TextDecoder ??= encoding.TextDecoder;
globalThis.atob ??= decodeBase64;
globalThis.btoa ??= encodeBase64;
