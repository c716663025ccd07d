/** The subset of CBOR that the Rust SDK uses for arguments and replies. */

import { DecodeError, Reader, decodeHex, decodeText, encodeHex, encodeText, joinBytes } from "./bytes.js";

/** A decoded item. Every integer is a `bigint`, every float a `number`, and every map a `Map`. */
export type CborValue =
  null | boolean | bigint | number | string | Uint8Array | CborValue[] | Map<CborValue, CborValue>;

const MAX_DEPTH = 128;
const [UNSIGNED, NEGATIVE, BYTES, TEXT, ARRAY, MAP, TAG, SIMPLE] = [0, 1, 2, 3, 4, 5, 6, 7] as const;
const [FALSE, TRUE, NULL, FLOAT16, FLOAT32, FLOAT64, BREAK] = [0xf4, 0xf5, 0xf6, 0xf9, 0xfa, 0xfb, 0xff] as const;
const [POSITIVE_BIGNUM, NEGATIVE_BIGNUM] = [2n, 3n];
const INDEFINITE_LENGTH = 31;

/**
 * Encodes a `CborValue`. A plain object is a map with text keys, `undefined` is null, and a `number` is an integer if
 * it has no fraction. One beyond 2^53 stays a float, which an integer parameter refuses, since it may be rounded.
 */
export function encodeCbor(value: unknown): Uint8Array {
  const parts: ArrayLike<number>[] = [];
  writeItem(value, 0, parts);
  return joinBytes(parts);
}

function encodeBigEndian(value: bigint, length: number): Uint8Array {
  return decodeHex(value.toString(16).padStart(2 * length, "0"));
}

function encodeHead(major: number, argument: number | bigint): number[] {
  if (argument < 24) return [(major << 5) | Number(argument)];
  const sizeIndex = [2 ** 8, 2 ** 16, 2 ** 32, Infinity].findIndex((limit) => argument < limit);
  return [(major << 5) | (24 + sizeIndex), ...encodeBigEndian(BigInt(argument), 1 << sizeIndex)];
}

function encodeInteger(value: bigint): number[] {
  const magnitude = value < 0n ? -1n - value : value;
  if (magnitude < 1n << 64n) return encodeHead(value < 0n ? NEGATIVE : UNSIGNED, magnitude);
  const bytes = encodeBigEndian(magnitude, Math.ceil(magnitude.toString(16).length / 2));
  const tag = value < 0n ? NEGATIVE_BIGNUM : POSITIVE_BIGNUM;
  return [...encodeHead(TAG, tag), ...encodeHead(BYTES, bytes.length), ...bytes];
}

function encodeNumber(value: number): ArrayLike<number> {
  if (Number.isSafeInteger(value) && !Object.is(value, -0)) return encodeInteger(BigInt(value));
  const bytes = new Uint8Array(9).fill(FLOAT64);
  new DataView(bytes.buffer).setFloat64(1, value);
  return bytes;
}

function writeItem(value: unknown, depth: number, parts: ArrayLike<number>[]): void {
  if (depth > MAX_DEPTH) throw new RangeError(`the value is nested more than ${MAX_DEPTH} levels deep`);
  if (value === null || value === undefined) {
    parts.push([NULL]);
  } else if (typeof value === "boolean") {
    parts.push([value ? TRUE : FALSE]);
  } else if (typeof value === "bigint") {
    parts.push(encodeInteger(value));
  } else if (typeof value === "number") {
    parts.push(encodeNumber(value));
  } else if (typeof value === "string") {
    const bytes = encodeText(value);
    parts.push(encodeHead(TEXT, bytes.length), bytes);
  } else if (value instanceof Uint8Array) {
    parts.push(encodeHead(BYTES, value.length), value);
  } else if (Array.isArray(value)) {
    parts.push(encodeHead(ARRAY, value.length));
    for (const element of value) writeItem(element, depth + 1, parts);
  } else {
    const entries = listEntries(value);
    parts.push(encodeHead(MAP, entries.length));
    for (const item of entries.flat()) writeItem(item, depth + 1, parts);
  }
}

function listEntries(value: NonNullable<unknown>): [unknown, unknown][] {
  if (value instanceof Map) return [...(value as Map<unknown, unknown>)];
  const prototype: unknown = Object.getPrototypeOf(value);
  if (prototype === Object.prototype || prototype === null) return Object.entries(value);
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
  return info < 24 ? BigInt(info) : decodeBigEndian(reader.readFixed(1 << (info - 24)));
}

function readItem(reader: Reader, depth: number): CborValue {
  if (depth > MAX_DEPTH) throw new DecodeError(`the CBOR item is nested more than ${MAX_DEPTH} levels deep`);
  const head = reader.readByte();
  const info = head & 31;
  switch (head >> 5) {
    case UNSIGNED:
      return readArgument(reader, info);
    case NEGATIVE:
      return -1n - readArgument(reader, info);
    case BYTES:
      return reader.readFixed(Number(readArgument(reader, info)));
    case TEXT:
      return decodeText(reader.readFixed(Number(readArgument(reader, info))));
    case ARRAY:
      return readElements(reader, info, () => readItem(reader, depth + 1));
    case MAP:
      return new Map(readElements(reader, info, () => [readItem(reader, depth + 1), readItem(reader, depth + 1)]));
    case SIMPLE:
      return readSimple(reader, head);
    default:
      return decodeBignum(readArgument(reader, info), readItem(reader, depth + 1));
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

function decodeBignum(tag: bigint, content: CborValue): bigint {
  if ((tag !== POSITIVE_BIGNUM && tag !== NEGATIVE_BIGNUM) || !(content instanceof Uint8Array)) {
    throw new DecodeError(`unsupported CBOR tag ${tag}`);
  }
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
