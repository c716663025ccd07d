// Written by scripts/build-web. Do not edit.
var __defProp = Object.defineProperty;
var __export = (target, all) => {
  for (var name in all)
    __defProp(target, name, { get: all[name], enumerable: true });
};

// src/bytes.ts
var DecodeError = class extends Error {
  name = "DecodeError";
};
var textEncoder;
var textDecoder;
function encodeNamedText(name, text2) {
  if (typeof text2 !== "string") {
    throw new TypeError(`${name} must be a string, found ${text2 === null ? "null" : typeof text2}`);
  }
  if (/\p{Surrogate}/u.test(text2)) throw new TypeError(`${name} has a lone surrogate, which has no UTF-8 encoding`);
  return (textEncoder ??= new TextEncoder()).encode(text2);
}
function encodeText(text2) {
  return encodeNamedText("the text", text2);
}
function decodeText(bytes2) {
  textDecoder ??= new TextDecoder("utf-8", { fatal: true, ignoreBOM: true });
  try {
    return textDecoder.decode(bytes2);
  } catch {
    throw new DecodeError("the text is not valid UTF-8");
  }
}
function encodeHex(bytes2) {
  return Array.from(bytes2, (byte) => byte.toString(16).padStart(2, "0")).join("");
}
function decodeHex(text2, expectedLength) {
  const length = expectedLength ?? Math.ceil(text2.length / 2);
  if (text2.length !== 2 * length || /[^0-9a-f]/i.test(text2)) {
    throw new DecodeError(`expected ${2 * length} hexadecimal digits`);
  }
  return new Uint8Array(length).map((_, index) => parseInt(text2.slice(2 * index, 2 * index + 2), 16));
}
function joinBytes(parts) {
  const bytes2 = new Uint8Array(parts.reduce((sum, part) => sum + part.length, 0));
  let offset = 0;
  for (const part of parts) {
    bytes2.set(part, offset);
    offset += part.length;
  }
  return bytes2;
}
function encodeUint(value) {
  if (!Number.isSafeInteger(value) || value < 0) throw new RangeError(`${value} is not an unsigned integer`);
  const bytes2 = [];
  for (; value >= 128; value = Math.floor(value / 128)) bytes2.push(value % 128 + 128);
  return [...bytes2, value];
}
function prefixLength(bytes2) {
  return joinBytes([encodeUint(bytes2.length), bytes2]);
}
var Reader = class {
  constructor(bytes2) {
    this.bytes = bytes2;
  }
  bytes;
  offset = 0;
  readFixed(length) {
    if (length > this.bytes.length - this.offset) {
      throw new DecodeError(`expected ${length} bytes at offset ${this.offset} of ${this.bytes.length}`);
    }
    return new Uint8Array(this.bytes.subarray(this.offset, this.offset += length));
  }
  readByte() {
    const byte = this.bytes[this.offset++];
    if (byte === void 0) throw new DecodeError(`unexpected end after ${this.bytes.length} bytes`);
    return byte;
  }
  /** Heights, times and lengths all stay far below 2^53. */
  readUint() {
    for (let value = 0, index = 0; index < 8; index++) {
      const byte = this.readByte();
      value += byte % 128 * 128 ** index;
      if (byte < 128 && Number.isSafeInteger(value)) return value;
    }
    throw new DecodeError(`the integer before offset ${this.offset} exceeds 2^53`);
  }
  readUint64() {
    for (let value = 0n, shift = 0n; shift < 64n; shift += 7n) {
      const byte = this.readByte();
      value |= BigInt(byte % 128) << shift;
      if (byte < 128) return value;
    }
    throw new DecodeError(`the integer before offset ${this.offset} exceeds 2^64`);
  }
  readBytes() {
    return this.readFixed(this.readUint());
  }
  readVariant(variants) {
    const index = this.readUint();
    const variant = variants[index];
    if (variant === void 0) throw new DecodeError(`unknown variant ${index} before offset ${this.offset}`);
    return variant;
  }
  expectEnd() {
    if (this.offset !== this.bytes.length) throw new DecodeError(`${this.bytes.length - this.offset} trailing bytes`);
  }
};

// src/type_tags.ts
function getTypeTag(value) {
  return Object.prototype.toString.call(value).slice(8, -1);
}
function setTypeTag(type, tag) {
  Object.defineProperty(type.prototype, Symbol.toStringTag, { value: tag, configurable: true });
}
function isBytes(value) {
  return getTypeTag(value) === "Uint8Array";
}
function isMap(value) {
  return getTypeTag(value) === "Map";
}
function isPlainObject(value) {
  if (getTypeTag(value) !== "Object") return false;
  const prototype = Object.getPrototypeOf(value);
  return prototype === null || Object.getPrototypeOf(prototype) === null && Object.keys(prototype).length === 0;
}
function convertToError(thrown) {
  return typeof thrown?.message === "string" ? thrown : new Error(String(thrown));
}

// src/cbor.ts
var RawItem = class {
  constructor(encoding) {
    this.encoding = encoding;
  }
  encoding;
  static {
    setTypeTag(this, "ssc.RawItem");
  }
  static [Symbol.hasInstance](value) {
    return getTypeTag(value) === "ssc.RawItem";
  }
};
var Some = class {
  constructor(content) {
    this.content = content;
  }
  content;
  static {
    setTypeTag(this, "ssc.Some");
  }
  static [Symbol.hasInstance](value) {
    return getTypeTag(value) === "ssc.Some";
  }
};
var Float = class {
  constructor(value) {
    this.value = value;
  }
  value;
  static {
    setTypeTag(this, "ssc.Float");
  }
  static [Symbol.hasInstance](value) {
    return getTypeTag(value) === "ssc.Float";
  }
};
var MAX_DEPTH = 128;
var [UNSIGNED, NEGATIVE, BYTES, TEXT, ARRAY, MAP, TAG, SIMPLE] = [0, 1, 2, 3, 4, 5, 6, 7];
var [FALSE, TRUE, NULL, FLOAT16, FLOAT32, FLOAT64, BREAK] = [244, 245, 246, 249, 250, 251, 255];
var [POSITIVE_BIGNUM, NEGATIVE_BIGNUM, SOME] = [2n, 3n, 122n];
var INDEFINITE_LENGTH = 31;
function encodeCbor(value) {
  const writer = new Writer();
  writer.writeItem(value, 0);
  return writer.bytes.slice(0, writer.length);
}
var Writer = class {
  bytes = new Uint8Array(64);
  length = 0;
  writeItem(value, depth) {
    if (depth > MAX_DEPTH) throw new RangeError(`the value is nested more than ${MAX_DEPTH} levels deep`);
    if (value === null || value === void 0) {
      this.writeBigEndian(NULL, 1);
    } else if (typeof value === "boolean") {
      this.writeBigEndian(value ? TRUE : FALSE, 1);
    } else if (typeof value === "bigint") {
      this.writeBigInteger(value);
    } else if (typeof value === "number") {
      this.writeNumber(value);
    } else if (typeof value === "string") {
      this.writeString(TEXT, encodeText(value));
    } else if (value instanceof Float) {
      this.writeFloat(value.value);
    } else if (value instanceof RawItem) {
      this.writeBytes(value.encoding);
    } else if (value instanceof Some) {
      if (isNullOrSomeNull(value.content)) this.writeHead(TAG, Number(SOME));
      this.writeItem(value.content, depth + 1);
    } else if (isBytes(value)) {
      this.writeString(BYTES, value);
    } else if (Array.isArray(value)) {
      this.writeHead(ARRAY, value.length);
      for (const element of value) this.writeItem(element, depth + 1);
    } else {
      const entries = listEntries(value);
      this.writeHead(MAP, entries.length);
      for (const entry of entries) for (const item of entry) this.writeItem(item, depth + 1);
    }
  }
  /** Returns the offset of `length` new bytes. It may replace `bytes`. */
  reserveBytes(length) {
    if (this.length + length > this.bytes.length) {
      const bytes2 = new Uint8Array(this.bytes.length + this.length + length);
      bytes2.set(this.bytes);
      this.bytes = bytes2;
    }
    return (this.length += length) - length;
  }
  writeBigEndian(value, length) {
    const offset = this.reserveBytes(length);
    for (let index = length - 1; index >= 0; index--, value = Math.floor(value / 256)) {
      this.bytes[offset + index] = value % 256;
    }
  }
  /** `argument` is a safe integer. */
  writeHead(major, argument) {
    if (argument < 24) return this.writeBigEndian(major << 5 | argument, 1);
    const sizeIndex = argument < 2 ** 8 ? 0 : argument < 2 ** 16 ? 1 : argument < 2 ** 32 ? 2 : 3;
    this.writeBigEndian(major << 5 | 24 + sizeIndex, 1);
    this.writeBigEndian(argument, 1 << sizeIndex);
  }
  writeString(major, content) {
    this.writeHead(major, content.length);
    this.writeBytes(content);
  }
  writeBytes(content) {
    const offset = this.reserveBytes(content.length);
    this.bytes.set(content, offset);
  }
  writeNumber(value) {
    if (Number.isSafeInteger(value) && !Object.is(value, -0)) {
      return value < 0 ? this.writeHead(NEGATIVE, -1 - value) : this.writeHead(UNSIGNED, value);
    }
    this.writeFloat(value);
  }
  writeFloat(value) {
    this.writeBigEndian(FLOAT64, 1);
    const offset = this.reserveBytes(8);
    new DataView(this.bytes.buffer).setFloat64(offset, value);
  }
  writeBigInteger(value) {
    if (Number.isSafeInteger(Number(value))) return this.writeNumber(Number(value));
    const magnitude = value < 0n ? -1n - value : value;
    if (magnitude < 1n << 64n) {
      this.writeBigEndian((value < 0n ? NEGATIVE : UNSIGNED) << 5 | 27, 1);
      this.writeBigEndian(Number(magnitude >> 32n), 4);
      return this.writeBigEndian(Number(magnitude & 0xffffffffn), 4);
    }
    const digits = magnitude.toString(16);
    this.writeHead(TAG, Number(value < 0n ? NEGATIVE_BIGNUM : POSITIVE_BIGNUM));
    this.writeString(BYTES, decodeHex(digits.length % 2 === 0 ? digits : `0${digits}`));
  }
};
function isNullOrSomeNull(value) {
  return value === null || value === void 0 || value instanceof Some && isNullOrSomeNull(value.content);
}
function listEntries(value) {
  if (isMap(value)) return [...value];
  if (isPlainObject(value)) return Object.entries(value);
  throw new TypeError(`${Object.prototype.toString.call(value)} has no CBOR encoding`);
}
function decodeCbor(bytes2) {
  const reader = new Reader(bytes2);
  const value = readItem(reader, 0);
  reader.expectEnd();
  return value;
}
function decodeBigEndian(bytes2) {
  return BigInt(`0x0${encodeHex(bytes2)}`);
}
function readArgument(reader, info) {
  if (info > 27) throw new DecodeError(`unsupported CBOR length form ${info}`);
  if (info === 27) return readArgument(reader, 26) << 32n | readArgument(reader, 26);
  let value = info < 24 ? info : 0;
  for (let length = info < 24 ? 0 : 1 << info - 24; length > 0; length--) value = 256 * value + reader.readByte();
  return BigInt(value);
}
function readItem(reader, depth) {
  const start = reader.offset;
  const value = readValue(reader, depth);
  if (value !== void 0) return value;
  reader.offset = start;
  skipItem(reader);
  return new RawItem(new Uint8Array(reader.bytes.subarray(start, reader.offset)));
}
function skipItem(reader) {
  const containers = [];
  for (let missingCount = 1; ; ) {
    while (missingCount > 0) {
      const head = reader.readByte();
      const [major, info, itemCount] = [head >> 5, head & 31, head >> 5 === MAP ? 2 : 1];
      if (major !== TAG) missingCount--;
      if (major === SIMPLE) {
        readSimple(reader, head);
      } else if ((major === ARRAY || major === MAP) && info === INDEFINITE_LENGTH) {
        containers.push([missingCount, itemCount]);
        missingCount = 0;
      } else {
        const argument = Number(readArgument(reader, info));
        if (major === BYTES || major === TEXT) reader.readFixed(argument);
        if (major === ARRAY || major === MAP) missingCount += itemCount * argument;
      }
    }
    const container = containers.at(-1);
    if (!container) return;
    const isEnd = reader.bytes[reader.offset] === BREAK;
    if (isEnd) {
      reader.offset++;
      containers.pop();
    }
    missingCount = container[isEnd ? 0 : 1];
  }
}
function readValue(reader, depth) {
  const head = reader.readByte();
  const info = head & 31;
  if (depth >= MAX_DEPTH && (head >> 5 === ARRAY || head >> 5 === MAP)) return void 0;
  switch (head >> 5) {
    case UNSIGNED:
      return readArgument(reader, info);
    case NEGATIVE:
      return -1n - readArgument(reader, info);
    case BYTES:
      return reader.readFixed(Number(readArgument(reader, info)));
    case TEXT:
      return decodeValidText(reader.readFixed(Number(readArgument(reader, info))));
    case ARRAY:
      return readElements(reader, info, () => readItem(reader, depth + 1));
    case MAP:
      return buildMap(readElements(reader, info, () => [readItem(reader, depth + 1), readItem(reader, depth + 1)]));
    case SIMPLE:
      return readSimple(reader, head);
    default:
      return readTagged(reader, readArgument(reader, info), depth);
  }
}
function readElements(reader, info, readElement) {
  const count = info === INDEFINITE_LENGTH ? void 0 : readArgument(reader, info);
  const elements = [];
  while (count === void 0 ? reader.bytes[reader.offset] !== BREAK : elements.length < count) {
    elements.push(readElement());
  }
  if (count === void 0) reader.readByte();
  return elements;
}
function decodeValidText(bytes2) {
  try {
    return decodeText(bytes2);
  } catch {
    return void 0;
  }
}
function buildMap(entries) {
  const map = new Map(entries);
  return map.size === entries.length ? map : void 0;
}
function readTagged(reader, tag, depth) {
  if (tag === SOME) return depth < MAX_DEPTH ? new Some(readItem(reader, depth + 1)) : void 0;
  const head = reader.readByte();
  if (tag !== POSITIVE_BIGNUM && tag !== NEGATIVE_BIGNUM || head >> 5 !== BYTES) return void 0;
  const content = reader.readFixed(Number(readArgument(reader, head & 31)));
  return tag === POSITIVE_BIGNUM ? decodeBigEndian(content) : -1n - decodeBigEndian(content);
}
function readSimple(reader, head) {
  const readView = (length) => new DataView(reader.readFixed(length).buffer);
  if (head === FALSE || head === TRUE) return head === TRUE;
  if (head === NULL) return null;
  if (head === FLOAT16) return decodeFloat16(readView(2).getUint16(0));
  if (head === FLOAT32) return readView(4).getFloat32(0);
  if (head === FLOAT64) return readView(8).getFloat64(0);
  throw new DecodeError(`unsupported CBOR item 0x${head.toString(16)}`);
}
function decodeFloat16(bits) {
  const [sign, exponent, fraction] = [bits >> 15 ? -1 : 1, bits >> 10 & 31, bits & 1023];
  if (exponent === 31) return fraction === 0 ? sign * Infinity : NaN;
  return sign * (exponent === 0 ? fraction * 2 ** -24 : (1024 + fraction) * 2 ** (exponent - 25));
}

// src/errors.ts
var RejectedError = class extends Error {
  constructor(reason, message) {
    super(message);
    this.reason = reason;
  }
  reason;
  name = "RejectedError";
};
var IdempotencyKeyReusedError = class extends Error {
  name = "IdempotencyKeyReusedError";
};
var FailedError = class extends Error {
  constructor(reason, hasCommitted, message) {
    super(message);
    this.reason = reason;
    this.hasCommitted = hasCommitted;
  }
  reason;
  hasCommitted;
  name = "FailedError";
};
var ExpiredError = class extends Error {
  /** @param groupTimeMs The group's clock. If a new request expires at once, the local clock is behind it. */
  constructor(groupTimeMs) {
    super(`the request expired and was not executed; the group's time is ${new Date(groupTimeMs).toISOString()}`);
    this.groupTimeMs = groupTimeMs;
  }
  groupTimeMs;
  name = "ExpiredError";
};
var MovedError = class extends Error {
  constructor(nextGroup) {
    super(`the request was not executed, because its service has moved to group ${nextGroup}`);
    this.nextGroup = nextGroup;
  }
  nextGroup;
  name = "MovedError";
};
var OutcomeWithheldError = class extends Error {
  name = "OutcomeWithheldError";
  constructor() {
    super("the update has run, but its outcome is withheld from this device; ask again with the account key");
  }
};
var UnknownOutcomeError = class extends Error {
  constructor(request, cause) {
    super(`the outcome of the request to group ${request.group} is unknown: ${cause.message}`);
    this.request = request;
    this.cause = cause;
  }
  request;
  cause;
  name = "UnknownOutcomeError";
};
var ClockSkewError = class extends UnknownOutcomeError {
  constructor(request, groupTimeMs, localTimeMs) {
    const [groupTime, localTime] = [groupTimeMs, localTimeMs].map((timeMs) => new Date(timeMs).toISOString());
    super(request, new Error(`the local clock shows ${localTime}, but the group's time is ${groupTime}`));
    this.groupTimeMs = groupTimeMs;
    this.localTimeMs = localTimeMs;
  }
  groupTimeMs;
  localTimeMs;
  name = "ClockSkewError";
};
var DelegationExpiredError = class extends Error {
  constructor(expiryMs) {
    super(`the delegation expired at ${new Date(expiryMs).toISOString()}`);
    this.expiryMs = expiryMs;
  }
  expiryMs;
  name = "DelegationExpiredError";
};
var EventGapError = class extends Error {
  /** @param isNewService Whether the service was created again, imported or restored from a backup, possibly after `expectedIndex`. */
  constructor(expectedIndex, nextIndex, isNewService) {
    super(
      isNewService ? `the service was created again, imported or restored from a backup, and its events start at index ${nextIndex}; to resume at index ${expectedIndex} of the current service, pass its service ID with the index` : nextIndex > expectedIndex ? `events ${expectedIndex} to ${nextIndex - 1} are no longer retained` : `the service has not reached index ${expectedIndex}; its next event is ${nextIndex}`
    );
    this.expectedIndex = expectedIndex;
    this.nextIndex = nextIndex;
    this.isNewService = isNewService;
  }
  expectedIndex;
  nextIndex;
  isNewService;
  name = "EventGapError";
};
var EventsWithheldError = class extends Error {
  constructor(index, delayMs) {
    super(`the gateway, a replica or the network withheld event ${index} for at least ${Math.round(delayMs)} ms`);
    this.index = index;
  }
  index;
  name = "EventsWithheldError";
};
var VerificationError = class extends Error {
  name = "VerificationError";
};
var EpochError = class extends VerificationError {
  name = "EpochError";
  constructor(actual, expected) {
    super(`the header has epoch ${actual}; expected epoch ${expected}`);
  }
};
var GatewayError = class extends Error {
  constructor(status, retryAfterMs, detail) {
    super(`the gateway responded with status ${status}: ${detail}`);
    this.status = status;
    this.retryAfterMs = retryAfterMs;
  }
  status;
  retryAfterMs;
  name = "GatewayError";
};
function isRefusal(error) {
  return error instanceof GatewayError && error.status >= 400 && error.status < 500 && ![408, 429].includes(error.status);
}
var refusedRequestErrors = /* @__PURE__ */ new WeakSet();
function claimsRetirement(error) {
  return error instanceof GatewayError && error.message.includes('"group_retired"');
}

// src/platform.ts
function findNodeModule(name) {
  const { process } = globalThis;
  return process?.getBuiltinModule?.(name);
}
function checkPlatform() {
  const { TextEncoder: TextEncoder2, TextDecoder: TextDecoder2, fetch: fetch2, crypto: crypto2 } = globalThis;
  const apis = Object.entries({ TextEncoder: TextEncoder2, TextDecoder: TextDecoder2, fetch: fetch2, "crypto.subtle": crypto2?.subtle });
  const missingNames = apis.filter(([, api]) => !api).map(([name]) => name);
  if (missingNames.length === 0) return;
  throw new Error(
    `this environment lacks ${missingNames.join(", ")}; a page has WebCrypto only with HTTPS or on localhost, and a test in jsdom needs these globals of Node`
  );
}

// src/keys.ts
var PKCS8_PREFIX = decodeHex("302e020100300506032b657004220420");
var SigningKey = class _SigningKey {
  constructor(keyPair, publicKey2) {
    this.keyPair = keyPair;
    this.publicKey = publicKey2;
  }
  keyPair;
  publicKey;
  static {
    setTypeTag(this, "ssc.SigningKey");
  }
  static async generateKey() {
    checkPlatform();
    return _SigningKey.fromKeyPair(await crypto.subtle.generateKey("Ed25519", false, ["sign", "verify"]));
  }
  static async fromKeyPair(keyPair) {
    checkPlatform();
    return new _SigningKey(keyPair, new Uint8Array(await crypto.subtle.exportKey("raw", keyPair.publicKey)));
  }
  /** `seed` is the 32 bytes of `secret_key` in a key file. */
  static async fromSeed(seed) {
    checkPlatform();
    if (seed.length !== 32) throw new RangeError(`the seed has ${seed.length} bytes; expected 32`);
    const importSecret = (isExtractable) => crypto.subtle.importKey("pkcs8", joinBytes([PKCS8_PREFIX, seed]), "Ed25519", isExtractable, ["sign"]);
    const { kty, crv, x } = await crypto.subtle.exportKey("jwk", await importSecret(true));
    const publicKey2 = await crypto.subtle.importKey("jwk", { kty, crv, x }, "Ed25519", true, ["verify"]);
    return _SigningKey.fromKeyPair({ publicKey: publicKey2, privateKey: await importSecret(false) });
  }
  async signStatement(statement) {
    return new Uint8Array(await crypto.subtle.sign("Ed25519", this.keyPair.privateKey, joinBytes([statement])));
  }
};
function validateClusterKeys(keys) {
  decodeHex(keys.cluster, 16);
  if (!(keys.max_request_lifetime_ms > 0)) throw new RangeError("max_request_lifetime_ms must be positive");
  if (keys.groups[0]?.first_slot !== 0) throw new RangeError("the first group must have first_slot 0");
  const lastIndexWithSlots = keys.groups.findLastIndex((group) => group.first_slot !== 0);
  for (const [index, group] of keys.groups.entries()) {
    decodeHex(group.key, 32);
    if (index <= lastIndexWithSlots && !(group.first_slot > (keys.groups[index - 1]?.first_slot ?? -1))) {
      throw new RangeError(`group ${index} has first_slot ${group.first_slot}; expected increasing values`);
    }
  }
}

// src/options.ts
var VALIDATORS = {
  "any value": () => true,
  "a boolean": (value) => typeof value === "boolean",
  "a string": (value) => typeof value === "string",
  "a byte string": isBytes,
  "a number": (value) => typeof value === "number" && !Number.isNaN(value),
  "an unsigned integer": (value) => Number.isSafeInteger(value) && value >= 0,
  "a function": (value) => typeof value === "function",
  "an object": (value) => typeof value === "object",
  "an AbortSignal": (value) => typeof value.aborted === "boolean",
  "an array of URLs without ? and #": (value) => Array.isArray(value) && value.every((url) => typeof url === "string" && !/[?#]/.test(url))
};
function checkOptions(functionName, options, types) {
  if (getTypeTag(options) !== "Object") {
    throw new TypeError(`the options of ${functionName} must be an object, found ${getTypeTag(options)}`);
  }
  for (const [name, value] of Object.entries(options)) {
    if (value === void 0 || Object.hasOwn(types, name)) continue;
    throw new TypeError(`${functionName} has no option ${name}; its options are ${Object.keys(types).join(", ")}`);
  }
  for (const name in types) {
    const value = options[name];
    if (value === void 0 || value === null || VALIDATORS[types[name]](value)) continue;
    throw new TypeError(`the option ${name} of ${functionName} must be ${types[name]}, found ${getTypeTag(value)}`);
  }
}

// src/sha256.ts
var nodeCrypto = findNodeModule("node:crypto");
async function computeSha256(input) {
  if (nodeCrypto) return new Uint8Array(nodeCrypto.createHash("sha256").update(input).digest());
  return new Uint8Array(await crypto.subtle.digest("SHA-256", input));
}

// src/statement.ts
var Domain = {
  MerkleNode: 1,
  Name: 2,
  Action: 3,
  Request: 4,
  Reply: 5,
  Details: 6,
  Body: 7,
  Header: 8,
  StreamMessage: 10,
  StreamHead: 11,
  Outcome: 14,
  StreamAccumulator: 16,
  Delegation: 40,
  Events: 43
};
var Purpose = { Request: 1, Header: 2, Delegation: 3 };
var MAX_SERVICE_NAME_BYTES = 128;
function isServicePrefix(text2) {
  const isSegment = (segment) => /^[a-z0-9_.-]+$/.test(segment) && segment !== "." && segment !== "..";
  return text2.length <= MAX_SERVICE_NAME_BYTES && text2.split("/").every(isSegment);
}
function computeHash(domain, ...parts) {
  return computeSha256(joinBytes([[domain], ...parts]));
}
function buildStatement(keys, purpose, group, epoch, digest) {
  const scope = new DataView(new ArrayBuffer(6));
  scope.setUint16(0, group, true);
  scope.setUint32(2, epoch, true);
  return joinBytes([[4], encodeText("ssc1"), [purpose], decodeHex(keys.cluster), new Uint8Array(scope.buffer), digest]);
}

// src/delegation.ts
function decodeField(name, text2, expectedLength) {
  try {
    return decodeHex(text2, expectedLength);
  } catch {
    throw new RangeError(`invalid ${name} in the delegation: expected ${2 * expectedLength} hexadecimal digits`);
  }
}
function encodeTerms({ account, device, scope, is_read_only, expiry_ms }) {
  if (!isServicePrefix(scope)) {
    throw new RangeError(`invalid scope ${JSON.stringify(scope)}: expected a namespace or namespace/path`);
  }
  const keys = [decodeField("account", account, 32), decodeField("device", device, 32)];
  return joinBytes([...keys, prefixLength(encodeText(scope)), [Number(is_read_only)], encodeUint(expiry_ms)]);
}
function encodeDelegation(delegation) {
  return joinBytes([encodeTerms(delegation), decodeField("signature", delegation.signature, 64)]);
}

// src/request.ts
var ActionKind = { Update: 0, Query: 1, Lookup: 2, Subscribe: 6, Inspect: 8, SubscribeWithoutServiceId: 15 };
var SUBSCRIPTION_KINDS = [ActionKind.Subscribe, ActionKind.SubscribeWithoutServiceId];
var MAX_ARGUMENT_BYTES = 1 << 20;
var MAX_IDEMPOTENCY_KEY_BYTES = 128;
async function computeNameHash(service) {
  return new DataView((await computeHash(Domain.Name, encodeText(service))).buffer).getBigUint64(0);
}
async function routeService(keys, service) {
  return routeHash(keys, await computeNameHash(service));
}
function routeHash(keys, hash) {
  const slotGroup = keys.groups.findLastIndex(
    (group, index) => index === 0 || group?.first_slot > 0 && group.first_slot <= hash >> 48n
  );
  return keys.groups[slotGroup]?.successor ?? slotGroup;
}
function encodeCall(kind, service, method, argument) {
  if (!isServicePrefix(service) || !service.includes("/")) {
    throw new RangeError(`invalid service name ${JSON.stringify(service)}: expected namespace/path in lower case`);
  }
  if (!/^\w{1,64}$/.test(method)) throw new RangeError(`invalid method name ${JSON.stringify(method)}`);
  if (argument.length > MAX_ARGUMENT_BYTES) {
    throw new RangeError(`the argument has ${argument.length} bytes; the limit is ${MAX_ARGUMENT_BYTES} bytes`);
  }
  return joinBytes([[kind], ...[encodeText(service), encodeText(method), argument].map(prefixLength)]);
}
function encodeSubscription(service, argument, startIndex, kind = ActionKind.Subscribe) {
  const call = encodeCall(kind, service, "authorize_subscription", argument);
  return joinBytes([call, encodeOption(startIndex, encodeUint)]);
}
function encodeOption(value, encodeValue) {
  return joinBytes(value === void 0 ? [[0]] : [[1], encodeValue(value)]);
}
function encodeIdempotencyKey(key) {
  const bytes2 = encodeNamedText("the idempotency key", key);
  if (bytes2.length === 0 || bytes2.length > MAX_IDEMPOTENCY_KEY_BYTES) {
    throw new RangeError(`the idempotency key has ${bytes2.length} bytes; expected 1 to ${MAX_IDEMPOTENCY_KEY_BYTES}`);
  }
  return prefixLength(bytes2);
}
function encodeOptions({ delegation, idempotencyKey }) {
  if (delegation === void 0 && idempotencyKey === void 0) return void 0;
  return joinBytes([encodeOption(delegation, encodeDelegation), encodeOption(idempotencyKey, encodeIdempotencyKey)]);
}
function computeRequestId(keys, group, { signer, delegation }, reference) {
  const account = delegation ? decodeField("account", delegation.account, 32) : signer?.publicKey;
  const sender = encodeOption(account, (key) => key);
  return computeHash(Domain.Request, decodeHex(keys.cluster), encodeUint(group), sender, reference);
}
function readService(request) {
  const reader = new Reader(request.body.subarray(request.nonce.length));
  reader.readUint();
  const hasCall = [ActionKind.Update, ActionKind.Query, ...SUBSCRIPTION_KINDS].includes(reader.readUint());
  return hasCall ? decodeText(reader.readBytes()) : void 0;
}
async function prepareRequest(keys, group, authentication, action, expiryMs, nonce = crypto.getRandomValues(new Uint8Array(16))) {
  const { signer, delegation } = authentication ?? {};
  expiryMs = Math.min(expiryMs, delegation?.expiry_ms ?? Infinity);
  const [expiry, options] = [encodeUint(expiryMs), encodeOptions(authentication ?? {})];
  const reference = joinBytes([nonce, expiry, await computeHash(Domain.Action, action, options ?? [])]);
  const id = await computeRequestId(keys, group, { signer, delegation }, reference);
  const signature = await signer?.signStatement(buildStatement(keys, Purpose.Request, group, 0, id));
  const trailer = encodeOption(
    signer,
    ({ publicKey: publicKey2 }) => joinBytes([publicKey2, signature, encodeOption(options, (bytes2) => bytes2)])
  );
  return { group, expiryMs, id, nonce, reference, body: joinBytes([nonce, expiry, action, trailer]) };
}

// src/inspection.ts
var InspectionKind = { GetFirstGroupKey: 7, DescribeRetirement: 15 };
var Inspector = class {
  constructor(keys, gateways, clock) {
    this.keys = keys;
    this.gateways = gateways;
    this.clock = clock;
  }
  keys;
  gateways;
  clock;
  /** Returns the reply of `certifier` about `group`, or `undefined` if it has none within `limits`. */
  async inspectGroup(certifier, kind, group, limits) {
    const signer = await SigningKey.generateKey();
    const action = joinBytes([[ActionKind.Inspect, kind], encodeUint(group)]);
    const prepareRead = () => {
      const expiryMs = Math.floor(this.clock.readCorrectedTimeMs(certifier) + this.keys.max_request_lifetime_ms / 2);
      return prepareRequest(this.keys, certifier, { signer }, action, expiryMs);
    };
    for (let attemptCount = 0; attemptCount < 2; attemptCount++) {
      const request = await prepareRead();
      const response = await this.gateways.sendRequest(request, { ...limits, prepareRead }).catch(() => void 0);
      if (!response) break;
      const { outcome } = response;
      if (outcome.kind === "replied") return { ...outcome, value: decodeCbor(outcome.value) };
      this.clock.setCorrection(certifier, outcome.timeMs);
    }
    return void 0;
  }
};

// src/added_groups.ts
var AddedGroups = class {
  constructor(keys, inspector) {
    this.keys = keys;
    this.inspector = inspector;
    this.exportedCount = keys.groups.length;
  }
  keys;
  inspector;
  exportedCount;
  entries = /* @__PURE__ */ new Map();
  /**
   * Adds `group` to the keys, as `certifier` knows it. Returns `false` if `certifier` does not answer.
   *
   * @throws VerificationError if another group has certified another key.
   */
  async learnGroup(group, certifier, limits) {
    if (!this.isAdded(group) || this.entries.get(group)?.certifiers.has(certifier)) return true;
    const reply = await this.inspector.inspectGroup(certifier, InspectionKind.GetFirstGroupKey, group, limits);
    return this.addGroup(group, certifier, reply?.value);
  }
  /** Returns whether the exported keys lack `group`. */
  isAdded(group) {
    return group >= this.exportedCount;
  }
  /** As `learnGroup`, with the first `key` that `certifier` has certified for `group`. */
  addGroup(group, certifier, key) {
    if (!this.isAdded(group)) return true;
    if (typeof key !== "string") return false;
    const entry = this.entries.get(group) ?? { firstKey: key, certifiers: /* @__PURE__ */ new Set() };
    if (entry.firstKey !== key) {
      throw new VerificationError(
        `groups ${[...entry.certifiers, certifier].join(", ")} disagree about the key of group ${group}`
      );
    }
    entry.certifiers.add(certifier);
    this.entries.set(group, entry);
    this.keys.groups[group] ??= { first_slot: 0, epoch: 0, key };
    return true;
  }
  /**
   * As `learnGroup`, for the group of a request that another client has prepared. The routes of its service lead to `host`.
   * Without a service, any exported group that is not retired may have sent that client there.
   */
  async learnStoredGroup(group, host, limits) {
    const exportedGroups = [...Array(this.exportedCount).keys()];
    const certifiers = host === void 0 ? exportedGroups.filter((id) => this.keys.groups[id].successor === void 0) : [host];
    return (await Promise.all(certifiers.map((certifier) => this.learnGroup(group, certifier, limits)))).every(Boolean);
  }
};

// src/clock.ts
var MAX_CORRECTION_AGE_MS = 1e4;
var MIN_CORRECTION_MS = 1e3;
var ClientClock = class {
  corrections = /* @__PURE__ */ new Map();
  /** The offset of the groups that have certified none. */
  newestOffsetMs = 0;
  /** Returns the local time with the correction of `group`, or else with the newest one. */
  readCorrectedTimeMs(group) {
    return Date.now() + this.getCorrection(group).offsetMs;
  }
  isCorrectionStale(group) {
    const { offsetMs, localTimeMs } = this.getCorrection(group);
    return offsetMs !== 0 && Math.abs(Date.now() - localTimeMs) > MAX_CORRECTION_AGE_MS;
  }
  setCorrection(group, certifiedTimeMs) {
    const localTimeMs = Date.now();
    const offsetMs = certifiedTimeMs - localTimeMs;
    this.newestOffsetMs = Math.abs(offsetMs) < MIN_CORRECTION_MS ? 0 : offsetMs;
    this.corrections.set(group, { offsetMs: this.newestOffsetMs, localTimeMs });
  }
  getCorrection(group) {
    return this.corrections.get(group) ?? { offsetMs: this.newestOffsetMs, localTimeMs: 0 };
  }
};

// src/http_web.ts
var ACCEPT_HEADERS = { Accept: "application/octet-stream" };
function startRequest(url, body) {
  const controller = new AbortController();
  let reader;
  const options = { method: "POST", headers: ACCEPT_HEADERS, body, credentials: "omit", redirect: "error" };
  return {
    response: fetch(url, { ...options, signal: controller.signal }).then(({ status, headers, body: body2 }) => {
      reader = body2?.getReader();
      return { status, headers, readChunk: async () => (await reader?.read())?.value };
    }),
    abort(reason) {
      controller.abort(reason);
      reader?.cancel().catch(() => void 0);
    }
  };
}

// src/http_node.ts
var http = findNodeModule("node:http");
var https = findNodeModule("node:https");
var DISPATCHER_KEY = /* @__PURE__ */ Symbol.for("undici.globalDispatcher.1");
var originalFetch = globalThis.fetch;
function isFetchCustomized() {
  const dispatcher = globalThis[DISPATCHER_KEY];
  return globalThis.fetch !== originalFetch || dispatcher !== void 0 && dispatcher.constructor.name !== "Agent";
}
function wrapResponse(message) {
  let resumeRead;
  for (const event of ["readable", "error", "close"]) message.on(event, () => resumeRead?.());
  return {
    status: message.statusCode,
    headers: { get: (name) => message.headers[name.toLowerCase()]?.toString() ?? null },
    async readChunk() {
      for (; ; ) {
        const chunk = message.read();
        if (chunk) return new Uint8Array(chunk);
        if (message.complete) return void 0;
        if (message.destroyed) throw new Error("the connection closed within the response");
        await new Promise((resolve) => resumeRead = resolve);
      }
    }
  };
}
function startRequest2(url, body) {
  if (!http || !https || isFetchCustomized()) return startRequest(url, body);
  const request = (/^https:/i.test(url) ? https : http).request(url, { method: "POST", headers: ACCEPT_HEADERS });
  let message;
  return {
    response: new Promise((resolve, reject) => {
      request.on("error", reject).on("response", (response) => resolve(wrapResponse(message = response)));
      request.on("close", () => message ?? reject(new Error("the connection closed without a response")));
      request.end(body);
    }),
    abort() {
      if (message?.complete) message.removeAllListeners("readable").resume();
      else request.destroy();
    }
  };
}

// src/transport.ts
var MAX_MESSAGE_BYTES = (1 << 20) + (16 << 10);
var MAX_DETAIL_BYTES = 300;
var BAD_GATEWAY_STATUS = 502;
var MAX_DELAY_MS = 2 ** 31 - 1;
var Exchange = class {
  constructor(signal) {
    this.signal = signal;
    signal?.addEventListener("abort", this.forwardAbort);
  }
  signal;
  closure;
  timer;
  request;
  response;
  chunks = [];
  bufferedBytes = 0;
  /** Fails the wait for the response or for a chunk. */
  rejectWait;
  /** Whether the timeout has passed while a body with status 200 was arriving. */
  hasInterruptedBody = false;
  forwardAbort = () => this.close(this.signal?.reason);
  /** Replaces the signal that closes the exchange. */
  setSignal(signal) {
    if (this.closure) return;
    this.signal?.removeEventListener("abort", this.forwardAbort);
    this.signal = signal;
    if (signal?.aborted) this.forwardAbort();
    else signal?.addEventListener("abort", this.forwardAbort);
  }
  /** Replaces the time at which the exchange fails. */
  setTimeout(timeoutMs) {
    clearTimeout(this.timer);
    if (this.closure) return;
    const handleTimeout = () => {
      this.hasInterruptedBody = this.response?.status === 200 && this.bufferedBytes > 0;
      this.close(new Error(`the response did not end within ${Math.max(timeoutMs, 0)} ms`));
    };
    this.timer = setTimeout(handleTimeout, Math.min(timeoutMs, MAX_DELAY_MS));
  }
  close(reason = "closed") {
    clearTimeout(this.timer);
    this.signal?.removeEventListener("abort", this.forwardAbort);
    if (this.closure) return;
    this.closure = { reason };
    this.rejectWait?.(reason);
    this.request?.abort(reason);
  }
  /** Returns whether no response has arrived, or only that of a proxy which cannot reach the gateway. */
  isGatewayDown() {
    return this.response === void 0 || this.response.status === BAD_GATEWAY_STATUS;
  }
  throwIfClosed() {
    if (this.closure) throw this.closure.reason;
  }
  /** Ends with `promise` or with the closure. An HTTP library may never settle the promise of an aborted request. */
  waitUntilClosed(promise) {
    return new Promise((resolve, reject) => {
      this.rejectWait = reject;
      promise.then(resolve, reject);
      this.throwIfClosed();
    });
  }
  /** Returns the headers of the response, which has status 200. */
  async postRequest(gateway, path, body) {
    this.signal?.throwIfAborted();
    this.throwIfClosed();
    this.request = startRequest2(gateway.replace(/\/+$/, "") + path, joinBytes([body]));
    const response = this.response = await this.waitUntilClosed(this.request.response);
    if (response.status === 200) return response.headers;
    const detail = new TextDecoder().decode((await this.readBody()).subarray(0, MAX_DETAIL_BYTES));
    const retryAfterMs = 1e3 * Number(response.headers.get("Retry-After")) || 0;
    throw new GatewayError(response.status, retryAfterMs, detail.replace(/\p{C}/gu, ""));
  }
  async readBody() {
    if (await this.fillBuffer(MAX_MESSAGE_BYTES + 1)) {
      throw new VerificationError(`the response exceeds ${MAX_MESSAGE_BYTES} bytes`);
    }
    return this.takeBytes(this.bufferedBytes);
  }
  /** Returns the bytes after the next 4-byte little-endian length, or `undefined` at the end of the body. */
  async readFrame() {
    if (!await this.fillBuffer(4)) return void 0;
    const length = new DataView(this.takeBytes(4).slice().buffer).getUint32(0, true);
    if (length > MAX_MESSAGE_BYTES) throw new VerificationError(`a frame exceeds ${MAX_MESSAGE_BYTES} bytes`);
    if (!await this.fillBuffer(length)) throw new Error("the response ends within a frame");
    return this.takeBytes(length);
  }
  /** Returns `false` if the body ends before `length` bytes are buffered. */
  async fillBuffer(length) {
    while (this.bufferedBytes < length) {
      const chunk = this.response && await this.waitUntilClosed(this.response.readChunk());
      if (!chunk) return false;
      this.chunks.push(chunk);
      this.bufferedBytes += chunk.length;
    }
    return true;
  }
  takeBytes(length) {
    const bytes2 = this.chunks.length === 1 ? this.chunks[0] : joinBytes(this.chunks);
    this.bufferedBytes -= length;
    this.chunks = this.bufferedBytes > 0 ? [bytes2.subarray(length)] : [];
    return bytes2.subarray(0, length);
  }
};
function waitForDelay(delayMs, signal) {
  return new Promise((resolve) => {
    const finishWait = () => {
      clearTimeout(timer);
      signal?.removeEventListener("abort", finishWait);
      resolve();
    };
    const timer = setTimeout(finishWait, signal?.aborted ? 0 : Math.min(delayMs, MAX_DELAY_MS));
    signal?.addEventListener("abort", finishWait);
  });
}

// src/outcome.ts
var REJECTION_REASONS = [
  "NoSuchService",
  "NoSuchMethod",
  "DeadlinePassed",
  "NotAuthorized",
  "InvalidModule",
  "NoSuchModule",
  "InvalidRequest",
  "IdempotencyKeyReused",
  "Conflict",
  "IncompatibleSchema",
  "ServicePaused"
];
var FAILURE_REASONS = ["Trapped", "OutOfFuel", "LimitExceeded", "StorageFull", "Aborted", "OutcomeUnknown"];
var UNKNOWN_REASONS = [
  "NotReceived",
  "RetentionPassed",
  "ExpiryTooLate",
  "Replayed",
  "Overloaded",
  "LookupExpired",
  "OutcomeWithheld",
  "RetryExpired",
  "ServiceMoving",
  "HttpQuotaExceeded"
];
function readOutcome(reader) {
  const kind = reader.readVariant(["completed", "expired", "pending", "unknown", "moved"]);
  if (kind === "moved") {
    return { kind, route: { group: reader.readUint(), firstHash: reader.readUint64(), lastHash: reader.readUint64() } };
  }
  if (kind === "completed") return readCallOutcome(reader);
  return kind === "unknown" ? { kind, reason: reader.readVariant(UNKNOWN_REASONS) } : { kind };
}
function readCallOutcome(reader) {
  const kind = reader.readVariant(["replied", "rejected", "failed"]);
  switch (kind) {
    case "replied":
      return { kind, value: reader.readBytes() };
    case "rejected":
      return { kind, reason: reader.readVariant(REJECTION_REASONS), message: decodeText(reader.readBytes()) };
    case "failed": {
      const [reason, hasCommitted] = [reader.readVariant(FAILURE_REASONS), reader.readVariant([false, true])];
      return { kind, reason, hasCommitted, message: decodeText(reader.readBytes()) };
    }
  }
}

// src/signature.ts
var MAX_CACHE_ENTRY_COUNT = 1024;
var importedKeys = /* @__PURE__ */ new Map();
var results = /* @__PURE__ */ new Map();
function computeOnce(cache, cacheKey, compute) {
  let result = cache.get(cacheKey);
  if (!result) {
    if (cache.size === MAX_CACHE_ENTRY_COUNT) cache.delete(cache.keys().next().value);
    cache.set(cacheKey, result = compute());
    result.catch(() => cache.delete(cacheKey));
  }
  return result;
}
function verifySignature(key, signature, statement) {
  const [bytes2, length] = [joinBytes([signature, statement]), signature.length];
  return computeOnce(results, `${key} ${length} ${String.fromCharCode(...bytes2)}`, async () => {
    const importKey = () => crypto.subtle.importKey("raw", joinBytes([decodeHex(key)]), "Ed25519", false, ["verify"]);
    const importedKey = await computeOnce(importedKeys, key, importKey);
    return crypto.subtle.verify("Ed25519", importedKey, bytes2.subarray(0, length), bytes2.subarray(length));
  });
}

// src/verification.ts
function readHeader(reader) {
  const [epoch, height, timeMs] = [reader.readUint(), reader.readUint(), reader.readUint()];
  const [details, streamRoot, signature] = [reader.readFixed(32), reader.readFixed(32), reader.readFixed(64)];
  return { epoch, height, timeMs, details, streamRoot, signature, leafCount: reader.readUint() };
}
async function refuseMalformed(verify) {
  try {
    return await verify();
  } catch (error) {
    throw error instanceof DecodeError ? new VerificationError(`malformed response: ${error.message}`) : error;
  }
}
function verifyResponse(keys, request, response) {
  return refuseMalformed(async () => {
    const reader = new Reader(response);
    const [header, replyCount, tag] = [readHeader(reader), reader.readUint(), reader.readUint()];
    if (replyCount !== 1) throw new VerificationError(`${replyCount} replies from tag ${tag} on; expected 1`);
    const [leafIndex, outcomeOffset, outcome] = [reader.readUint(), reader.offset, readOutcome(reader)];
    const outcomeDigest = await computeHash(Domain.Outcome, response.subarray(outcomeOffset, reader.offset));
    const leaf = await computeHash(Domain.Reply, request.id, request.nonce, outcomeDigest);
    await verifyCertificate(keys, request.group, header, leaf, leafIndex, reader);
    return { ...outcome, group: request.group, height: header.height, timeMs: header.timeMs };
  });
}
async function verifyCertificate(keys, group, header, leaf, leafIndex, reader) {
  const replyRoot = await computeRoot(leaf, leafIndex, header.leafCount, reader);
  reader.expectEnd();
  await verifyHeader(keys, group, header, replyRoot);
}
async function verifyHeader(keys, group, { epoch, height, timeMs, details, streamRoot, signature }, replyRoot) {
  const body = computeHash(Domain.Body, encodeUint(height), encodeUint(timeMs), replyRoot, details);
  await verifyHeaderParts(keys, group, { epoch, streamRoot, signature }, body);
}
async function verifyHeaderParts(keys, group, { epoch, streamRoot, signature }, bodyDigest) {
  const trusted = keys.groups[group];
  if (!trusted) throw new RangeError(`group ${group} is not in the cluster keys`);
  if (epoch !== trusted.epoch) throw new EpochError(epoch, trusted.epoch);
  const header = await computeHash(Domain.Header, await bodyDigest, streamRoot);
  const statement = buildStatement(keys, Purpose.Header, group, epoch, header);
  if (!await verifySignature(trusted.key, signature, statement)) {
    throw new VerificationError(`the signature of group ${group} does not cover the response`);
  }
}
async function computeRoot(node, index, size, reader) {
  if (index >= size) throw new VerificationError(`leaf index ${index} is not below the leaf count ${size}`);
  const proofLength = reader.readUint();
  let siblingCount = 0;
  for (; size > 1; index = Math.floor(index / 2), size = Math.ceil(size / 2)) {
    const isRightChild = index % 2 === 1;
    if (!isRightChild && index + 1 === size) continue;
    const sibling = reader.readFixed(32);
    node = await computeHash(Domain.MerkleNode, ...isRightChild ? [sibling, node] : [node, sibling]);
    siblingCount++;
  }
  if (siblingCount !== proofLength) {
    throw new VerificationError(`the proof has ${proofLength} nodes; expected ${siblingCount}`);
  }
  return node;
}

// src/handover.ts
var SIGNATURE_BYTES = 64;
async function applyHandover(keys, group, certificate) {
  const reader = new Reader(certificate.subarray(0, -SIGNATURE_BYTES));
  const [epoch, view, height, timeMs] = [reader.readUint(), reader.readUint(), reader.readUint(), reader.readUint()];
  const isApplied = () => epoch < keys.groups[group].epoch;
  if (isApplied()) return;
  const digests = reader.readFixed(96);
  const checkpoint = [encodeUint(reader.readUint()), reader.readFixed(32)];
  const [replyRoot, streamRoot] = [reader.readFixed(32), reader.readFixed(32)];
  const handover = reader.bytes.subarray(reader.offset);
  if (reader.readByte() !== 1) throw new VerificationError(`the certificate of epoch ${epoch} has no handover`);
  reader.readUint();
  reader.readUint();
  reader.readFixed(32);
  const key = encodeHex(reader.readFixed(32));
  const fields = [encodeUint(epoch), encodeUint(view), digests, ...checkpoint, handover];
  const details = await computeHash(Domain.Details, ...fields);
  const signature = certificate.subarray(-SIGNATURE_BYTES);
  if (isApplied()) return;
  await verifyHeader(keys, group, { epoch, height, timeMs, details, streamRoot, signature }, replyRoot);
  if (!isApplied()) keys.groups[group] = { ...keys.groups[group], epoch: epoch + 1, key };
}
function applyHandovers(keys, group, chain) {
  return refuseMalformed(async () => {
    const reader = new Reader(chain);
    for (let count = reader.readUint(); count > 0; count--) await applyHandover(keys, group, reader.readBytes());
    reader.expectEnd();
  });
}
async function followHandovers(keys, group, response, source) {
  const targetEpoch = await refuseMalformed(() => Promise.resolve(new Reader(response).readUint()));
  const deadlineMs = performance.now() + source.timeoutMs;
  for (let epoch; (epoch = keys.groups[group]?.epoch ?? targetEpoch) < targetEpoch; ) {
    const exchange = new Exchange(source.signal);
    exchange.setTimeout(Math.ceil(deadlineMs - performance.now()));
    try {
      await exchange.postRequest(source.gateway, `/v1/handovers?group=${group}&epoch=${epoch}`, new Uint8Array());
      await applyHandovers(keys, group, await exchange.readBody());
    } finally {
      exchange.close();
    }
    if (keys.groups[group].epoch === epoch) throw new EpochError(targetEpoch, epoch);
  }
}

// src/route_certificate.ts
var ROUTE_PAGE_TAG = 125;
var DEFAULT_CONTINUITY_BYTES = 4;
function skipSourceGroup(certificate) {
  return refuseMalformed(() => {
    const reader = new Reader(certificate);
    reader.readUint();
    return Promise.resolve(certificate.subarray(reader.offset));
  });
}
function verifyRouteCertificate(keys, group, hash, certificate) {
  return refuseMalformed(async () => {
    const reader = new Reader(certificate);
    const [, epoch] = [reader.readUint(), reader.readUint(), reader.readFixed(32)];
    const [signature, bodyDigest, groupCount] = [reader.readFixed(64), reader.readFixed(32), reader.readUint()];
    const headProof = new Reader(certificate.subarray(reader.offset));
    readDigests(reader);
    const { destination, endIndex, accumulator, leaf } = await readStreamHead(reader);
    const [index, messages, rangeProof] = [reader.readUint(), new Reader(reader.readBytes()), readDigests(reader)];
    const [message, , frontier] = [messages.readBytes(), reader.readUint(), readDigests(reader)];
    [messages, reader].forEach((part) => part.expectEnd());
    const nodes = [await computeHash(Domain.StreamMessage, message), ...rangeProof];
    if (encodeHex(await computeAccumulator(frontier, index, nodes, endIndex)) !== encodeHex(accumulator)) {
      throw new VerificationError(`message ${index} does not match the accumulator of its stream`);
    }
    const streamRoot = await computeRoot(leaf, destination, groupCount, headProof);
    await verifyHeaderParts(keys, group, { epoch, streamRoot, signature }, bodyDigest);
    return findRoute(message, epoch, hash);
  });
}
function readList(reader, readElement) {
  const elements = [];
  for (let count = reader.readUint(); count > 0; count--) elements.push(readElement());
  return elements;
}
function readDigests(reader) {
  return readList(reader, () => reader.readFixed(32));
}
async function readStreamHead(reader) {
  const startOffset = reader.offset;
  const [destination, endIndex] = [reader.readUint(), reader.readUint(), reader.readUint()];
  const accumulator = reader.readFixed(32);
  const continuityOffset = reader.offset;
  reader.readUint();
  if (reader.readByte() !== 0) reader.readUint();
  if (reader.readByte() !== 0) {
    reader.readUint();
    reader.readFixed(12);
  }
  reader.readUint();
  const continuity = reader.bytes.subarray(continuityOffset, reader.offset);
  const isDefault = continuity.length === DEFAULT_CONTINUITY_BYTES && continuity.every((byte) => byte === 0);
  const encoding = reader.bytes.subarray(startOffset, isDefault ? continuityOffset : reader.offset);
  return { destination, endIndex, accumulator, leaf: await computeHash(Domain.StreamHead, encoding) };
}
async function computeAccumulator(frontier, startIndex, nodes, endIndex) {
  const roots = [...frontier];
  if (roots.length !== startIndex.toString(2).replaceAll("0", "").length) {
    throw new VerificationError(`a frontier at index ${startIndex} cannot have ${roots.length} roots`);
  }
  let index = startIndex;
  for (let node of nodes) {
    if (index >= endIndex) throw new VerificationError(`the range proof exceeds end index ${endIndex}`);
    let size = 1;
    while (index > startIndex && index % (2 * size) === 0 && index + 2 * size <= endIndex) size *= 2;
    for (let nodeIndex = index / size; nodeIndex % 2 === 1; nodeIndex = (nodeIndex - 1) / 2) {
      node = await computeHash(Domain.MerkleNode, roots.pop(), node);
    }
    roots.push(node);
    index += size;
  }
  if (index !== endIndex) throw new VerificationError(`the range proof ends at index ${index}; expected ${endIndex}`);
  return computeHash(Domain.StreamAccumulator, encodeUint(endIndex), encodeUint(roots.length), ...roots);
}
function findRoute(message, expectedEpoch, hash) {
  const reader = new Reader(message);
  if (reader.readByte() !== ROUTE_PAGE_TAG) throw new VerificationError("the certified message is not a route page");
  const [epoch] = [reader.readUint(), reader.readUint()];
  if (epoch !== expectedEpoch) throw new EpochError(epoch, expectedEpoch);
  const starts = readList(reader, () => ({ firstHash: reader.readUint64(), group: reader.readUint() }));
  const endHash = reader.readUint64() + 1n;
  const firstKeys = new Map(readList(reader, () => [reader.readUint(), encodeHex(reader.readFixed(32))]));
  reader.expectEnd();
  const route = starts.map((start, index) => ({ ...start, lastHash: (starts[index + 1]?.firstHash ?? endHash) - 1n })).find(({ firstHash, lastHash }) => firstHash <= hash && hash <= lastHash);
  if (!route) throw new VerificationError(`the route page does not contain the name hash ${hash}`);
  return { route, firstKey: firstKeys.get(route.group) };
}

// src/gateways.ts
var DEFAULT_TIMEOUT_MS = 6e4;
var DEFAULT_ATTEMPT_TIMEOUT_MS = 15e3;
var INITIAL_BACKOFF_MS = 50;
var MAX_BACKOFF_MS = 2e3;
var MAX_RETRY_AFTER_MS = 5e3;
var SLOW_LINK_FACTOR = 3;
var MAX_HEDGE_DELAY_MS = 3e3;
var MAX_HOSTING_AGE_MS = 24e4;
var Gateways = class {
  constructor(options) {
    this.options = options;
    if (options.gateways.length === 0) throw new RangeError("gateways must contain at least one URL");
    this.attemptTimeoutMs = options.attemptTimeoutMs ?? DEFAULT_ATTEMPT_TIMEOUT_MS;
  }
  options;
  index = 0;
  attemptTimeoutMs;
  /** The groups whose last request has ended without a certified outcome. */
  failedGroups = /* @__PURE__ */ new Set();
  /** The groups that have certified an outcome since a signal last ended one of their requests. */
  answeredGroups = /* @__PURE__ */ new Set();
  /** When each group has last certified that it hosts a service. */
  hostingTimesMs = /* @__PURE__ */ new Map();
  /** `outcome` is that of a new call, which only the host of its service answers without a route. */
  recordHost(outcome) {
    if (outcome.kind !== "moved") this.hostingTimesMs.set(outcome.group, Date.now());
  }
  /** Returns whether `group` has answered, and cannot have been retired since it last hosted a service. */
  isInService(group) {
    return this.answeredGroups.has(group) && Date.now() - (this.hostingTimesMs.get(group) ?? -Infinity) < MAX_HOSTING_AGE_MS;
  }
  async sendRequest(request, options) {
    const { gateways } = this.options;
    const { signal, deadlineMs, prepareRead, isStreamed = false, proveMove, isOptional } = options;
    const getRemainingMs = () => Math.ceil(deadlineMs - performance.now());
    if (getRemainingMs() <= 0) {
      throw new UnknownOutcomeError(request, new Error("timeoutMs has passed before the request was sent"));
    }
    const refusingIndices = /* @__PURE__ */ new Set();
    const [timeoutsMs, slowIndices] = [gateways.map(() => this.attemptTimeoutMs), /* @__PURE__ */ new Set()];
    let [retryAfterMs, isLinkSlow] = [0, true];
    for (let attemptCount = 1, index = this.index; ; attemptCount++, index = (index + 1) % gateways.length) {
      const exchange = new Exchange(signal);
      const attempt = { gateway: gateways[index], timeoutMs: Math.min(timeoutsMs[index], getRemainingMs()), signal };
      exchange.setTimeout(attempt.timeoutMs);
      let error;
      try {
        const outcome2 = await this.runAttempt(exchange, attempt, request, isStreamed);
        this.failedGroups.delete(request.group);
        this.answeredGroups.add(request.group);
        if (!isStreamed || outcome2.kind !== "replied") exchange.close();
        const isTransient = outcome2.kind === "unknown" && (outcome2.reason === "Overloaded" || prepareRead !== void 0 && outcome2.reason === "Replayed");
        if (!isTransient) return { request, outcome: outcome2, exchange, reportFault: (error2) => this.reportFault(index, error2) };
        error = new Error(`the group answered ${outcome2.reason}`);
      } catch (cause) {
        exchange.close();
        error = convertToError(cause);
      }
      const outcome = claimsRetirement(error) ? await proveMove?.().catch(() => void 0) : void 0;
      if (outcome) {
        this.answeredGroups.delete(request.group);
        this.index = (index + 1) % gateways.length;
        return { request, outcome, exchange, reportFault: (error2) => this.reportFault(index, error2) };
      }
      if (signal?.aborted) {
        this.answeredGroups.delete(request.group);
        if (attemptCount > 1) this.failedGroups.add(request.group);
        throw new UnknownOutcomeError(request, error);
      }
      this.reportFault(index, error);
      if (error instanceof GatewayError) {
        retryAfterMs = Math.max(retryAfterMs, Math.min(error.retryAfterMs, MAX_RETRY_AFTER_MS));
      }
      if (isRefusal(error) || isOptional && exchange.isGatewayDown()) refusingIndices.add(index);
      const roundCount = attemptCount / gateways.length;
      const backoffMs = Math.min(INITIAL_BACKOFF_MS * 2 ** (roundCount - 1), MAX_BACKOFF_MS);
      const delayMs = Number.isInteger(roundCount) ? Math.max(backoffMs, retryAfterMs) * (1 + Math.random() / 2) : 0;
      const isRefused = refusingIndices.size === gateways.length;
      if (isRefused || delayMs >= getRemainingMs()) {
        this.failedGroups.add(request.group);
        const failure = new UnknownOutcomeError(request, error);
        if (isRefused) refusedRequestErrors.add(failure);
        throw failure;
      }
      await waitForDelay(delayMs, signal);
      if (exchange.hasInterruptedBody) slowIndices.add(index);
      else isLinkSlow &&= exchange.isGatewayDown();
      if (delayMs > 0) {
        if (isLinkSlow) slowIndices.forEach((slowIndex) => timeoutsMs[slowIndex] *= SLOW_LINK_FACTOR);
        slowIndices.clear();
        [retryAfterMs, isLinkSlow] = [0, true];
      }
      request = await prepareRead?.() ?? request;
    }
  }
  /**
   * Returns "answering" if a gateway gets an answer from `group`, or else the route that the group has certified for `service`.
   * It tries each gateway once at most. A slow attempt continues beside the next ones, so that all start before half of the time has passed.
   */
  async fetchRoute(group, service, limits) {
    const [{ gateways }, { attemptTimeoutMs }] = [this.options, this];
    const getRemainingMs = () => Math.ceil(limits.deadlineMs - performance.now());
    const delayMs = Math.min(MAX_HEDGE_DELAY_MS, getRemainingMs() / (2 * gateways.length));
    const [controller, firstIndex, attempts] = [new AbortController(), this.index, /* @__PURE__ */ new Map()];
    const [{ signal }, endSearch] = [controller, () => controller.abort()];
    let route;
    const askGateway = async (index) => {
      const attempt = { gateway: gateways[index], timeoutMs: Math.min(attemptTimeoutMs, getRemainingMs()), signal };
      try {
        const answer = await this.requestRoute(attempt, group, service);
        if (answer === "unknown") route ??= answer;
        if (answer === "unknown" || signal.aborted) return;
        for (const earlierIndex of attempts.keys()) {
          if (earlierIndex === index) break;
          this.reportFault(earlierIndex, new Error(`a later attempt at ${attempt.gateway} has ended first`));
        }
        [route, this.index] = [answer, index];
        endSearch();
      } catch (cause) {
        if (!signal.aborted) this.reportFault(index, convertToError(cause));
      } finally {
        attempts.delete(index);
      }
    };
    if (limits.signal?.aborted) return void 0;
    limits.signal?.addEventListener("abort", endSearch);
    for (let count = 0; count < gateways.length && !signal.aborted && getRemainingMs() > 0; count++) {
      const [index, delayController] = [(firstIndex + count) % gateways.length, new AbortController()];
      attempts.set(
        index,
        askGateway(index).finally(() => delayController.abort())
      );
      await waitForDelay(delayMs, delayController.signal);
    }
    await Promise.all(attempts.values());
    limits.signal?.removeEventListener("abort", endSearch);
    return route;
  }
  async requestRoute(attempt, group, service) {
    const [{ clusterKeys }, exchange] = [this.options, new Exchange(attempt.signal)];
    exchange.setTimeout(attempt.timeoutMs);
    try {
      const path = `/v1/routes?group=${group}&service=${service}`;
      const headers = await exchange.postRequest(attempt.gateway, path, new Uint8Array());
      const certificate = await exchange.readBody();
      if (certificate.length === 0) return headers.get("Retry-After") !== null ? "unknown" : "answering";
      await followHandovers(clusterKeys, group, await skipSourceGroup(certificate), attempt);
      return await verifyRouteCertificate(clusterKeys, group, await computeNameHash(service), certificate);
    } finally {
      exchange.close();
    }
  }
  async runAttempt(exchange, attempt, request, isStreamed) {
    const path = `/v1/${isStreamed ? "subscriptions" : "requests"}?group=${request.group}`;
    await exchange.postRequest(attempt.gateway, path, request.body);
    const response = (isStreamed ? await exchange.readFrame() : await exchange.readBody()) ?? new Uint8Array();
    await followHandovers(this.options.clusterKeys, request.group, response, attempt);
    return verifyResponse(this.options.clusterKeys, request, response);
  }
  reportFault(index, error) {
    const { gateways, onAttemptError } = this.options;
    this.index = (index + 1) % gateways.length;
    try {
      onAttemptError?.(error, gateways[index]);
    } catch (callbackError) {
      console.error("onAttemptError has thrown:", callbackError);
    }
  }
};

// src/routes.ts
var MAX_ROUTE_COUNT = 1024;
var IMMEDIATE_HOP_COUNT = 3;
var INITIAL_DELAY_MS = 5;
var MAX_DELAY_MS2 = 500;
function computeHopDelayMs(hopCount) {
  if (hopCount < IMMEDIATE_HOP_COUNT) return 0;
  return Math.min(INITIAL_DELAY_MS * 2 ** (hopCount - IMMEDIATE_HOP_COUNT), MAX_DELAY_MS2);
}
var Routes = class {
  constructor(keys) {
    this.keys = keys;
  }
  keys;
  /**
   * Oldest first. Each applies only to the names that lead to its `source`, so a group with more than f Byzantine members
   * cannot attract the requests for other groups.
   */
  routes = [];
  async routeService(service) {
    const hash = await computeNameHash(service);
    let group = routeHash(this.keys, hash);
    for (const route of this.routes) {
      if (route.source === group && route.firstHash <= hash && hash <= route.lastHash) group = route.group;
    }
    return group;
  }
  learnRoute(source, route) {
    const uncovered = this.routes.filter(
      (other) => other.source !== source || other.firstHash < route.firstHash || other.lastHash > route.lastHash
    );
    this.routes = [...uncovered, { ...route, source }].slice(-MAX_ROUTE_COUNT);
  }
};

// src/subscription.ts
var MAX_DELIVERY_DELAY_MS = 5e3;
var LEASE_MARGIN_MS = 2e3;
var RETRY_DELAY_MS = 500;
var [MIN_POLL_DELAY_MS, MAX_POLL_DELAY_MS] = [100, 8e3];
var MAX_RESERVATION_AGE_MS = 1e4;
var RESERVATION_MARGIN_MS = 1e3;
function openLease(response) {
  const [{ leaseEndMs, backlog }, startMs] = [decodeGrant(response.value), performance.now()];
  const durationMs = Math.max((leaseEndMs ?? 0) - response.timeMs, 0);
  response.exchange.setTimeout(durationMs + LEASE_MARGIN_MS);
  return { ...response, backlog, startMs, durationMs, hasLeaseEnd: leaseEndMs !== void 0 };
}
function isSameGeneration(first, second) {
  return first.serviceId === second.serviceId && first.revocationCount === second.revocationCount;
}
function readBatch(reader) {
  const [serviceId, revocationCount, firstIndex] = [reader.readUint(), reader.readUint(), reader.readUint()];
  const events = [];
  for (let count = reader.readUint(); count > 0; count--) {
    events.push({ timeMs: reader.readUint(), value: reader.readBytes() });
  }
  return { serviceId, revocationCount, firstIndex, events };
}
function decodeGrant(value) {
  const reader = new Reader(value);
  const leaseEndMs = reader.readVariant([false, true]) ? reader.readUint() : void 0;
  const backlog = readBatch(reader);
  reader.expectEnd();
  return { leaseEndMs, backlog };
}
function verifyEvents(keys, group, service, frame) {
  return refuseMalformed(async () => {
    const reader = new Reader(frame);
    const [header, leafIndex, leafOffset] = [readHeader(reader), reader.readUint(), reader.offset];
    if (decodeText(reader.readBytes()) !== service) throw new VerificationError(`the events are not of ${service}`);
    const batch = readBatch(reader);
    const leaf = await computeHash(Domain.Events, frame.subarray(leafOffset, reader.offset));
    await verifyCertificate(keys, group, header, leaf, leafIndex, reader);
    return batch;
  });
}
function isTemporaryFailure(error) {
  if (error instanceof UnknownOutcomeError) return !refusedRequestErrors.has(error);
  return error instanceof ExpiredError || error instanceof MovedError;
}
var WaitLog = class {
  constructor(lease) {
    this.lease = lease;
  }
  lease;
  /** In the time of `performance.now`, oldest first. */
  waits = [];
  /** Adds a wait that ends now. */
  addWait(startMs) {
    const [last, endMs] = [this.waits.at(-1), performance.now()];
    if (last && startMs - last.endMs < 1) last.endMs = endMs;
    else this.waits.push({ startMs, endMs });
  }
  /** Reports the gateway and returns `true`, if the subscriber has waited too long since the block of the first event of `batch`. */
  reportDelay({ firstIndex, events }) {
    const blockMs = this.lease.startMs + (events[0]?.timeMs ?? Infinity) - this.lease.timeMs;
    const laterWaits = this.waits.slice(this.waits.findLastIndex(({ endMs }) => endMs <= blockMs) + 1);
    const delayMs = laterWaits.reduce((sum, { startMs, endMs }) => sum + endMs - Math.max(startMs, blockMs), 0);
    if (delayMs > MAX_DELIVERY_DELAY_MS) this.lease.reportFault(new EventsWithheldError(firstIndex, delayMs));
    return delayMs > MAX_DELIVERY_DELAY_MS;
  }
};
var Subscription = class {
  /** Use `Client.subscribe`. */
  constructor(keys, service, event, options, requestGrant) {
    this.keys = keys;
    this.service = service;
    this.event = event;
    this.options = options;
    this.requestGrant = requestGrant;
    [this.index, this.knownServiceId] = [options.startIndex, options.serviceId ?? void 0];
    if (options.signal?.aborted) this.close();
    else options.signal?.addEventListener("abort", this.forwardAbort);
  }
  keys;
  service;
  event;
  options;
  requestGrant;
  static {
    setTypeTag(this, "ssc.Subscription");
  }
  controller = new AbortController();
  lease;
  /** The lease that a lagging subscriber takes at the newest event, so that its backlogs only need to reach a fixed index. */
  reservedLease;
  reservationTimeoutMs = 0;
  /** The time of `performance.now` before which no lease is reserved. */
  nextReservationMs = 0;
  index;
  knownServiceId;
  forwardAbort = () => this.close();
  /** The index of the next event, from which a later subscription resumes. */
  get nextIndex() {
    return this.index ?? 0;
  }
  /** The ID to which `nextIndex` refers. A later subscription needs both. */
  get serviceId() {
    return this.knownServiceId ?? 0;
  }
  get isIndexUnbound() {
    return this.knownServiceId === void 0 && this.nextIndex > 0;
  }
  /** Ends the iteration and closes the connection. */
  close() {
    this.options.signal?.removeEventListener("abort", this.forwardAbort);
    this.controller.abort();
  }
  /** Gets the first grant. */
  async start() {
    try {
      while (!this.lease)
        this.lease = await this.acceptGrant(
          await this.requestGrant(this.index, this.controller.signal, this.isIndexUnbound)
        );
      return this;
    } catch (error) {
      this.close();
      throw error;
    }
  }
  async *[Symbol.asyncIterator]() {
    const { signal } = this.controller;
    let lease = this.lease;
    if (!lease) throw new TypeError("the subscription has been iterated before");
    this.lease = void 0;
    let shortLeaseCount = 0;
    try {
      while (lease) {
        let batch = lease.backlog;
        const waits = new WaitLog(lease);
        let [hasFailed, isLate] = [false, false];
        while (batch) {
          for (const { timeMs, value } of batch.events) {
            if (signal.aborted) return;
            const event = { index: this.nextIndex, serviceId: batch.serviceId, timeMs, value: this.decodeEvent(value) };
            this.index = event.index + 1;
            yield event;
          }
          if (isLate) break;
          try {
            batch = await this.receiveBatch(lease, waits);
          } catch (error) {
            [batch, hasFailed] = [void 0, true];
            if (!signal.aborted) lease.reportFault(convertToError(error));
          }
          isLate = batch !== void 0 && waits.reportDelay(batch);
        }
        lease.exchange.close();
        const endedLease = lease;
        const isShort = !hasFailed && endedLease.hasLeaseEnd && performance.now() - lease.startMs < MIN_POLL_DELAY_MS;
        shortLeaseCount = isShort ? shortLeaseCount + 1 : 0;
        if (shortLeaseCount > 2) lease.reportFault(new Error(`${shortLeaseCount} leases in a row have ended at once`));
        if (shortLeaseCount > 1) {
          const backoffMs = Math.min(MIN_POLL_DELAY_MS * 2 ** (shortLeaseCount - 2), MAX_POLL_DELAY_MS);
          await waitForDelay(backoffMs * (1 + Math.random()) / 2, signal);
        }
        if (!endedLease.hasLeaseEnd && !hasFailed) await this.reserveLease();
        lease = await this.renewLease(hasFailed);
        if (lease?.backlog.revocationCount !== endedLease.backlog.revocationCount) shortLeaseCount = 0;
        if (lease && !isLate) waits.reportDelay(lease.backlog);
      }
    } finally {
      this.close();
    }
  }
  decodeEvent(value) {
    try {
      return this.event.decode(decodeCbor(value));
    } catch (error) {
      if (!(error instanceof DecodeError)) throw error;
      throw new DecodeError(`event ${this.nextIndex} of ${this.service}: ${error.message}`);
    }
  }
  /** Returns `undefined` if further events need a new grant. */
  async receiveBatch({ exchange, group, backlog }, waits) {
    const waitStartMs = performance.now();
    const frame = await exchange.readFrame().finally(() => waits.addWait(waitStartMs));
    if (!frame || new Reader(frame).readUint() !== this.keys.groups[group]?.epoch) return void 0;
    const batch = await verifyEvents(this.keys, group, this.service, frame);
    if (!isSameGeneration(batch, backlog)) {
      throw new VerificationError("the events belong to another generation than the grant");
    }
    if (batch.firstIndex !== this.index || batch.events.length === 0) {
      throw new VerificationError(
        `${batch.events.length} events from index ${batch.firstIndex}; expected ${this.index}`
      );
    }
    return batch;
  }
  /** Retries until the service has decided. Returns `undefined` once the subscription is closed. */
  async renewLease(hasFailed) {
    const { signal } = this.controller;
    for (; ; ) {
      if (hasFailed) await waitForDelay(RETRY_DELAY_MS * (0.5 + Math.random()), signal);
      if (signal.aborted) return void 0;
      const response = await this.requestBacklog().catch((error) => {
        if (!isTemporaryFailure(error)) throw error;
      });
      const lease = response && await this.acceptGrant(response);
      if (lease) return this.joinReservedLease(lease);
      this.dropReservedLease();
      hasFailed = !response;
    }
  }
  /** The reserved lease may hold the last connection that a browser or a gateway allows, so it ends if this is slow. */
  requestBacklog() {
    const suspendReservations = () => {
      this.dropReservedLease();
      this.nextReservationMs = performance.now() + MAX_RESERVATION_AGE_MS;
    };
    const timer = this.reservedLease && setTimeout(suspendReservations, this.reservationTimeoutMs);
    return this.requestGrant(this.index, this.controller.signal, this.isIndexUnbound).finally(
      () => clearTimeout(timer)
    );
  }
  /** Returns the reserved lease, unless it is too old. */
  getReservedLease() {
    const { startMs = 0, durationMs = 0 } = this.reservedLease ?? {};
    if (performance.now() >= startMs + Math.min(durationMs, MAX_RESERVATION_AGE_MS)) this.dropReservedLease();
    return this.reservedLease;
  }
  dropReservedLease() {
    this.reservedLease?.exchange.close();
    this.reservedLease = void 0;
  }
  async reserveLease() {
    const startMs = performance.now();
    if (this.getReservedLease() || startMs < this.nextReservationMs || this.controller.signal.aborted) return;
    const response = await this.requestGrant(void 0, this.controller.signal, false).catch(() => void 0);
    this.reservedLease = response && openLease(response);
    this.reservationTimeoutMs = 2 * (performance.now() - startMs) + RESERVATION_MARGIN_MS;
  }
  /** Returns the reserved lease with the backlog of `lease` if that reaches it, and otherwise `lease`. */
  joinReservedLease(lease) {
    const [reserved, { backlog }] = [this.getReservedLease(), lease];
    if (!reserved) return lease;
    const eventCount = reserved.backlog.firstIndex - backlog.firstIndex;
    const isUseful = !lease.hasLeaseEnd && eventCount >= 0 && isSameGeneration(backlog, reserved.backlog);
    if (!isUseful) this.dropReservedLease();
    if (!isUseful || eventCount > backlog.events.length) return lease;
    lease.exchange.close();
    this.reservedLease = void 0;
    return { ...reserved, backlog: { ...backlog, events: backlog.events.slice(0, eventCount) } };
  }
  /** Reports a gap before the backlog. Returns `undefined` if the service is new, so that it needs another grant. */
  async acceptGrant(response) {
    const lease = openLease(response);
    const { backlog } = lease;
    const expectedIndex = this.index ?? backlog.firstIndex;
    const isAmbiguous = this.isIndexUnbound && !lease.hasLeaseEnd && backlog.events.length === 0;
    const isNewService = isAmbiguous || (this.knownServiceId ?? backlog.serviceId) !== backlog.serviceId;
    const previousCursor = [this.index, this.knownServiceId];
    [this.index, this.knownServiceId] = [isNewService ? 0 : backlog.firstIndex, backlog.serviceId];
    if (isNewService || this.index !== expectedIndex) {
      const gap = new EventGapError(expectedIndex, this.index, isNewService);
      if (!this.options.onGap) throw gap;
      try {
        await this.options.onGap(gap);
      } catch (error) {
        [this.index, this.knownServiceId] = previousCursor;
        throw error;
      }
    }
    if (!isNewService) return lease;
    response.exchange.close();
    return void 0;
  }
};

// src/client.ts
var CLIENT_OPTION_TYPES = {
  clusterKeys: "an object",
  gateways: "an array of URLs without ? and #",
  signer: "an object",
  delegation: "an object",
  requestLifetimeMs: "a number",
  timeoutMs: "a number",
  attemptTimeoutMs: "a number",
  onAttemptError: "a function"
};
var REQUEST_OPTION_TYPES = { signal: "an AbortSignal" };
var QUERY_OPTION_TYPES = { ...REQUEST_OPTION_TYPES, isAnonymous: "a boolean" };
var UPDATE_OPTION_TYPES = {
  ...REQUEST_OPTION_TYPES,
  // Its encoding checks it, also for `prepareUpdate`.
  idempotencyKey: "any value",
  onPrepared: "a function"
};
var SUBSCRIBE_OPTION_TYPES = {
  ...QUERY_OPTION_TYPES,
  startIndex: "a number",
  serviceId: "an unsigned integer",
  argument: "any value",
  onGap: "a function"
};
function encodeAction(kind, call) {
  const name = Object.keys({ ...UPDATE_OPTION_TYPES, ...QUERY_OPTION_TYPES }).find((name2) => name2 in call);
  if (name !== void 0) throw new TypeError(`${name} is no property of a call; pass it in the options`);
  return encodeCall(kind, call.service, call.method, encodeCbor(call.argument));
}
function decodeReply(request, outcome, reply) {
  return reply.decode(decodeCbor(getReplyValue(request, outcome)));
}
function getReplyValue(request, outcome) {
  switch (outcome.kind) {
    case "replied":
      return outcome.value;
    case "rejected":
      if (outcome.reason === "IdempotencyKeyReused") throw new IdempotencyKeyReusedError(outcome.message);
      throw new RejectedError(outcome.reason, outcome.message);
    case "failed":
      throw new FailedError(outcome.reason, outcome.hasCommitted, outcome.message);
    case "expired":
      throw new ExpiredError(outcome.timeMs);
    case "moved":
      throw new MovedError(outcome.route.group);
    case "pending":
      throw new UnknownOutcomeError(request, new Error("the request is accepted and has not finished"));
    case "unknown":
      if (outcome.reason === "OutcomeWithheld") throw new OutcomeWithheldError();
      throw new UnknownOutcomeError(request, new Error(`the group answered ${outcome.reason}`));
  }
}
function leavesKeyFree(outcome) {
  if (outcome.kind === "failed") return outcome.reason === "StorageFull" && !outcome.hasCommitted;
  return outcome.kind === "rejected" || outcome.kind === "expired" || outcome.kind === "moved";
}
var MIN_REFERENCE_BYTES = 16 + 1 + 32;
var MAX_DELEGATION_LIFETIME_MS = 90 * 864e5;
var STEP_TIMEOUT_DIVISOR = 4;
var FIRST_CHECK_DELAY_MS = 250;
var LAST_HOP_DIVISOR = 8;
function buildProbe(service, group) {
  const action = encodeCall(ActionKind.Query, service, "authorize_subscription", new Uint8Array());
  return { group, action, isSigned: false, service, isProbe: true };
}
function readMaxRequestExpiryMs(status) {
  const readField = (value, name) => isMap(value) ? value.get(name) : void 0;
  return Number(readField(readField(status, "Drained"), "max_request_expiry") ?? Infinity);
}
var Client = class {
  static {
    setTypeTag(this, "ssc.Client");
  }
  gateways;
  routes;
  inspector;
  addedGroups;
  /** The requests that this client has routed, so that it trusts the keys of their groups. */
  ownRequests = /* @__PURE__ */ new WeakSet();
  clock = new ClientClock();
  options;
  timeoutMs;
  stepTimeoutMs;
  constructor(options) {
    checkOptions("Client", options, CLIENT_OPTION_TYPES);
    const { clusterKeys, signer, delegation } = options;
    validateClusterKeys(clusterKeys);
    checkPlatform();
    if (delegation && (!signer || encodeHex(signer.publicKey) !== delegation.device.toLowerCase())) {
      throw new RangeError(`the delegation needs the signer of the device ${delegation.device}`);
    }
    this.options = { ...options, clusterKeys: { ...clusterKeys, groups: [...clusterKeys.groups] } };
    this.timeoutMs = options.timeoutMs ?? DEFAULT_TIMEOUT_MS;
    this.stepTimeoutMs = Math.min(this.timeoutMs, DEFAULT_TIMEOUT_MS) / STEP_TIMEOUT_DIVISOR;
    this.gateways = new Gateways(this.options);
    this.routes = new Routes(this.options.clusterKeys);
    this.inspector = new Inspector(this.options.clusterKeys, this.gateways, this.clock);
    this.addedGroups = new AddedGroups(this.options.clusterKeys, this.inspector);
  }
  /** Returns the local time, corrected if a group has shown that it is wrong. */
  getTimeMs() {
    return this.clock.readCorrectedTimeMs();
  }
  /** Runs an update method at most once, and returns its certified reply. */
  async update(call, options = {}) {
    checkOptions("update", options, UPDATE_OPTION_TYPES);
    const limits = this.createLimits(options);
    const operation = await this.describeUpdate(call, options.idempotencyKey);
    const { request, outcome } = await this.runOperation(operation, { ...limits, onPrepared: options.onPrepared });
    return decodeReply(request, outcome, call.reply);
  }
  /** Runs a query method as a certified read, which reflects every update that was acknowledged before it. */
  async query(call, options = {}) {
    checkOptions("query", options, QUERY_OPTION_TYPES);
    const action = encodeAction(ActionKind.Query, call);
    const { request, outcome } = await this.runRead(call.service, action, options);
    return decodeReply(request, outcome, call.reply);
  }
  /**
   * Subscribes to the events of `service`, which `event` decodes. It resolves once the service has admitted the caller,
   * and the subscription then has every later event. If it does not, that is a `RejectedError`, here or in the iteration.
   */
  async subscribe(service, event, options = {}) {
    checkOptions("subscribe", options, SUBSCRIBE_OPTION_TYPES);
    if (typeof event?.decode !== "function") throw new TypeError("the second parameter of subscribe must be a codec");
    const requestGrant = async (startIndex, signal, isIndexUnbound) => {
      const kind = isIndexUnbound ? ActionKind.SubscribeWithoutServiceId : ActionKind.Subscribe;
      const action = encodeSubscription(service, encodeCbor(options.argument ?? []), startIndex, kind);
      const { request, outcome, ...response } = await this.runRead(service, action, { ...options, signal });
      return { ...response, group: outcome.group, timeMs: outcome.timeMs, value: getReplyValue(request, outcome) };
    };
    return new Subscription(this.options.clusterKeys, service, event, options, requestGrant).start();
  }
  /** Signs an update for `submit`. */
  async prepareUpdate(call, idempotencyKey) {
    const limits = { ...this.createLimits({}), isOptional: true };
    const operation = await this.describeUpdate(call, idempotencyKey);
    await this.routeUpdate(operation, this.createStepLimits(limits));
    const isOptional = !this.isDelegationUntimely(operation.group);
    await this.refreshCorrection(operation.group, { ...limits, isOptional });
    return this.signOperation(operation);
  }
  /** Sends an update until its outcome is certified. Submitting it again returns the recorded outcome. */
  async submit(request, options = {}) {
    checkOptions("submit", options, REQUEST_OPTION_TYPES);
    const limits = this.createLimits(options);
    await this.learnRequestGroup(request, limits);
    const proveMove = () => this.proveMove(request, request.expiryMs, limits);
    const response = await this.gateways.sendRequest(request, { ...limits, proveMove });
    if (response.outcome.timeMs <= request.expiryMs) this.gateways.recordHost(response.outcome);
    this.correctClock(response);
    await this.learnRoute(response.outcome, limits);
    return response.outcome;
  }
  /**
   * Returns the certified status of an earlier update of the same account, without running it. For that of another account
   * or cluster, it throws an `UnknownOutcomeError`.
   */
  async lookup(request, options = {}) {
    checkOptions("lookup", options, REQUEST_OPTION_TYPES);
    const [action, limits] = [joinBytes([[ActionKind.Lookup], request.reference]), this.createLimits(options)];
    const id = await computeRequestId(this.options.clusterKeys, request.group, this.options, request.reference);
    if (this.options.signer && encodeHex(id) !== encodeHex(request.id)) {
      const cause = "it is of another account or cluster than this client; submit it again, which needs no key";
      throw new UnknownOutcomeError(request, new Error(cause));
    }
    await this.learnRequestGroup(request, limits);
    try {
      return (await this.runOperation({ group: request.group, action, isSigned: true, update: request }, limits)).outcome;
    } catch (error) {
      throw error instanceof UnknownOutcomeError ? new UnknownOutcomeError(request, error.cause) : error;
    }
  }
  createLimits({ signal }) {
    return { signal, deadlineMs: performance.now() + this.timeoutMs };
  }
  /** Returns the limits of a step that must leave time for another one. */
  createStepLimits(limits) {
    const [{ gateways }, { attemptTimeoutMs }] = [this.options, this.gateways];
    const attemptsMs = Math.min(gateways.length * attemptTimeoutMs, this.timeoutMs / STEP_TIMEOUT_DIVISOR);
    const deadlineMs = Math.min(limits.deadlineMs, performance.now() + Math.max(this.stepTimeoutMs, attemptsMs));
    return { signal: limits.signal, deadlineMs, isOptional: limits.isOptional };
  }
  async describeUpdate(call, idempotencyKey) {
    const [{ service }, action] = [call, encodeAction(ActionKind.Update, call)];
    if (!this.options.signer) throw new TypeError("an update needs the client option signer");
    return { group: await this.routes.routeService(service), action, isSigned: true, idempotencyKey, service };
  }
  async runRead(service, action, options) {
    const [limits, isSigned] = [this.createLimits(options), !options.isAnonymous && !!this.options.signer];
    let group = await this.routes.routeService(service);
    if (this.gateways.failedGroups.has(group)) ({ group } = await this.checkRoute(service, group, limits));
    return this.runRoutedRead({ group, action, isSigned, service }, limits);
  }
  /** Runs a read, which continues while its route is checked. Only another group replaces it. */
  async runRoutedRead(read, limits) {
    const stepMs = this.stepTimeoutMs;
    let delayMs = this.gateways.answeredGroups.has(read.group) ? stepMs : Math.min(stepMs, FIRST_CHECK_DELAY_MS);
    for (let nextGroup = read.group; ; ) {
      const operation = { ...read, group: nextGroup };
      const [readController, checkController] = [new AbortController(), new AbortController()];
      nextGroup = void 0;
      const abortStaleRead = async () => {
        const { signal } = checkController;
        for (let maxDelayMs = stepMs; nextGroup === void 0; delayMs = Math.min(2 * delayMs, stepMs)) {
          await waitForDelay(Math.min(delayMs, maxDelayMs), signal);
          if (signal.aborted) return;
          const checkedGroup = operation.group;
          const { group: host, hasFailed } = await this.checkRoute(read.service, checkedGroup, { ...limits, signal });
          maxDelayMs = hasFailed ? MAX_BACKOFF_MS : stepMs;
          if (host !== operation.group && host !== checkedGroup && !signal.aborted) nextGroup = host;
        }
        readController.abort();
      };
      abortStaleRead().catch((error) => readController.abort(error));
      const forwardAbort = () => readController.abort(limits.signal?.reason);
      if (limits.signal?.aborted) forwardAbort();
      limits.signal?.addEventListener("abort", forwardAbort);
      try {
        const response = await this.runOperation(operation, { ...limits, signal: readController.signal });
        response.exchange.setSignal(limits.signal);
        if (nextGroup === void 0) return response;
        response.exchange.close();
      } catch (error) {
        if (nextGroup === void 0) throw error;
      } finally {
        limits.signal?.removeEventListener("abort", forwardAbort);
        checkController.abort();
      }
    }
  }
  /**
   * Sets the group of the update `operation`. Only its group can prove that an update which was sent never runs, so this waits
   * until a group is known to answer. Otherwise it returns why none has.
   */
  async routeUpdate(operation, limits) {
    const { group, service = "" } = operation;
    if (this.gateways.isInService(group) && !this.gateways.failedGroups.has(group)) return void 0;
    const checked = await this.checkRoute(service, group, limits);
    operation.group = checked.group;
    if (checked.isAnswering) return void 0;
    try {
      operation.group = (await this.runRoutedRead(buildProbe(service, checked.group), limits)).outcome.group;
      return void 0;
    } catch (error) {
      if (!(error instanceof UnknownOutcomeError)) throw error;
      operation.group = error.request.group;
      return error.cause;
    }
  }
  /**
   * Returns the group for `service` instead of `group`, which may be unable to report that the service has left it. If `group`
   * has answered or failed, the client follows the routes from the group to which the name hashes. The learned route
   * stays unless they pass `group` or end at a host.
   */
  async checkRoute(service, group, operationLimits) {
    const [keys, { answeredGroups, failedGroups }] = [this.options.clusterKeys, this.gateways];
    const [limits, visitedGroups] = [this.createStepLimits(operationLimits), /* @__PURE__ */ new Set()];
    let host = answeredGroups.has(group) || failedGroups.has(group) ? await routeService(keys, service) : group;
    let isAnswering = false;
    while (!visitedGroups.has(host)) {
      visitedGroups.add(host);
      const answer = await this.gateways.fetchRoute(host, service, limits);
      if (typeof answer === "object" && this.learnCertifiedRoute(host, answer)) {
        host = answer.route.group;
        continue;
      }
      if (host === group) return { group, isAnswering: answer === "answering", hasFailed: answer === void 0 };
      const probe = await this.signOperation(buildProbe(service, host));
      const proveMove = () => this.proveMove(probe, void 0, limits);
      const response = await this.gateways.sendRequest(probe, { ...limits, proveMove }).catch(() => void 0);
      if (!response) break;
      this.gateways.recordHost(response.outcome);
      isAnswering = response.outcome.kind !== "moved";
      if (response.outcome.kind !== "moved" || !await this.learnRoute(response.outcome, limits)) break;
      host = response.outcome.route.group;
    }
    if (host === group || !(isAnswering || visitedGroups.has(group))) return { group, isAnswering };
    const hash = await computeNameHash(service);
    this.routes.learnRoute(group, { group: host, firstHash: hash, lastHash: hash });
    return { group: host, isAnswering };
  }
  /** Returns whether the client can follow the route that `source` has certified. */
  learnCertifiedRoute(source, { route, firstKey }) {
    if (route.group === source || !this.addedGroups.addGroup(route.group, source, firstKey)) return false;
    this.routes.learnRoute(source, route);
    return true;
  }
  /**
   * Returns the outcome `moved` for `request`, whose group may be retired. An update, which has `updateExpiryMs`, needs the proof
   * that it never ran. That comes from the host to which the routes of the retired group lead, which could forge replies anyway.
   */
  async proveMove(request, updateExpiryMs, operationLimits) {
    const [{ group }, service, limits] = [request, readService(request), this.createStepLimits(operationLimits)];
    const answer = service && await this.gateways.fetchRoute(group, service, limits);
    if (typeof answer !== "object" || !this.learnCertifiedRoute(group, answer)) return void 0;
    const outcome = { kind: "moved", route: answer.route, group, height: 0, timeMs: 0 };
    if (updateExpiryMs === void 0) return outcome;
    const host = (await this.runRoutedRead(buildProbe(service, answer.route.group), limits)).outcome.group;
    const status = await this.inspector.inspectGroup(host, InspectionKind.DescribeRetirement, group, limits);
    const maxExpiryMs = readMaxRequestExpiryMs(status?.value);
    return host !== group && updateExpiryMs > maxExpiryMs ? { ...outcome, timeMs: maxExpiryMs } : void 0;
  }
  computeExpiryMs(group) {
    const { clusterKeys, requestLifetimeMs } = this.options;
    const lifetimeMs = Math.min(requestLifetimeMs ?? 3e4, clusterKeys.max_request_lifetime_ms / 2);
    return Math.floor(this.clock.readCorrectedTimeMs(group) + lifetimeMs);
  }
  /**
   * Returns whether the delegation has expired or lasts too long by the client's time. Replicas decline such a request
   * without a certified time, so only `refreshCorrection` can show that the clock is wrong.
   */
  isDelegationUntimely(group) {
    const expiryMs = this.options.delegation?.expiry_ms;
    if (expiryMs === void 0) return false;
    const isTooLong = expiryMs - this.computeExpiryMs(group) > MAX_DELEGATION_LIFETIME_MS;
    return isTooLong || expiryMs < this.clock.readCorrectedTimeMs(group);
  }
  async signOperation({
    group,
    action,
    isSigned,
    idempotencyKey,
    isProbe
  }) {
    const { clusterKeys, signer, delegation } = this.options;
    if (isSigned && !signer) throw new TypeError("the operation needs the client option signer");
    const timeMs = this.clock.readCorrectedTimeMs(group);
    if (isSigned && delegation && delegation.expiry_ms < timeMs) {
      throw new DelegationExpiredError(delegation.expiry_ms);
    }
    const authentication = isSigned && signer ? { signer, delegation, idempotencyKey } : void 0;
    const expiryMs = isProbe ? 0 : this.computeExpiryMs(group);
    const request = await prepareRequest(clusterKeys, group, authentication, action, expiryMs);
    this.ownRequests.add(request);
    return request;
  }
  /** Signs and sends `operation`, and does so once more if the first request has only shown that the clock was wrong. */
  async runOperation(operation, options) {
    const [kind, sendRequest] = [operation.action[0], () => this.sendOperation(operation, options)];
    const response = await sendRequest();
    const skew = this.correctClock(response, kind === ActionKind.Lookup);
    if (!skew) return response;
    if (kind !== ActionKind.Update || response.outcome.kind === "expired") return sendRequest();
    const keyExpiryMs = skew.groupTimeMs + (this.options.clusterKeys.idempotency_retention_ms ?? 0);
    if (operation.idempotencyKey === void 0 || response.request.expiryMs > keyExpiryMs) throw skew;
    const retry = await sendRequest().catch((error) => {
      throw error instanceof UnknownOutcomeError ? error : skew;
    });
    if (leavesKeyFree(retry.outcome)) throw skew;
    return retry;
  }
  /** Signs and sends `operation`. It follows the service only on the proof that the previous request never runs. */
  async sendOperation(operation, { onPrepared, ...limits }) {
    const [kind, signRequest] = [operation.action[0], () => this.signOperation(operation)];
    const [prepareRead, isStreamed] = [
      kind === ActionKind.Update ? void 0 : signRequest,
      SUBSCRIPTION_KINDS.includes(kind)
    ];
    const hopDeadlineMs = limits.deadlineMs - this.timeoutMs / LAST_HOP_DIVISOR;
    for (let hopCount = 0; ; hopCount++) {
      const routeError = kind === ActionKind.Update ? await this.routeUpdate(operation, limits) : void 0;
      if (operation.isSigned && !routeError) await this.refreshCorrection(operation.group, limits);
      const request = await signRequest();
      await onPrepared?.(request);
      if (routeError) throw new UnknownOutcomeError(request, routeError);
      const update = kind === ActionKind.Update ? request : operation.update;
      const proveMove = () => this.proveMove(update ?? request, update?.expiryMs, limits);
      const response = await this.gateways.sendRequest(request, { ...limits, prepareRead, isStreamed, proveMove });
      if (kind === ActionKind.Lookup) return response;
      this.gateways.recordHost(response.outcome);
      if (response.outcome.kind !== "moved") return response;
      if (!await this.learnRoute(response.outcome, limits)) return response;
      operation.group = response.outcome.route.group;
      const delayMs = computeHopDelayMs(hopCount);
      if (performance.now() + delayMs >= hopDeadlineMs) return response;
      await waitForDelay(delayMs, limits.signal);
      if (limits.signal?.aborted) return response;
    }
  }
  /** Returns whether `outcome` has a route that the client can follow. */
  async learnRoute(outcome, limits) {
    if (outcome.kind !== "moved" || !await this.addedGroups.learnGroup(outcome.route.group, outcome.group, limits))
      return false;
    this.routes.learnRoute(outcome.group, outcome.route);
    return true;
  }
  async learnRequestGroup(request, limits) {
    if (this.ownRequests.has(request)) return;
    try {
      const service = this.addedGroups.isAdded(request.group) ? readService(request) : void 0;
      const host = service === void 0 ? void 0 : (await this.checkRoute(service, await routeService(this.options.clusterKeys, service), limits)).group;
      if (host === request.group || await this.addedGroups.learnStoredGroup(request.group, host, limits)) return;
    } catch (error) {
      throw new UnknownOutcomeError(request, error);
    }
    throw new UnknownOutcomeError(request, new Error(`the key of group ${request.group} is not certified`));
  }
  /** Certifies the time of `group` with an expired lookup, if the correction may be wrong. After an error, the correction stays. */
  async refreshCorrection(group, limits) {
    const { clusterKeys, signer } = this.options;
    if (!signer || !(this.clock.isCorrectionStale(group) || this.isDelegationUntimely(group))) return;
    const action = joinBytes([[ActionKind.Lookup], new Uint8Array(MIN_REFERENCE_BYTES)]);
    const request = await prepareRequest(clusterKeys, group, { signer }, action, 0);
    const response = await this.gateways.sendRequest(request, limits).catch(() => void 0);
    if (response) this.clock.setCorrection(group, response.outcome.timeMs);
  }
  /** Corrects the clock and returns the error, if `outcome` shows that `request` was signed with a wrong clock. */
  correctClock({ request, outcome }, isLookup = false) {
    const reason = outcome.kind === "unknown" ? outcome.reason : outcome.kind;
    const isPast = (isLookup ? ["LookupExpired"] : ["expired", "RetryExpired", "RetentionPassed"]).includes(reason);
    const isBehind = isPast && Math.min(this.clock.readCorrectedTimeMs(request.group), Date.now()) <= request.expiryMs;
    if (!isBehind && reason !== "ExpiryTooLate") return void 0;
    this.clock.setCorrection(request.group, outcome.timeMs);
    return new ClockSkewError(request, outcome.timeMs, Date.now());
  }
};

// src/codec.ts
var codec_exports = {};
__export(codec_exports, {
  any: () => any,
  bool: () => bool,
  bytes: () => bytes,
  char: () => char,
  checkArgumentCount: () => checkArgumentCount,
  decodeConstant: () => decodeConstant,
  defer: () => defer,
  defineArray: () => defineArray,
  defineEnum: () => defineEnum,
  defineFixedArray: () => defineFixedArray,
  defineFixedBytes: () => defineFixedBytes,
  defineMap: () => defineMap,
  defineNestedOption: () => defineNestedOption,
  defineOpenEnum: () => defineOpenEnum,
  defineOption: () => defineOption,
  defineResult: () => defineResult,
  defineStruct: () => defineStruct,
  defineTailCall: () => defineTailCall,
  defineTuple: () => defineTuple,
  defineTupleStruct: () => defineTupleStruct,
  float: () => float,
  i128: () => i128,
  i16: () => i16,
  i32: () => i32,
  i64: () => i64,
  i8: () => i8,
  publicKey: () => publicKey,
  text: () => text,
  u128: () => u128,
  u16: () => u16,
  u32: () => u32,
  u64: () => u64,
  u8: () => u8,
  unit: () => unit,
  uuid: () => uuid
});
function describeMismatch(expected, actual) {
  const isNumeric = typeof actual === "number" || typeof actual === "bigint";
  return `expected ${expected}, found ${getTypeTag(actual)}${isNumeric ? ` ${actual}` : ""}`;
}
function definePrimitive(expected, isValid) {
  return {
    encode(value) {
      if (!isValid(value)) throw new TypeError(describeMismatch(expected, value));
      return value;
    },
    decode(item) {
      if (!isValid(item)) throw new DecodeError(describeMismatch(expected, item));
      return item;
    }
  };
}
function defineBigInteger(sign, bitCount) {
  const wrap = (value) => sign === "u" ? BigInt.asUintN(bitCount, value) : BigInt.asIntN(bitCount, value);
  return definePrimitive(`${sign}${bitCount}`, (value) => typeof value === "bigint" && wrap(value) === value);
}
function defineSmallInteger(sign, bitCount) {
  const integer = defineBigInteger(sign, bitCount);
  return {
    encode(value) {
      if (!Number.isInteger(value)) throw new TypeError(describeMismatch(`${sign}${bitCount}`, value));
      return integer.encode(BigInt(value));
    },
    decode: (item) => Number(integer.decode(item))
  };
}
var u8 = defineSmallInteger("u", 8);
var u16 = defineSmallInteger("u", 16);
var u32 = defineSmallInteger("u", 32);
var u64 = defineBigInteger("u", 64);
var u128 = defineBigInteger("u", 128);
var i8 = defineSmallInteger("i", 8);
var i16 = defineSmallInteger("i", 16);
var i32 = defineSmallInteger("i", 32);
var i64 = defineBigInteger("i", 64);
var i128 = defineBigInteger("i", 128);
var anyNumber = definePrimitive("a float", (value) => typeof value === "number");
var float = { ...anyNumber, encode: (value) => new Float(anyNumber.encode(value)) };
var bool = definePrimitive("a boolean", (value) => typeof value === "boolean");
var text = definePrimitive("a string", (value) => typeof value === "string");
var unit = definePrimitive("null", (value) => value === null);
var bytes = definePrimitive("a byte string", isBytes);
var publicKey = defineFixedBytes(32);
function defineFixedBytes(length) {
  return definePrimitive(`a byte string of ${length} bytes`, (value) => isBytes(value) && value.length === length);
}
function defineTextPattern(expected, pattern) {
  return definePrimitive(expected, (value) => typeof value === "string" && pattern.test(value));
}
var charText = defineTextPattern("a string of one code point", /^.$/su);
var char = {
  ...charText,
  decode: (item) => typeof item === "bigint" && item >= 0 && item <= 1114111 ? String.fromCodePoint(Number(item)) : charText.decode(item)
};
var uuidText = defineTextPattern("a UUID with hyphens", /^[\da-f]{8}(-[\da-f]{4}){3}-[\da-f]{12}$/i);
var uuidBytes = defineFixedBytes(16);
var uuid = {
  encode: (value) => decodeHex(uuidText.encode(value).replaceAll("-", "").toLowerCase()),
  decode: (item) => encodeHex(uuidBytes.decode(item)).replace(/^(.{8})(.{4})(.{4})(.{4})/, "$1-$2-$3-$4-")
};
var any = { encode: markFloats, decode: (item) => item };
function markFloats(value) {
  if (typeof value === "number") return new Float(value);
  if (Array.isArray(value)) return value.map(markFloats);
  if (value instanceof Some) return new Some(markFloats(value.content));
  return isMap(value) ? defineMap(any, any).encode(value) : value;
}
var anyArray = definePrimitive("an array", Array.isArray);
var anyMap = definePrimitive("a map", isMap);
function defer(getCodec) {
  let codec;
  return {
    encode: (value) => (codec ??= getCodec()).encode(value),
    decode: (item) => (codec ??= getCodec()).decode(item)
  };
}
function defineOption(content) {
  return {
    encode: (value) => value === null || value === void 0 ? null : content.encode(value),
    decode: (item) => item === null ? null : content.decode(item)
  };
}
function defineNestedOption(content) {
  const option = defineOption(content);
  return {
    encode: (value) => value instanceof Some ? new Some(content.encode(value.content)) : option.encode(value),
    decode: (item) => item instanceof Some ? new Some(content.decode(item.content)) : option.decode(item)
  };
}
function defineArray(element) {
  return {
    encode: (values) => values.map((value) => element.encode(value)),
    decode: (item) => anyArray.decode(item).map((value) => element.decode(value))
  };
}
function defineFixedArray(element, length) {
  const array = defineArray(element);
  return {
    encode(values) {
      if (values.length !== length) throw new TypeError(`expected ${length} elements, found ${values.length}`);
      return array.encode(values);
    },
    decode: (item) => array.decode(item)
  };
}
function defineMap(keys, values) {
  return {
    encode: (map) => new Map([...map].map(([key, value]) => [keys.encode(key), values.encode(value)])),
    decode: (item) => new Map([...anyMap.decode(item)].map(([key, value]) => [keys.decode(key), values.decode(value)]))
  };
}
function defineTuple(...elements) {
  return {
    encode(values) {
      if (!Array.isArray(values)) throw new TypeError(describeMismatch("an array", values));
      if (values.length > elements.length) {
        throw new TypeError(`expected ${elements.length} elements, found ${values.length}`);
      }
      return elements.map((element, index) => element.encode(values[index]));
    },
    decode(item) {
      const items = anyArray.decode(item);
      if (items.length !== elements.length) {
        throw new DecodeError(`expected ${elements.length} elements, found ${items.length}`);
      }
      return elements.map((element, index) => element.decode(items[index] ?? null));
    }
  };
}
function checkFieldNames(value, fields) {
  if (getTypeTag(value) !== "Object") {
    throw new TypeError(describeMismatch("an object", value));
  }
  const name = Object.keys(value).find((name2) => !Object.hasOwn(fields, name2));
  if (name !== void 0) {
    throw new TypeError(`unknown field ${JSON.stringify(name)}; the fields are ${Object.keys(fields).join(", ")}`);
  }
}
function decodeConstant(codec, hexadecimalCbor) {
  return codec.decode(decodeCbor(decodeHex(hexadecimalCbor)));
}
function checkArgumentCount(argumentCount, parameterCount) {
  if (argumentCount > parameterCount)
    throw new TypeError(`expected ${parameterCount} arguments, found ${argumentCount}`);
}
function decodeField2(name, field, options, item) {
  const getDefault = options[name]?.getDefault;
  if (getDefault && (item === void 0 || item === null)) return getDefault();
  if (item !== void 0) return field.decode(item);
  try {
    return field.decode(null);
  } catch (error) {
    throw error instanceof DecodeError ? new DecodeError(`missing field ${JSON.stringify(name)}: ${error.message}`) : error;
  }
}
function defineStruct(fields, options = {}) {
  const entries = Object.entries(fields);
  return {
    encode(value) {
      checkFieldNames(value, fields);
      return new Map(entries.map(([name, field]) => [name, field.encode(value[name])]));
    },
    decode(item) {
      const items = anyMap.decode(item);
      return Object.fromEntries(
        entries.map(([name, field]) => [name, decodeField2(name, field, options, items.get(name))])
      );
    }
  };
}
function defineTupleStruct(fields, options = {}) {
  const getIndex = (name) => options[name]?.index ?? 0;
  const entries = Object.entries(fields).sort(
    ([first], [second]) => getIndex(first) - getIndex(second)
  );
  return {
    encode(value) {
      checkFieldNames(value, fields);
      return entries.map(([name, field]) => field.encode(value[name]));
    },
    decode(item) {
      const items = anyArray.decode(item);
      if (items.slice(entries.length).some((surplusItem) => surplusItem !== null)) {
        throw new DecodeError(`expected ${entries.length} elements, found ${items.length}`);
      }
      return Object.fromEntries(
        entries.map(([name, field], index) => [name, decodeField2(name, field, options, items[index])])
      );
    }
  };
}
function defineEnum(variants) {
  const codecs = new Map(Object.entries(variants));
  const expected = `one of the variants ${Object.keys(variants).join(", ")}`;
  return {
    encode(value) {
      if (codecs.get(value) === null) return value;
      const [entry, extraEntry] = Object.entries(value);
      const content = codecs.get(entry?.[0]);
      if (!entry || extraEntry || !content) throw new TypeError(describeMismatch(expected, value));
      return /* @__PURE__ */ new Map([[entry[0], content.encode(entry[1])]]);
    },
    decode(item) {
      const [entry, extraEntry] = isMap(item) ? item : [];
      const name = entry ? entry[0] : item;
      const content = codecs.get(name);
      if (!entry && content === null) return name;
      if (!entry || extraEntry || !content) throw new DecodeError(describeMismatch(expected, item));
      return { [name]: content.decode(entry[1]) };
    }
  };
}
function defineOpenEnum(variants, slotName) {
  const closedEnum = defineEnum(variants);
  return {
    ...closedEnum,
    decode(item) {
      const [name] = isMap(item) && item.size === 1 ? item.keys() : [item];
      return closedEnum.decode(typeof name === "string" && !Object.hasOwn(variants, name) ? slotName : item);
    }
  };
}
function defineTailCall(value, result) {
  const decode = (item) => {
    try {
      return result.decode(item);
    } catch (error) {
      if (!(error instanceof DecodeError)) throw error;
      return result.decode(/* @__PURE__ */ new Map([["Err", /* @__PURE__ */ new Map([["InvalidReply", error.message]])]]));
    }
  };
  return defineTuple(value, { ...result, decode });
}
function defineResult(value, error) {
  return defineEnum({ Ok: value, Err: error });
}

// beryl/bindings/profile.ts
var BalanceSumCodec = codec_exports.defer(() => codec_exports.defineStruct({ balance: codec_exports.u64, unsettled_amount: codec_exports.u64, next_user: codec_exports.defineOption(PublicKeyCodec) }));
var ChatReceiptCodec = codec_exports.defer(() => codec_exports.defineStruct({ sequence: codec_exports.u64, room: DeliveryCodec }));
var DeliveryCodec = codec_exports.defer(() => codec_exports.defineEnum({ Applied: codec_exports.u64, Refused: null, Rejected: null, Failed: null, Denied: null, NotSent: null, Unknown: null }));
var ErrorCodec = codec_exports.defer(() => codec_exports.defineEnum({ NotAuthorized: null, InvalidArgument: null, InsufficientFunds: null, Cancelled: null, Busy: null, NoSuchUser: null }));
var HeadCodec = codec_exports.defer(() => codec_exports.defineTupleStruct({ sequence: codec_exports.u64, checksum: codec_exports.u64 }));
var PageCodec = codec_exports.defer(() => codec_exports.defineTupleStruct({ sequence: codec_exports.u64, id: codec_exports.u64, data: codec_exports.bytes }));
var PublicKeyCodec = codec_exports.defer(() => codec_exports.defineFixedBytes(32));
var TransferCodec = codec_exports.defer(() => codec_exports.defineTupleStruct({ id: codec_exports.u64, sequence: codec_exports.u64, sender: PublicKeyCodec, recipient_profile: codec_exports.u32, recipient: PublicKeyCodec, amount: codec_exports.u64 }));
var TransferReceiptCodec = codec_exports.defer(() => codec_exports.defineStruct({ sequence: codec_exports.u64, payments: DeliveryCodec, recipient: DeliveryCodec }));
var ProfileCalls = class {
  $service;
  constructor(service) {
    this.$service = service;
  }
  /** Overwrites a page of the calling user, and returns the sequence number of the update. */
  setProfile(id, page, data) {
    codec_exports.checkArgumentCount(arguments.length, 3);
    return {
      kind: "update",
      service: this.$service,
      method: "set_profile",
      argument: [codec_exports.u64.encode(id), codec_exports.u32.encode(page), codec_exports.bytes.encode(data)],
      reply: codec_exports.defineResult(codec_exports.u64, ErrorCodec)
    };
  }
  /** Sends a message of the calling user to the room with the index `room`, and waits for it. */
  sendChat(id, room, text2) {
    codec_exports.checkArgumentCount(arguments.length, 3);
    return {
      kind: "update",
      service: this.$service,
      method: "send_chat",
      argument: [codec_exports.u64.encode(id), codec_exports.u32.encode(room), codec_exports.bytes.encode(text2)],
      reply: codec_exports.defineResult(ChatReceiptCodec, ErrorCodec)
    };
  }
  /** Moves `amount` from the calling user to `recipient`, through the payments service with the index `payments`.
   * The money has moved if the receipt's `recipient` is `Applied`, is unsettled if it is `Unknown`, and is refunded
   * otherwise. */
  transfer(id, payments, recipientProfile, recipient, amount, memo) {
    codec_exports.checkArgumentCount(arguments.length, 6);
    return {
      kind: "update",
      service: this.$service,
      method: "transfer",
      argument: [codec_exports.u64.encode(id), codec_exports.u32.encode(payments), codec_exports.u32.encode(recipientProfile), PublicKeyCodec.encode(recipient), codec_exports.u64.encode(amount), codec_exports.bytes.encode(memo)],
      reply: codec_exports.defineResult(TransferReceiptCodec, ErrorCodec)
    };
  }
  /** Like `transfer`, but the payments service awaits the credit, which takes one more block. */
  transferWithoutTailCall(id, payments, recipientProfile, recipient, amount, memo) {
    codec_exports.checkArgumentCount(arguments.length, 6);
    return {
      kind: "update",
      service: this.$service,
      method: "transfer_without_tail_call",
      argument: [codec_exports.u64.encode(id), codec_exports.u32.encode(payments), codec_exports.u32.encode(recipientProfile), PublicKeyCodec.encode(recipient), codec_exports.u64.encode(amount), codec_exports.bytes.encode(memo)],
      reply: codec_exports.defineResult(TransferReceiptCodec, ErrorCodec)
    };
  }
  /** Completes or refunds an unsettled transfer of the calling user. */
  settleTransfer(sequence) {
    codec_exports.checkArgumentCount(arguments.length, 1);
    return {
      kind: "update",
      service: this.$service,
      method: "settle_transfer",
      argument: [codec_exports.u64.encode(sequence)],
      reply: codec_exports.defineResult(DeliveryCodec, ErrorCodec)
    };
  }
  creditTransfer(senderProfile, transfer, memo) {
    codec_exports.checkArgumentCount(arguments.length, 3);
    return {
      kind: "update",
      service: this.$service,
      method: "credit_transfer",
      argument: [codec_exports.u32.encode(senderProfile), TransferCodec.encode(transfer), codec_exports.bytes.encode(memo)],
      reply: codec_exports.defineResult(codec_exports.u64, ErrorCodec)
    };
  }
  cancelTransfer(sequence) {
    codec_exports.checkArgumentCount(arguments.length, 1);
    return {
      kind: "update",
      service: this.$service,
      method: "cancel_transfer",
      argument: [codec_exports.u64.encode(sequence)],
      reply: codec_exports.defineResult(codec_exports.defineOption(codec_exports.u64), ErrorCodec)
    };
  }
  creditTopUp(user, id, amount) {
    codec_exports.checkArgumentCount(arguments.length, 3);
    return {
      kind: "update",
      service: this.$service,
      method: "credit_top_up",
      argument: [PublicKeyCodec.encode(user), codec_exports.u64.encode(id), codec_exports.u64.encode(amount)],
      reply: codec_exports.defineResult(codec_exports.unit, ErrorCodec)
    };
  }
  /** Creates `amount` for each of `users`, and their accounts. Only the administrator may call it. */
  mint(users, amount) {
    codec_exports.checkArgumentCount(arguments.length, 2);
    return {
      kind: "update",
      service: this.$service,
      method: "mint",
      argument: [codec_exports.defineArray(PublicKeyCodec).encode(users), codec_exports.u64.encode(amount)],
      reply: codec_exports.defineResult(codec_exports.unit, ErrorCodec)
    };
  }
  /** Stores pages (user, page index, ID, data) from an earlier system. Only the administrator may call it. */
  importPages(pages) {
    codec_exports.checkArgumentCount(arguments.length, 1);
    return {
      kind: "update",
      service: this.$service,
      method: "import_pages",
      argument: [codec_exports.defineArray(codec_exports.defineTuple(PublicKeyCodec, codec_exports.u32, codec_exports.u64, codec_exports.bytes)).encode(pages)],
      reply: codec_exports.defineResult(codec_exports.unit, ErrorCodec)
    };
  }
  /** Returns the sequence number of the service's latest update, and the page. */
  getProfile(user, page) {
    codec_exports.checkArgumentCount(arguments.length, 2);
    return {
      kind: "query",
      service: this.$service,
      method: "get_profile",
      argument: [PublicKeyCodec.encode(user), codec_exports.u32.encode(page)],
      reply: codec_exports.defineTuple(codec_exports.u64, codec_exports.defineOption(PageCodec))
    };
  }
  getBalance(user) {
    codec_exports.checkArgumentCount(arguments.length, 1);
    return {
      kind: "query",
      service: this.$service,
      method: "get_balance",
      argument: [PublicKeyCodec.encode(user)],
      reply: codec_exports.u64
    };
  }
  /** Returns whether `user` can receive transfers. */
  hasAccount(user) {
    codec_exports.checkArgumentCount(arguments.length, 1);
    return {
      kind: "query",
      service: this.$service,
      method: "has_account",
      argument: [PublicKeyCodec.encode(user)],
      reply: codec_exports.bool
    };
  }
  /** Sums a bounded number of balances, from `first_user` on. */
  sumBalances(firstUser) {
    codec_exports.checkArgumentCount(arguments.length, 1);
    return {
      kind: "query",
      service: this.$service,
      method: "sum_balances",
      argument: [codec_exports.defineOption(PublicKeyCodec).encode(firstUser)],
      reply: BalanceSumCodec
    };
  }
  getHead() {
    codec_exports.checkArgumentCount(arguments.length, 0);
    return {
      kind: "query",
      service: this.$service,
      method: "get_head",
      argument: [],
      reply: HeadCodec
    };
  }
};

// beryl/bindings/room.ts
var EntryCodec = codec_exports.defer(() => codec_exports.defineTupleStruct({ sequence: codec_exports.u64, id: codec_exports.u64, author: PublicKeyCodec2, origin: codec_exports.defineOption(codec_exports.defineTuple(codec_exports.u32, codec_exports.u64)), text_bytes: codec_exports.u32, text: codec_exports.bytes }));
var ErrorCodec2 = codec_exports.defer(() => codec_exports.defineEnum({ NotAuthorized: null, InvalidArgument: null, InsufficientFunds: null, Cancelled: null, Busy: null, NoSuchUser: null }));
var HeadCodec2 = codec_exports.defer(() => codec_exports.defineTupleStruct({ sequence: codec_exports.u64, checksum: codec_exports.u64 }));
var PublicKeyCodec2 = codec_exports.defer(() => codec_exports.defineFixedBytes(32));
var RoomCalls = class {
  $service;
  constructor(service) {
    this.$service = service;
  }
  /** Appends a message of the calling user, and returns its sequence number. */
  sendMessage(id, text2) {
    codec_exports.checkArgumentCount(arguments.length, 2);
    return {
      kind: "update",
      service: this.$service,
      method: "send_message",
      argument: [codec_exports.u64.encode(id), codec_exports.bytes.encode(text2)],
      reply: codec_exports.defineResult(codec_exports.u64, ErrorCodec2)
    };
  }
  appendMessage(id, author, text2) {
    codec_exports.checkArgumentCount(arguments.length, 3);
    return {
      kind: "update",
      service: this.$service,
      method: "append_message",
      argument: [codec_exports.u64.encode(id), PublicKeyCodec2.encode(author), codec_exports.bytes.encode(text2)],
      reply: codec_exports.defineResult(codec_exports.u64, ErrorCodec2)
    };
  }
  /** Appends entries from an earlier system. Only the administrator may call it. */
  importEntries(entries) {
    codec_exports.checkArgumentCount(arguments.length, 1);
    return {
      kind: "update",
      service: this.$service,
      method: "import_entries",
      argument: [codec_exports.defineArray(codec_exports.defineTuple(codec_exports.u64, codec_exports.bytes)).encode(entries)],
      reply: codec_exports.defineResult(codec_exports.unit, ErrorCodec2)
    };
  }
  authorizeSubscription() {
    codec_exports.checkArgumentCount(arguments.length, 0);
    return {
      kind: "query",
      service: this.$service,
      method: "authorize_subscription",
      argument: [],
      reply: codec_exports.bool
    };
  }
  getLatest() {
    codec_exports.checkArgumentCount(arguments.length, 0);
    return {
      kind: "query",
      service: this.$service,
      method: "get_latest",
      argument: [],
      reply: codec_exports.defineTuple(codec_exports.u64, codec_exports.defineArray(EntryCodec))
    };
  }
  getEntry(sequence) {
    codec_exports.checkArgumentCount(arguments.length, 1);
    return {
      kind: "query",
      service: this.$service,
      method: "get_entry",
      argument: [codec_exports.u64.encode(sequence)],
      reply: codec_exports.defineOption(EntryCodec)
    };
  }
  getHead() {
    codec_exports.checkArgumentCount(arguments.length, 0);
    return {
      kind: "query",
      service: this.$service,
      method: "get_head",
      argument: [],
      reply: HeadCodec2
    };
  }
};

// beryl/errors.ts
var UserError = class extends Error {
};
var RefusalError = class extends UserError {
};
function describeError(error) {
  if (error instanceof UserError) return error.message;
  console.warn(error);
  if (error instanceof UnknownOutcomeError) return "No certified answer arrived. It may still take effect.";
  if ([RejectedError, ExpiredError, MovedError].some((type) => error instanceof type)) {
    return "The service is unavailable, and nothing was changed. Try again later.";
  }
  if (error instanceof FailedError) {
    return `The service failed, and ${error.hasCommitted ? "may have made a part of the change" : "nothing was changed"}.`;
  }
  return "An unexpected error occurred. Reload the page.";
}
function describeReadError(error) {
  if (error instanceof UserError) return error.message;
  console.warn(error);
  const isCertified = [RejectedError, FailedError, DecodeError].some((type) => error instanceof type);
  return isCertified ? "the service is unavailable" : "the cluster does not answer";
}

// beryl/beryl.ts
var NAME_PAGE = 0;
var PUBLIC_READ = { isAnonymous: true };
var MAX_PENDING_AGE_MS = 23 * 36e5;
var RETRY_DELAY_MS2 = 1e3;
var MAX_RETRY_DELAY_MS = 8e3;
var MAX_MESSAGE_COUNT = 100;
var SERVICE_ERROR_TEXTS = {
  NotAuthorized: "You are not allowed to do this.",
  InvalidArgument: "The amount is not valid.",
  InsufficientFunds: "The balance is too low.",
  Cancelled: "The transfer was cancelled.",
  Busy: "The service is busy, and nothing was changed. Try again later.",
  NoSuchUser: "There is no such user. Check the recipient's key."
};
var textDecoder2 = new TextDecoder();
var textEncoder2 = new TextEncoder();
function waitForRetry(retryCount = 0) {
  return new Promise((resolve) => setTimeout(resolve, Math.min(RETRY_DELAY_MS2 * 2 ** retryCount, MAX_RETRY_DELAY_MS)));
}
function isTemporaryError(error) {
  if (error instanceof RejectedError) return error.reason === "ServicePaused";
  return [UnknownOutcomeError, ExpiredError, MovedError].some((type) => error instanceof type);
}
function decodeMessage(entry) {
  return { ...entry, text: textDecoder2.decode(entry.text.subarray(0, 4e3)) };
}
function generateId() {
  return crypto.getRandomValues(new BigUint64Array(1))[0];
}
function unwrapResult(result) {
  if ("Ok" in result) return result.Ok;
  throw new RefusalError(SERVICE_ERROR_TEXTS[result.Err]);
}
function abbreviateKey(key) {
  return encodeHex(key.subarray(0, 4));
}
var Beryl = class {
  constructor(configuration, client, storage, user) {
    this.configuration = configuration;
    this.client = client;
    this.storage = storage;
    this.user = user;
    this.room = new RoomCalls(`beryl/room/${configuration.room}`);
  }
  configuration;
  client;
  storage;
  user;
  room;
  /** The first byte of a key selects the profile service that holds its account. */
  findProfileIndex(user) {
    return this.configuration.profiles[user[0] % this.configuration.profiles.length];
  }
  findProfile(user) {
    return new ProfileCalls(`beryl/profile/${this.findProfileIndex(user)}`);
  }
  /** All tabs read one name per profile service at a time, so that an unavailable one does not take all connections. */
  async readName(user) {
    const lockName = `beryl-profile ${this.configuration.cluster_keys.cluster} ${this.findProfileIndex(user)}`;
    const call = this.findProfile(user).getProfile(user, NAME_PAGE);
    const [, page] = await navigator.locks.request(lockName, () => this.client.query(call, PUBLIC_READ));
    return textDecoder2.decode(page?.data.subarray(0, 160));
  }
  async saveName(name) {
    const call = this.findProfile(this.user).setProfile(generateId(), NAME_PAGE, textEncoder2.encode(name));
    unwrapResult(await this.client.update(call));
  }
  readBalance() {
    return this.client.query(this.findProfile(this.user).getBalance(this.user), PUBLIC_READ);
  }
  subscribeToRoom(options) {
    return this.client.subscribe(`beryl/room/${this.configuration.room}`, EntryCodec, { ...options, ...PUBLIC_READ });
  }
  /** An event holds only the start of a long text. */
  async completeMessage(event) {
    return decodeMessage(
      event.text.length < event.text_bytes ? await this.readEntry(event.sequence) ?? event : event
    );
  }
  async readLastSequence() {
    return (await this.client.query(this.room.getHead(), PUBLIC_READ)).sequence;
  }
  readEntry(sequence) {
    return this.client.query(this.room.getEntry(sequence), PUBLIC_READ);
  }
  /** Returns the latest messages after `lastSequence` and up to `sequence`, oldest first. */
  async readMessages(lastSequence, sequence) {
    const length = Math.min(Number(sequence - lastSequence), MAX_MESSAGE_COUNT);
    const entries = Array.from({ length }, (_, index) => this.readEntry(sequence - BigInt(length - 1 - index)));
    return (await Promise.all(entries)).flatMap((entry) => entry ? decodeMessage(entry) : []);
  }
  /** Stores a message for `sendMessages`, and returns all that are pending. */
  queueMessage(text2) {
    const message = { id: generateId(), text: text2, timeMs: Date.now() };
    return this.storage.changeMessages((messages) => [...messages, message]);
  }
  /** Sends the pending messages in order. `reportProgress` gets those that remain, and the error of a failed one. */
  async sendMessages(reportProgress) {
    reportProgress(await this.storage.readValue("pendingMessages") ?? []);
    await navigator.locks.request("beryl-chat", async () => {
      let messages = await this.storage.readValue("pendingMessages") ?? [];
      reportProgress(messages);
      while (messages[0]) {
        const message = messages[0];
        const error = await this.deliverMessage(message).catch(
          (cause) => new UserError(`\u201C${message.text}\u201D is not confirmed. ${describeError(cause)}`)
        );
        messages = await this.storage.changeMessages((messages2) => messages2.filter(({ id }) => id !== message.id));
        reportProgress(messages, error);
      }
    });
  }
  /** Sends `message` until the room has run it. It changes `message.id`, also in the storage. */
  async deliverMessage(message) {
    for (let retryCount = 0; ; retryCount++) {
      const delivery = await this.sendMessage(message);
      if (typeof delivery !== "string") return;
      if (delivery !== "Refused" && delivery !== "Rejected")
        throw new UserError(
          delivery === "Unknown" ? "The outcome is unknown. Check the chat." : "The room did not accept it."
        );
      const usedId = message.id;
      const id = generateId();
      await this.storage.changeMessages(
        (messages) => messages.map((other) => other.id === usedId ? { ...other, id } : other)
      );
      message.id = id;
      await waitForRetry(retryCount);
    }
  }
  async sendMessage(message) {
    const call = this.findProfile(this.user).sendChat(
      message.id,
      this.configuration.room,
      textEncoder2.encode(message.text)
    );
    const send = () => this.client.update(call, { idempotencyKey: `chat ${message.id}` });
    return unwrapResult(await this.retryUpdate(message, send, "The outcome is unknown. Check the chat.")).room;
  }
  /** Repeats `send` until its outcome is certified. `ageError` is the error for an update that is too old for that. */
  async retryUpdate({ timeMs }, send, ageError, reportDelay) {
    while (Math.abs(Date.now() - timeMs) < MAX_PENDING_AGE_MS) {
      try {
        return await send();
      } catch (error) {
        if (!isTemporaryError(error)) throw error;
      }
      reportDelay?.();
      await waitForRetry();
    }
    throw new UserError(ageError);
  }
  /** Stores the transfer before it waits for anything else, so that a reload after `reportStored` finishes it. */
  sendTransfer(recipient, amount, reportStored, reportDelay) {
    const transfer = {
      id: generateId(),
      recipient,
      amount,
      timeMs: Date.now(),
      needsRecipientCheck: true
    };
    const name = `pendingTransfer ${transfer.timeMs} ${transfer.id}`;
    return this.lockTransfer(name, async () => {
      await this.storage.addValue(name, transfer);
      reportStored();
      return this.finishTransfer(name, transfer, reportDelay);
    });
  }
  /** Finishes the transfers that earlier pages left. The result, or the error if one fails, has all their outcomes. */
  async resumeTransfers(reportDelay) {
    const resumeTransfer = (name) => this.lockTransfer(name, async () => {
      const transfer = await this.storage.readValue(name);
      if (!transfer) return "Another tab shows the outcome of a transfer.";
      return this.finishTransfer(name, transfer, reportDelay).catch((error) => {
        throw new UserError(
          `Transfer of ${transfer.amount} to ${abbreviateKey(transfer.recipient)}: ${describeError(error)}`
        );
      });
    });
    const results2 = await Promise.allSettled((await this.storage.listTransfers()).map(resumeTransfer));
    const text2 = results2.map((result) => "value" in result ? result.value : describeError(result.reason)).join(" ");
    if (results2.some(({ status }) => status === "rejected")) throw new UserError(text2);
    return text2;
  }
  async listPendingTransfers() {
    const transfers = (await this.storage.listTransfers()).map((name) => this.storage.readValue(name));
    return (await Promise.all(transfers)).filter((transfer) => transfer !== void 0);
  }
  /** Returns whether a stored transfer has no tab that holds its lock. */
  async hasOrphanedTransfer() {
    for (const name of await this.storage.listTransfers()) {
      const isOrphaned = async (lock) => lock !== null && await this.storage.readValue(name) !== void 0;
      if (await navigator.locks.request(name, { ifAvailable: true }, isOrphaned)) return true;
    }
    return false;
  }
  /** All tabs share a stored transfer, so only one of them works on it at a time. */
  async lockTransfer(name, run) {
    return await navigator.locks.request(name, run);
  }
  async checkRecipient(transfer, reportDelay) {
    const { recipient, amount } = transfer;
    const send = () => this.client.query(this.findProfile(recipient).hasAccount(recipient), PUBLIC_READ);
    const hasAccount = await this.retryUpdate(transfer, send, `The transfer of ${amount} was not sent.`, reportDelay);
    if (!hasAccount) throw new RefusalError(SERVICE_ERROR_TEXTS.NoSuchUser);
  }
  async finishTransfer(name, transfer, reportDelay) {
    const { id, recipient, amount } = transfer;
    const [payments, profile] = [this.configuration.payments, this.findProfileIndex(recipient)];
    const call = this.findProfile(this.user).transfer(id, payments, profile, recipient, amount, new Uint8Array());
    try {
      if (transfer.needsRecipientCheck) {
        await this.checkRecipient(transfer, reportDelay);
        await this.storage.writeValue(name, { ...transfer, needsRecipientCheck: false });
      }
      const send = () => this.client.update(call, { idempotencyKey: `transfer ${id}` });
      const result = await this.retryUpdate(
        transfer,
        send,
        `The outcome is unknown. Check whether ${amount} has left your balance.`,
        reportDelay
      );
      return describeTransfer(transfer, unwrapResult(result).recipient);
    } finally {
      await this.storage.deleteValue(name);
    }
  }
};
function describeTransfer({ amount, recipient }, delivery) {
  if (delivery === "Unknown") throw new UserError(`${amount} is debited, but the credit is not settled.`);
  if (typeof delivery === "string") throw new UserError(`${amount} could not be delivered, and was refunded.`);
  return `Transferred ${amount}, as the cluster has certified, to ${abbreviateKey(recipient)}.`;
}

// beryl/chat.ts
var MAX_DELIVERY_DELAY_MS2 = 3e3;
var Chat = class {
  constructor(beryl, cluster, view, requestPoll) {
    this.beryl = beryl;
    this.cluster = cluster;
    this.view = view;
    this.channel = new BroadcastChannel(`beryl-room ${cluster}`);
    this.channel.onmessage = ({ data }) => {
      if (typeof data === "number") this.setServiceId(data);
      requestPoll();
    };
  }
  beryl;
  cluster;
  view;
  channel;
  lastSequence = 0n;
  /** The service to which `lastSequence` refers. */
  serviceId;
  clearCount = 0;
  isSubscriber = false;
  subscription;
  expectedDelivery = { sequence: 0n, deadlineMs: 0 };
  /** Reads new messages, or checks that the subscription has delivered them. It throws if the chat is not up to date. */
  async pollRoom() {
    const { lastSequence, clearCount } = this;
    const sequence = await this.readLastSequence();
    if (clearCount !== this.clearCount) return;
    if (sequence < lastSequence) {
      this.subscription?.close();
      throw new UserError("the room was replaced");
    }
    this.view.setRoomEmpty(sequence === 0n);
    if (!this.isSubscriber) return this.readMessages(sequence);
    if (this.lastSequence >= this.expectedDelivery.sequence) {
      this.expectedDelivery = { sequence, deadlineMs: performance.now() + MAX_DELIVERY_DELAY_MS2 };
    } else if (performance.now() > this.expectedDelivery.deadlineMs) {
      this.subscription?.close();
      throw new UserError("messages are late");
    }
  }
  /** Waits until no other tab subscribes. It starts again after an error, such as a gap after a day offline. */
  async subscribeForever() {
    await navigator.locks.request(`beryl-subscription ${this.cluster}`, async () => {
      for (; ; await waitForRetry()) {
        this.isSubscriber = true;
        await this.receiveEvents().catch((error) => console.warn("the subscription has failed:", error));
        this.isSubscriber = false;
      }
    });
  }
  async receiveEvents() {
    this.subscription = await this.beryl.subscribeToRoom({});
    try {
      this.channel.postMessage(this.subscription.serviceId);
      this.setServiceId(this.subscription.serviceId);
      for (; ; ) {
        await this.readMessages(await this.readLastSequence());
        for await (const { value } of this.subscription) {
          this.channel.postMessage("message");
          await this.readMessages(value.sequence - 1n);
          this.addMessage(await this.beryl.completeMessage(value));
        }
        const { nextIndex: startIndex, serviceId } = this.subscription;
        this.subscription = await this.beryl.subscribeToRoom({ startIndex, serviceId });
      }
    } finally {
      this.subscription.close();
    }
  }
  /** An imported or restored room reuses sequence numbers, so only messages known to be of `serviceId` are kept. */
  setServiceId(serviceId) {
    if (this.serviceId === serviceId) return;
    this.serviceId = serviceId;
    this.clearCount++;
    this.lastSequence = this.expectedDelivery.sequence = 0n;
    this.view.clearMessages();
  }
  /** The tabs read one after another, so that an unavailable room does not take all connections. */
  async readLastSequence() {
    return await navigator.locks.request(`beryl-room ${this.cluster}`, () => this.beryl.readLastSequence());
  }
  async readMessages(sequence) {
    const { clearCount } = this;
    const messages = await this.beryl.readMessages(this.lastSequence, sequence);
    if (clearCount === this.clearCount) for (const message of messages) this.addMessage(message);
  }
  addMessage(message) {
    if (message.sequence <= this.lastSequence) return;
    this.lastSequence = message.sequence;
    this.view.showMessage(message);
  }
};

// beryl/message_list.ts
var END_TOLERANCE_PX = 2;
var EMPTY_LIST_TEXTS = {
  loading: "Loading the messages\u2026",
  empty: "No messages yet. Open this page in a private window to get a second user.",
  unavailable: "The messages cannot be loaded now. Retrying\u2026"
};
var MessageList = class {
  constructor(list, note) {
    this.list = list;
    this.note = note;
    this.resizeObserver.observe(list);
    list.addEventListener("scroll", () => this.handleScroll());
  }
  list;
  note;
  isFollowing = true;
  lastScrollTop = 0;
  roomState = "loading";
  /** Pending messages, errors and the window resize the list, and names resize its items. */
  resizeObserver = new ResizeObserver(() => this.updateScrollPosition());
  appendItem(item, sequence) {
    this.handleScroll();
    item.dataset.sequence = String(sequence);
    this.list.append(item);
    this.resizeObserver.observe(item);
    this.removeItems(this.list.children.length - MAX_MESSAGE_COUNT);
  }
  /** Removes up to `count` of the oldest items. */
  removeItems(count) {
    for (const item of [...this.list.children].slice(0, Math.max(count, 0))) {
      this.resizeObserver.unobserve(item);
      item.remove();
    }
    this.updateNote();
    this.updateScrollPosition();
  }
  setRoomState(state) {
    this.roomState = state;
    this.updateNote();
  }
  followNewestItem() {
    this.isFollowing = true;
    this.updateScrollPosition();
  }
  updateNote() {
    const sequence = this.list.querySelector("li")?.dataset.sequence;
    const omissionText = sequence === "1" ? "" : `Only the latest ${MAX_MESSAGE_COUNT} messages are shown.`;
    this.note.textContent = sequence === void 0 ? EMPTY_LIST_TEXTS[this.roomState] : omissionText;
  }
  /** A resize can hide the end of the list too, but it does not scroll up. */
  handleScroll() {
    const { scrollHeight, scrollTop, clientHeight } = this.list;
    if (scrollHeight - scrollTop - clientHeight <= END_TOLERANCE_PX) this.isFollowing = true;
    else if (scrollTop < this.lastScrollTop) this.isFollowing = false;
    this.lastScrollTop = scrollTop;
  }
  updateScrollPosition() {
    if (this.isFollowing) this.list.scrollTop = this.list.scrollHeight;
    this.lastScrollTop = this.list.scrollTop;
  }
};

// beryl/storage.ts
var STORE_NAME = "values";
var FAILURE_TEXT = "The storage of this browser is full or disabled.";
var Storage = class _Storage {
  constructor(database) {
    this.database = database;
  }
  database;
  /** Each cluster has its own database. */
  static openStorage(cluster) {
    const request = indexedDB.open(`beryl-${cluster}`);
    request.onupgradeneeded = () => request.result.createObjectStore(STORE_NAME);
    return new Promise((resolve, reject) => {
      request.onsuccess = () => resolve(new _Storage(request.result));
      request.onerror = () => reject(new UserError(FAILURE_TEXT, { cause: request.error }));
    });
  }
  readValue(name) {
    return this.runTransaction("readonly", (store) => store.get(name));
  }
  /** Fails if `name` has a value, which another tab may have added. */
  async addValue(name, value) {
    await this.runTransaction("readwrite", (store) => store.add(value, name));
  }
  async writeValue(name, value) {
    await this.runTransaction("readwrite", (store) => store.put(value, name));
  }
  async listTransfers() {
    const names = await this.runTransaction("readonly", (store) => store.getAllKeys());
    return names.filter((name) => typeof name === "string" && name.startsWith("pendingTransfer"));
  }
  /** Changes the pending messages in one transaction, and returns them. */
  async changeMessages(change) {
    let messages = [];
    await this.runTransaction("readwrite", (store) => {
      const request = store.get("pendingMessages");
      request.onsuccess = () => store.put(messages = change(request.result ?? []), "pendingMessages");
      return request;
    });
    return messages;
  }
  async deleteValue(name) {
    await this.runTransaction("readwrite", (store) => store.delete(name));
  }
  runTransaction(mode, createRequest) {
    const transaction = this.database.transaction(STORE_NAME, mode, { durability: "strict" });
    const request = createRequest(transaction.objectStore(STORE_NAME));
    return new Promise((resolve, reject) => {
      transaction.oncomplete = () => resolve(request.result);
      transaction.onabort = () => reject(new UserError(FAILURE_TEXT, { cause: transaction.error }));
    });
  }
};

// beryl/main.ts
var POLL_INTERVAL_MS = 1e3;
var MAX_POLL_DURATION_MS = 3e3;
var NAME_POLL_PERIOD = 10;
var FETCH_TIMEOUT_MS = 2e4;
var WAITING_TEXT = "Waiting for the certificate\u2026";
function findElement(selector) {
  return document.querySelector(selector);
}
var findInput = (name) => findElement(`input[name="${name}"]`);
var messageList = new MessageList(findElement("#messages"), findElement("#chat-note"));
var editedForms = /* @__PURE__ */ new Set();
var notices = { requests: "", balance: "Connecting\u2026", chat: "Connecting\u2026", "list of names": "" };
function setNotice(source, notice) {
  notices[source] = notice;
  if (source === "chat" && notice) messageList.setRoomState("unavailable");
  const problems = [...new Set(Object.values(notices))].filter(Boolean);
  const text2 = problems.join(" \xB7 ") || "Every reply and event is verified in this browser";
  const element = findElement("#connection");
  element.classList.toggle("is-current", problems.length === 0);
  if (element.textContent !== text2) element.textContent = text2;
}
function showWarning(text2) {
  Object.assign(findElement("#warning"), { hidden: false, textContent: text2 });
}
function handleAttemptError(error) {
  setNotice("requests", "Retrying\u2026");
  if (error instanceof VerificationError) {
    showWarning("The gateway sent a reply or an event that the cluster did not certify. It was discarded.");
  }
}
var chatErrorChannel = new BroadcastChannel("beryl-chat-errors");
chatErrorChannel.onmessage = ({ data }) => showChatError(String(data));
function showChatError(text2) {
  showFormError("#chat-form", `${findElement("#chat-form output").textContent} ${text2}`.trim());
}
function showPendingMessages(messages, error) {
  const createItem = ({ text: text2 }) => Object.assign(document.createElement("li"), { dir: "auto", textContent: text2 });
  findElement("#pending-messages").replaceChildren(...messages.map(createItem));
  if (!error) return;
  showChatError(error.message);
  chatErrorChannel.postMessage(error.message);
}
function showFormError(form, text2) {
  Object.assign(findElement(`${form} output`), { className: "is-error", textContent: text2 });
}
function checkLength(input) {
  const [{ length }, maxLength] = [input.value, Number(input.dataset.maxLength)];
  input.setCustomValidity(length > maxLength ? `The text has ${length} characters. The limit is ${maxLength}.` : "");
}
function handleFormEdit(form) {
  const isRunning = findElement(`${form} button`).disabled;
  if (!isRunning && !editedForms.has(form)) findElement(`${form} output`).textContent = "";
  editedForms.add(form);
}
async function showPendingTransfers(beryl) {
  const lines = (await beryl.listPendingTransfers()).map(
    ({ amount, recipient }) => `Sending ${amount} to ${abbreviateKey(recipient)}`
  );
  findElement("#pending-transfers").textContent = lines.join("\n");
}
async function retryAction(action) {
  for (; ; await waitForRetry()) {
    try {
      return await action();
    } catch (error) {
      setNotice("requests", `Retrying: ${describeReadError(error)}`);
    }
  }
}
async function fetchResource(path, method = "GET") {
  const response = await fetch(path, { method, signal: AbortSignal.timeout(FETCH_TIMEOUT_MS) });
  if (!response.ok) throw new Error(await response.text());
  return response;
}
async function runFormAction(form, action) {
  const [button, output] = [findElement(`${form} button`), findElement(`${form} output`)];
  const focusedElement = document.activeElement;
  button.disabled = true;
  editedForms.delete(form);
  Object.assign(output, { className: "", textContent: WAITING_TEXT });
  try {
    output.textContent = await action();
  } catch (error) {
    showFormError(form, describeError(error));
  }
  output.classList.toggle("is-previous", editedForms.has(form));
  button.disabled = false;
  if (document.activeElement === document.body && focusedElement instanceof HTMLElement) focusedElement.focus();
}
var Poller = class {
  constructor(source) {
    this.source = source;
  }
  source;
  endPollDelay = () => {
  };
  isPollRequested = false;
  requestPoll() {
    this.isPollRequested = true;
    this.endPollDelay();
  }
  async pollForever(runPoll) {
    const reportProblem = (cause) => setNotice(this.source, `The ${this.source} is not up to date: ${cause}`);
    for (; ; ) {
      this.isPollRequested = false;
      const timer = setTimeout(reportProblem, MAX_POLL_DURATION_MS, "the cluster does not answer");
      try {
        await runPoll();
        setNotice(this.source, "");
        setNotice("requests", "");
      } catch (error) {
        reportProblem(describeReadError(error));
      }
      clearTimeout(timer);
      await new Promise((resolve) => {
        this.endPollDelay = resolve;
        setTimeout(resolve, this.isPollRequested ? 0 : POLL_INTERVAL_MS);
      });
    }
  }
};
var View = class {
  constructor(beryl) {
    this.beryl = beryl;
  }
  beryl;
  isGranted = false;
  pollCount = 0;
  poller = new Poller("balance");
  /** The profiles of authors may be in an unavailable group, which must not delay the balance. */
  namePoller = new Poller("list of names");
  bindForm(form, action) {
    findElement(form).addEventListener("input", () => handleFormEdit(form));
    findElement(`${form} button`).addEventListener("click", (event) => event.detail > 1 && event.preventDefault());
    findElement(form).addEventListener("submit", (event) => {
      event.preventDefault();
      void runFormAction(form, action).then(() => this.poller.requestPoll());
    });
    findElement(`${form} fieldset`).disabled = false;
  }
  /** The first balance follows `nameLoad`, whose delay the header then reports too. */
  pollForever(nameLoad) {
    return Promise.race([
      this.poller.pollForever(() => nameLoad.then(() => this.refreshBalance())),
      this.namePoller.pollForever(
        () => this.refreshNames(this.pollCount++ % NAME_POLL_PERIOD === 0 ? "bdi" : "bdi:empty")
      )
    ]);
  }
  clearMessages() {
    messageList.removeItems(Infinity);
  }
  setRoomEmpty(isEmpty) {
    messageList.setRoomState(isEmpty ? "empty" : "loading");
  }
  showMessage(message) {
    messageList.appendItem(this.createItem(message), message.sequence);
    if (document.querySelector("#messages bdi:empty")) this.namePoller.requestPoll();
  }
  async refreshBalance() {
    const [isGranted, balance] = [this.isGranted, await this.beryl.readBalance()];
    if (isGranted || balance > 0n) findElement("#balance").textContent = balance.toLocaleString("en");
  }
  async refreshNames(selector) {
    const elements = [...document.querySelectorAll(`#messages ${selector}`)];
    const refreshName = async (author) => {
      const name = await this.beryl.readName(decodeHex(author)) || "Unnamed";
      for (const element of elements) {
        if (element.dataset.author === author && element.textContent !== name) element.textContent = name;
      }
    };
    await Promise.all([...new Set(elements.map((element) => element.dataset.author))].map(refreshName));
  }
  createItem({ author, text: text2 }) {
    const authorHex = encodeHex(author);
    const name = document.createElement("bdi");
    name.dataset.author = authorHex;
    name.textContent = document.querySelector(`bdi[data-author="${authorHex}"]`)?.textContent ?? "";
    const keyPrefix = Object.assign(document.createElement("small"), { textContent: abbreviateKey(author) });
    const button = Object.assign(document.createElement("button"), { title: "Transfer to this user" });
    button.append(name, keyPrefix);
    button.addEventListener("click", () => {
      findInput("recipient").value = authorHex;
      handleFormEdit("#transfer-form");
      findInput("amount").focus();
    });
    const item = document.createElement("li");
    item.classList.toggle("is-own", authorHex === encodeHex(this.beryl.user));
    item.append(button, Object.assign(document.createElement("p"), { dir: "auto", textContent: text2 }));
    return item;
  }
};
function bindChatForm(beryl) {
  const input = findInput("text");
  const submitMessage = async (text2) => {
    input.value = findElement("#chat-form output").textContent = "";
    messageList.followNewestItem();
    try {
      showPendingMessages(await beryl.queueMessage(text2));
    } catch (error) {
      input.value = text2 + input.value;
      throw error;
    }
    await beryl.sendMessages(showPendingMessages);
  };
  findElement("#chat-form").addEventListener("submit", (event) => {
    event.preventDefault();
    submitMessage(input.value).catch((error) => showFormError("#chat-form", describeError(error)));
  });
  findElement("#chat-form fieldset").disabled = false;
}
async function resumeOrphanedTransfers(beryl, reportDelay) {
  const output = findElement("#transfer-form output");
  for (; ; await waitForRetry()) {
    if (!await beryl.hasOrphanedTransfer() || findElement("#transfer-form button").disabled)
      continue;
    const previousOutcome = output.textContent;
    await runFormAction(
      "#transfer-form",
      () => beryl.resumeTransfers(reportDelay).finally(() => void showPendingTransfers(beryl))
    );
    if (previousOutcome) output.prepend(`${previousOutcome} `);
  }
}
async function sendMessagesForever(beryl) {
  for (; ; await waitForRetry()) await beryl.sendMessages(showPendingMessages);
}
async function showPendingTransfersForever(beryl) {
  for (; ; await waitForRetry()) await showPendingTransfers(beryl);
}
function loadKey(storage) {
  const loadOrGenerateKey = async () => {
    const keyPair = await storage.readValue("keyPair");
    if (keyPair) return SigningKey.fromKeyPair(keyPair);
    const key = await SigningKey.generateKey();
    await storage.addValue("keyPair", key.keyPair);
    return key;
  };
  return navigator.locks.request("beryl-key", loadOrGenerateKey).then((key) => key);
}
async function startApp() {
  if (!isSecureContext) throw new UserError("Open this page with HTTPS or on localhost.");
  const configuration = await retryAction(
    async () => await (await fetchResource("configuration.json")).json()
  );
  const { cluster_keys: clusterKeys, gateway } = configuration;
  const storage = await Storage.openStorage(clusterKeys.cluster);
  const signer = await loadKey(storage);
  const client = new Client({ clusterKeys, gateways: [gateway], signer, onAttemptError: handleAttemptError });
  const beryl = new Beryl(configuration, client, storage, signer.publicKey);
  const publicKey2 = encodeHex(signer.publicKey);
  findElement("#public-key").textContent = publicKey2;
  const loadName = async () => {
    const name = await retryAction(() => beryl.readName(signer.publicKey));
    findInput("display-name").value ||= name;
  };
  const view = new View(beryl);
  void retryAction(() => fetchResource(`grants/${publicKey2}`, "PUT")).then(() => view.isGranted = true);
  for (const input of document.querySelectorAll("[data-max-length]")) {
    input.addEventListener("input", () => checkLength(input));
  }
  const chatPoller = new Poller("chat");
  const chat = new Chat(beryl, clusterKeys.cluster, view, () => chatPoller.requestPoll());
  const showProgress = (text2) => void (findElement("#transfer-form output").textContent = text2);
  const reportDelay = () => showProgress("Not confirmed yet. It is being sent again, and will run at most once\u2026");
  view.bindForm("#profile-form", () => beryl.saveName(findInput("display-name").value).then(() => "Saved."));
  bindChatForm(beryl);
  view.bindForm("#transfer-form", async () => {
    const [recipient, amountText] = [decodeHex(findInput("recipient").value.trim()), findInput("amount").value];
    const amount = BigInt(amountText.replaceAll(",", ""));
    findInput("amount").value = "";
    showProgress("Saving\u2026");
    const reportStored = () => {
      showProgress(WAITING_TEXT);
      void showPendingTransfers(beryl);
    };
    return beryl.sendTransfer(recipient, amount, reportStored, reportDelay).catch((error) => {
      if (error instanceof RefusalError) findInput("amount").value ||= amountText;
      throw error;
    }).finally(() => void showPendingTransfers(beryl));
  });
  void runFormAction(
    "#transfer-form",
    () => beryl.resumeTransfers(reportDelay).finally(() => void showPendingTransfers(beryl))
  );
  await Promise.all([
    view.pollForever(loadName()),
    sendMessagesForever(beryl),
    showPendingTransfersForever(beryl),
    resumeOrphanedTransfers(beryl, reportDelay),
    chat.subscribeForever(),
    chatPoller.pollForever(() => chat.pollRoom())
  ]);
}
startApp().catch((error) => showWarning(`Beryl cannot start: ${describeError(error)}`));
