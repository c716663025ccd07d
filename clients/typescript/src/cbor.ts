/** The subset of CBOR that the Rust SDK uses for arguments and replies. */

import { DecodeError, Reader, decodeHex, decodeText, encodeHex, encodeText } from "./bytes.js";
import { getTypeTag, isBytes, isMap, isPlainObject, setTypeTag } from "./type_tags.js";

/** A decoded item. Every integer is a `bigint`, every float a `number`, and every map a `Map`. */
export type CborValue =
  | null
  | boolean
  | bigint
  | number
  | string
  | Uint8Array
  | CborValue[]
  | Map<CborValue, CborValue>
  | Some<CborValue>
  | RawItem;

/**
 * The encoding of an item that a service accepts as a `Dynamic`, and that no other `CborValue` can hold: one with an unknown
 * tag, a map with a duplicate key, a text that is not UTF-8, or what is nested too deeply.
 */
export class RawItem {
  static {
    setTypeTag(this, "ssc.RawItem");
  }

  static [Symbol.hasInstance](value: unknown): boolean {
    return getTypeTag(value) === "ssc.RawItem";
  }

  constructor(readonly encoding: Uint8Array) {}
}

/** Rust's `Some` around a content that is itself null or a `Some`: `Some(None)` and `Some(())` are `new Some(null)`. */
export class Some<T> {
  static {
    setTypeTag(this, "ssc.Some");
  }

  static [Symbol.hasInstance](value: unknown): boolean {
    return getTypeTag(value) === "ssc.Some";
  }

  constructor(readonly content: T) {}
}

/** A number that is encoded as a float even if it has no fraction. */
export class Float {
  static {
    setTypeTag(this, "ssc.Float");
  }

  static [Symbol.hasInstance](value: unknown): boolean {
    return getTypeTag(value) === "ssc.Float";
  }

  constructor(readonly value: number) {}
}

const MAX_DEPTH = 128;
const [UNSIGNED, NEGATIVE, BYTES, TEXT, ARRAY, MAP, TAG, SIMPLE] = [0, 1, 2, 3, 4, 5, 6, 7] as const;
const [FALSE, TRUE, NULL, FLOAT16, FLOAT32, FLOAT64, BREAK] = [0xf4, 0xf5, 0xf6, 0xf9, 0xfa, 0xfb, 0xff] as const;
const [POSITIVE_BIGNUM, NEGATIVE_BIGNUM, SOME] = [2n, 3n, 122n];
const INDEFINITE_LENGTH = 31;

/**
 * Encodes a `CborValue`. A plain object is a map with text keys, `undefined` is null, and a `number` is an integer if
 * it has no fraction. One beyond 2^53 stays a float, which an integer parameter refuses, since it may be rounded.
 */
export function encodeCbor(value: unknown): Uint8Array {
  const writer = new Writer();
  writer.writeItem(value, 0);
  return writer.bytes.slice(0, writer.length);
}

class Writer {
  bytes = new Uint8Array(64);
  length = 0;

  writeItem(value: unknown, depth: number): void {
    if (depth > MAX_DEPTH) throw new RangeError(`the value is nested more than ${MAX_DEPTH} levels deep`);
    if (value === null || value === undefined) {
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
  private reserveBytes(length: number): number {
    if (this.length + length > this.bytes.length) {
      const bytes = new Uint8Array(this.bytes.length + this.length + length);
      bytes.set(this.bytes);
      this.bytes = bytes;
    }
    return (this.length += length) - length;
  }

  private writeBigEndian(value: number, length: number): void {
    const offset = this.reserveBytes(length);
    for (let index = length - 1; index >= 0; index--, value = Math.floor(value / 256)) {
      this.bytes[offset + index] = value % 256;
    }
  }

  /** `argument` is a safe integer. */
  private writeHead(major: number, argument: number): void {
    if (argument < 24) return this.writeBigEndian((major << 5) | argument, 1);
    const sizeIndex = argument < 2 ** 8 ? 0 : argument < 2 ** 16 ? 1 : argument < 2 ** 32 ? 2 : 3;
    this.writeBigEndian((major << 5) | (24 + sizeIndex), 1);
    this.writeBigEndian(argument, 1 << sizeIndex);
  }

  private writeString(major: number, content: Uint8Array): void {
    this.writeHead(major, content.length);
    this.writeBytes(content);
  }

  private writeBytes(content: Uint8Array): void {
    const offset = this.reserveBytes(content.length);
    this.bytes.set(content, offset);
  }

  private writeNumber(value: number): void {
    if (Number.isSafeInteger(value) && !Object.is(value, -0)) {
      return value < 0 ? this.writeHead(NEGATIVE, -1 - value) : this.writeHead(UNSIGNED, value);
    }
    this.writeFloat(value);
  }

  private writeFloat(value: number): void {
    this.writeBigEndian(FLOAT64, 1);
    const offset = this.reserveBytes(8);
    new DataView(this.bytes.buffer).setFloat64(offset, value);
  }

  private writeBigInteger(value: bigint): void {
    if (Number.isSafeInteger(Number(value))) return this.writeNumber(Number(value));
    const magnitude = value < 0n ? -1n - value : value;
    if (magnitude < 1n << 64n) {
      this.writeBigEndian(((value < 0n ? NEGATIVE : UNSIGNED) << 5) | 27, 1);
      this.writeBigEndian(Number(magnitude >> 32n), 4);
      return this.writeBigEndian(Number(magnitude & 0xffff_ffffn), 4);
    }
    const digits = magnitude.toString(16);
    this.writeHead(TAG, Number(value < 0n ? NEGATIVE_BIGNUM : POSITIVE_BIGNUM));
    this.writeString(BYTES, decodeHex(digits.length % 2 === 0 ? digits : `0${digits}`));
  }
}

function isNullOrSomeNull(value: unknown): boolean {
  return value === null || value === undefined || (value instanceof Some && isNullOrSomeNull(value.content));
}

function listEntries(value: NonNullable<unknown>): [unknown, unknown][] {
  if (isMap(value)) return [...value];
  if (isPlainObject(value)) return Object.entries(value);
  throw new TypeError(`${Object.prototype.toString.call(value)} has no CBOR encoding`);
}

/** Decodes exactly one item, or throws a `DecodeError`. */
export function decodeCbor(bytes: Uint8Array): CborValue {
  const reader = new Reader(bytes);
  const value = readItem(reader, 0);
  reader.expectEnd();
  return value;
}

function decodeBigEndian(bytes: Uint8Array): bigint {
  return BigInt(`0x0${encodeHex(bytes)}`);
}

function readArgument(reader: Reader, info: number): bigint {
  if (info > 27) throw new DecodeError(`unsupported CBOR length form ${info}`);
  if (info === 27) return (readArgument(reader, 26) << 32n) | readArgument(reader, 26);
  let value = info < 24 ? info : 0;
  for (let length = info < 24 ? 0 : 1 << (info - 24); length > 0; length--) value = 256 * value + reader.readByte();
  return BigInt(value);
}

function readItem(reader: Reader, depth: number): CborValue {
  const start = reader.offset;
  const value = readValue(reader, depth);
  if (value !== undefined) return value;
  reader.offset = start;
  skipItem(reader);
  return new RawItem(new Uint8Array(reader.bytes.subarray(start, reader.offset)));
}

/** Skips an item of any depth, without recursion. */
function skipItem(reader: Reader): void {
  // For each open container that a break ends: the items that follow it, and the items per element or entry.
  const containers: [number, number][] = [];
  for (let missingCount = 1; ;) {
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

/** Returns `undefined` for a `RawItem`. */
function readValue(reader: Reader, depth: number): CborValue | undefined {
  const head = reader.readByte();
  const info = head & 31;
  if (depth >= MAX_DEPTH && (head >> 5 === ARRAY || head >> 5 === MAP)) return undefined;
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

function readElements<T>(reader: Reader, info: number, readElement: () => T): T[] {
  const count = info === INDEFINITE_LENGTH ? undefined : readArgument(reader, info);
  const elements: T[] = [];
  while (count === undefined ? reader.bytes[reader.offset] !== BREAK : elements.length < count) {
    elements.push(readElement());
  }
  if (count === undefined) reader.readByte();
  return elements;
}

function decodeValidText(bytes: Uint8Array): string | undefined {
  try {
    return decodeText(bytes);
  } catch {
    return undefined;
  }
}

function buildMap(entries: [CborValue, CborValue][]): Map<CborValue, CborValue> | undefined {
  const map = new Map(entries);
  return map.size === entries.length ? map : undefined;
}

function readTagged(reader: Reader, tag: bigint, depth: number): CborValue | undefined {
  if (tag === SOME) return depth < MAX_DEPTH ? new Some(readItem(reader, depth + 1)) : undefined;
  // A bignum is no level of nesting.
  const head = reader.readByte();
  if ((tag !== POSITIVE_BIGNUM && tag !== NEGATIVE_BIGNUM) || head >> 5 !== BYTES) return undefined;
  const content = reader.readFixed(Number(readArgument(reader, head & 31)));
  return tag === POSITIVE_BIGNUM ? decodeBigEndian(content) : -1n - decodeBigEndian(content);
}

function readSimple(reader: Reader, head: number): CborValue {
  const readView = (length: number) => new DataView(reader.readFixed(length).buffer);
  if (head === FALSE || head === TRUE) return head === TRUE;
  if (head === NULL) return null;
  if (head === FLOAT16) return decodeFloat16(readView(2).getUint16(0));
  if (head === FLOAT32) return readView(4).getFloat32(0);
  if (head === FLOAT64) return readView(8).getFloat64(0);
  throw new DecodeError(`unsupported CBOR item 0x${head.toString(16)}`);
}

function decodeFloat16(bits: number): number {
  const [sign, exponent, fraction] = [bits >> 15 ? -1 : 1, (bits >> 10) & 31, bits & 1023];
  if (exponent === 31) return fraction === 0 ? sign * Infinity : NaN;
  return sign * (exponent === 0 ? fraction * 2 ** -24 : (1024 + fraction) * 2 ** (exponent - 25));
}
