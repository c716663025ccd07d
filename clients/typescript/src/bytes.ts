/** Byte strings, and the primitives of the wire encoding (docs/protocol.md). */

/** The bytes are not what the protocol, or the declared type, allows. */
export class DecodeError extends Error {
  override name = "DecodeError";
}

// They are created at their first use, so that the package can be imported in jsdom, which lacks both.
let textEncoder: TextEncoder | undefined;
let textDecoder: TextDecoder | undefined;

/** Encodes `text` as UTF-8. A value that would share its encoding with another is a `TypeError` about `name`. */
export function encodeNamedText(name: string, text: string): Uint8Array {
  if (typeof text !== "string") {
    throw new TypeError(`${name} must be a string, found ${text === null ? "null" : typeof text}`);
  }
  if (/\p{Surrogate}/u.test(text)) throw new TypeError(`${name} has a lone surrogate, which has no UTF-8 encoding`);
  return (textEncoder ??= new TextEncoder()).encode(text);
}

/** Encodes `text` as UTF-8, and throws a `TypeError` if it is not a well-formed string. */
export function encodeText(text: string): Uint8Array {
  return encodeNamedText("the text", text);
}

/** Decodes UTF-8, and throws a `DecodeError` if it is malformed. */
export function decodeText(bytes: Uint8Array): string {
  textDecoder ??= new TextDecoder("utf-8", { fatal: true, ignoreBOM: true });
  try {
    return textDecoder.decode(bytes);
  } catch {
    throw new DecodeError("the text is not valid UTF-8");
  }
}

/** Returns two lower-case hexadecimal digits per byte. */
export function encodeHex(bytes: Uint8Array): string {
  return Array.from(bytes, (byte) => byte.toString(16).padStart(2, "0")).join("");
}

/** Decodes hexadecimal `text`, which must hold `expectedLength` bytes if that is given. */
export function decodeHex(text: string, expectedLength?: number): Uint8Array {
  const length = expectedLength ?? Math.ceil(text.length / 2);
  if (text.length !== 2 * length || /[^0-9a-f]/i.test(text)) {
    throw new DecodeError(`expected ${2 * length} hexadecimal digits`);
  }
  return new Uint8Array(length).map((_, index) => parseInt(text.slice(2 * index, 2 * index + 2), 16));
}

export function joinBytes(parts: readonly ArrayLike<number>[]): Uint8Array<ArrayBuffer> {
  const bytes = new Uint8Array(parts.reduce((sum, part) => sum + part.length, 0));
  let offset = 0;
  for (const part of parts) {
    bytes.set(part, offset);
    offset += part.length;
  }
  return bytes;
}

/** Returns the shortest LEB128 form of `value`. */
export function encodeUint(value: number): number[] {
  if (!Number.isSafeInteger(value) || value < 0) throw new RangeError(`${value} is not an unsigned integer`);
  const bytes = [];
  for (; value >= 128; value = Math.floor(value / 128)) bytes.push((value % 128) + 128);
  return [...bytes, value];
}

export function prefixLength(bytes: Uint8Array): Uint8Array {
  return joinBytes([encodeUint(bytes.length), bytes]);
}

/** Reads untrusted bytes. Every method throws a `DecodeError` instead of reading past the end. */
export class Reader {
  offset = 0;

  constructor(readonly bytes: Uint8Array) {}

  readFixed(length: number): Uint8Array {
    if (length > this.bytes.length - this.offset) {
      throw new DecodeError(`expected ${length} bytes at offset ${this.offset} of ${this.bytes.length}`);
    }
    // `slice` would not copy a Buffer of Node.
    return new Uint8Array(this.bytes.subarray(this.offset, (this.offset += length)));
  }

  readByte(): number {
    const byte = this.bytes[this.offset++];
    if (byte === undefined) throw new DecodeError(`unexpected end after ${this.bytes.length} bytes`);
    return byte;
  }

  /** Heights, times and lengths all stay far below 2^53. */
  readUint(): number {
    for (let value = 0, index = 0; index < 8; index++) {
      const byte = this.readByte();
      value += (byte % 128) * 128 ** index;
      if (byte < 128 && Number.isSafeInteger(value)) return value;
    }
    throw new DecodeError(`the integer before offset ${this.offset} exceeds 2^53`);
  }

  readUint64(): bigint {
    for (let value = 0n, shift = 0n; shift < 64n; shift += 7n) {
      const byte = this.readByte();
      value |= BigInt(byte % 128) << shift;
      if (byte < 128) return value;
    }
    throw new DecodeError(`the integer before offset ${this.offset} exceeds 2^64`);
  }

  readBytes(): Uint8Array {
    return this.readFixed(this.readUint());
  }

  readVariant<T>(variants: readonly T[]): T {
    const index = this.readUint();
    const variant = variants[index];
    if (variant === undefined) throw new DecodeError(`unknown variant ${index} before offset ${this.offset}`);
    return variant;
  }

  expectEnd(): void {
    if (this.offset !== this.bytes.length) throw new DecodeError(`${this.bytes.length - this.offset} trailing bytes`);
  }
}
