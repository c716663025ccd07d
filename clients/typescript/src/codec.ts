/** Converts between TypeScript values and the CBOR items of Rust types. Generated bindings are made of these. */

import { DecodeError, decodeHex, encodeHex } from "./bytes.js";
import { type CborValue, Float, Some, decodeCbor } from "./cbor.js";
import { getTypeTag, isBytes, isMap } from "./type_tags.js";

/** `encode` throws a `TypeError`, and `decode` a `DecodeError`, for a value of another type. */
export interface Codec<T> {
  encode(value: T): unknown;
  decode(item: CborValue): T;
}

/** Rust's `Result`. */
export type Result<T, E> = { Ok: T } | { Err: E };

type CodecFields<T> = { [Name in keyof T]: Codec<T[Name]> };
type Variants<T> = { [Name in keyof T]: T[Name] extends Codec<infer V> ? Record<Name, V> : Name }[keyof T];

function describeMismatch(expected: string, actual: unknown): string {
  const isNumeric = typeof actual === "number" || typeof actual === "bigint";
  return `expected ${expected}, found ${getTypeTag(actual)}${isNumeric ? ` ${actual}` : ""}`;
}

/** Returns the codec of a type that is its own CBOR item. */
function definePrimitive<T extends CborValue>(expected: string, isValid: (value: unknown) => boolean): Codec<T> {
  return {
    encode(value) {
      if (!isValid(value)) throw new TypeError(describeMismatch(expected, value));
      return value;
    },
    decode(item) {
      if (!isValid(item)) throw new DecodeError(describeMismatch(expected, item));
      return item as T;
    },
  };
}

function defineBigInteger(sign: "u" | "i", bitCount: number): Codec<bigint> {
  const wrap = (value: bigint) => (sign === "u" ? BigInt.asUintN(bitCount, value) : BigInt.asIntN(bitCount, value));
  return definePrimitive(`${sign}${bitCount}`, (value) => typeof value === "bigint" && wrap(value) === value);
}

function defineSmallInteger(sign: "u" | "i", bitCount: number): Codec<number> {
  const integer = defineBigInteger(sign, bitCount);
  return {
    encode(value) {
      if (!Number.isInteger(value)) throw new TypeError(describeMismatch(`${sign}${bitCount}`, value));
      return integer.encode(BigInt(value));
    },
    decode: (item) => Number(integer.decode(item)),
  };
}

export const u8 = defineSmallInteger("u", 8);
export const u16 = defineSmallInteger("u", 16);
export const u32 = defineSmallInteger("u", 32);
export const u64 = defineBigInteger("u", 64);
export const u128 = defineBigInteger("u", 128);
export const i8 = defineSmallInteger("i", 8);
export const i16 = defineSmallInteger("i", 16);
export const i32 = defineSmallInteger("i", 32);
export const i64 = defineBigInteger("i", 64);
export const i128 = defineBigInteger("i", 128);
const anyNumber = definePrimitive<number>("a float", (value) => typeof value === "number");
export const float: Codec<number> = { ...anyNumber, encode: (value) => new Float(anyNumber.encode(value) as number) };
export const bool = definePrimitive<boolean>("a boolean", (value) => typeof value === "boolean");
export const text = definePrimitive<string>("a string", (value) => typeof value === "string");
export const unit = definePrimitive<null>("null", (value) => value === null);
export const bytes = definePrimitive<Uint8Array>("a byte string", isBytes);
export const publicKey = defineFixedBytes(32);

export function defineFixedBytes(length: number): Codec<Uint8Array> {
  return definePrimitive(`a byte string of ${length} bytes`, (value) => isBytes(value) && value.length === length);
}

function defineTextPattern(expected: string, pattern: RegExp): Codec<string> {
  return definePrimitive(expected, (value) => typeof value === "string" && pattern.test(value));
}

const charText = defineTextPattern("a string of one code point", /^.$/su);
/** Rust's `char`, whose item is a text or a code point. */
export const char: Codec<string> = {
  ...charText,
  decode: (item) =>
    typeof item === "bigint" && item >= 0 && item <= 0x10ffff
      ? String.fromCodePoint(Number(item))
      : charText.decode(item),
};

const uuidText = defineTextPattern("a UUID with hyphens", /^[\da-f]{8}(-[\da-f]{4}){3}-[\da-f]{12}$/i);
const uuidBytes = defineFixedBytes(16);
/** A UUID as its standard text, whose item is 16 bytes. */
export const uuid: Codec<string> = {
  encode: (value) => decodeHex((uuidText.encode(value) as string).replaceAll("-", "").toLowerCase()),
  decode: (item) => encodeHex(uuidBytes.decode(item)).replace(/^(.{8})(.{4})(.{4})(.{4})/, "$1-$2-$3-$4-"),
};

/** For `Dynamic` and `Encoded<T>`. In both directions, a `number` is a float. */
export const any: Codec<CborValue> = { encode: markFloats, decode: (item) => item };

function markFloats(value: CborValue): unknown {
  if (typeof value === "number") return new Float(value);
  if (Array.isArray(value)) return value.map(markFloats);
  if (value instanceof Some) return new Some(markFloats(value.content));
  return isMap(value) ? defineMap(any, any).encode(value) : value;
}

const anyArray = definePrimitive<CborValue[]>("an array", Array.isArray);
const anyMap = definePrimitive<Map<CborValue, CborValue>>("a map", isMap);

/** Defers `getCodec`, so that types can refer to each other in any order. */
export function defer<T>(getCodec: () => Codec<T>): Codec<T> {
  let codec: Codec<T> | undefined;
  return {
    encode: (value) => (codec ??= getCodec()).encode(value),
    decode: (item) => (codec ??= getCodec()).decode(item),
  };
}

export function defineOption<T>(content: Codec<T>): Codec<T | null> {
  return {
    encode: (value) => (value === null || value === undefined ? null : content.encode(value)),
    decode: (item) => (item === null ? null : content.decode(item)),
  };
}

/** An option whose content can be null, and is then wrapped in a `Some`. */
export type NestedOption<T> = T | Some<T> | null;

export function defineNestedOption<T>(content: Codec<T>): Codec<NestedOption<T>> {
  const option = defineOption(content);
  return {
    encode: (value) => (value instanceof Some ? new Some(content.encode(value.content)) : option.encode(value)),
    decode: (item) => (item instanceof Some ? new Some(content.decode(item.content)) : option.decode(item)),
  };
}

export function defineArray<T>(element: Codec<T>): Codec<T[]> {
  return {
    encode: (values) => values.map((value) => element.encode(value)),
    decode: (item) => anyArray.decode(item).map((value) => element.decode(value)),
  };
}

/** Like {@link defineArray}, for a Rust array of `length` elements. */
export function defineFixedArray<T>(element: Codec<T>, length: number): Codec<T[]> {
  const array = defineArray(element);
  return {
    encode(values) {
      if (values.length !== length) throw new TypeError(`expected ${length} elements, found ${values.length}`);
      return array.encode(values);
    },
    decode: (item) => array.decode(item),
  };
}

export function defineMap<K, V>(keys: Codec<K>, values: Codec<V>): Codec<Map<K, V>> {
  return {
    encode: (map) => new Map([...map].map(([key, value]) => [keys.encode(key), values.encode(value)])),
    decode: (item) => new Map([...anyMap.decode(item)].map(([key, value]) => [keys.decode(key), values.decode(value)])),
  };
}

export function defineTuple<T extends unknown[]>(...elements: CodecFields<T>): Codec<T> {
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
      return elements.map((element, index) => element.decode(items[index] ?? null)) as T;
    },
  };
}

function checkFieldNames(value: object, fields: object): void {
  // The entries of a `Map` are no properties, so each optional field would become null.
  if (getTypeTag(value) !== "Object") {
    throw new TypeError(describeMismatch("an object", value));
  }
  const name = Object.keys(value).find((name) => !Object.hasOwn(fields, name));
  if (name !== undefined) {
    throw new TypeError(`unknown field ${JSON.stringify(name)}; the fields are ${Object.keys(fields).join(", ")}`);
  }
}

/** By field: the value that stands for a missing or null item, and the index in an array if the key order is not it. */
export type FieldOptions = Record<string, { getDefault?: () => unknown; index?: number }>;

/** Returns a new copy of the value whose encoding is `hexadecimalCbor`. */
export function decodeConstant<T>(codec: Codec<T>, hexadecimalCbor: string): T {
  return codec.decode(decodeCbor(decodeHex(hexadecimalCbor)));
}

/** Throws a `TypeError` if a method has got arguments that it would ignore. */
export function checkArgumentCount(argumentCount: number, parameterCount: number): void {
  if (argumentCount > parameterCount)
    throw new TypeError(`expected ${parameterCount} arguments, found ${argumentCount}`);
}

/** `item` is undefined if the field is missing. */
function decodeField(name: string, field: Codec<unknown>, options: FieldOptions, item: CborValue | undefined): unknown {
  const getDefault = options[name]?.getDefault;
  if (getDefault && (item === undefined || item === null)) return getDefault();
  if (item !== undefined) return field.decode(item);
  try {
    return field.decode(null);
  } catch (error) {
    throw error instanceof DecodeError
      ? new DecodeError(`missing field ${JSON.stringify(name)}: ${error.message}`)
      : error;
  }
}

/** A struct as a map by field name. `decode` ignores unknown fields, and reads a missing one as its default or null. */
export function defineStruct<T extends object>(fields: CodecFields<T>, options: FieldOptions = {}): Codec<T> {
  const entries = Object.entries<Codec<unknown>>(fields);
  return {
    encode(value) {
      checkFieldNames(value, fields);
      return new Map(entries.map(([name, field]) => [name, field.encode(value[name as keyof T])]));
    },
    decode(item) {
      const items = anyMap.decode(item);
      return Object.fromEntries(
        entries.map(([name, field]) => [name, decodeField(name, field, options, items.get(name))]),
      ) as T;
    },
  };
}

/** A struct as an array of its fields, as `#[value(array)]` encodes it. */
export function defineTupleStruct<T extends object>(fields: CodecFields<T>, options: FieldOptions = {}): Codec<T> {
  const getIndex = (name: string) => options[name]?.index ?? 0;
  const entries = Object.entries<Codec<unknown>>(fields).sort(
    ([first], [second]) => getIndex(first) - getIndex(second),
  );
  return {
    encode(value) {
      checkFieldNames(value, fields);
      return entries.map(([name, field]) => field.encode(value[name as keyof T]));
    },
    decode(item) {
      const items = anyArray.decode(item);
      if (items.slice(entries.length).some((surplusItem) => surplusItem !== null)) {
        throw new DecodeError(`expected ${entries.length} elements, found ${items.length}`);
      }
      return Object.fromEntries(
        entries.map(([name, field], index) => [name, decodeField(name, field, options, items[index])]),
      ) as T;
    },
  };
}

/** A variant without content, marked with null, is its name. Any other is an object with one property. */
export function defineEnum<T extends Record<string, Codec<unknown> | null>>(variants: T): Codec<Variants<T>> {
  const codecs = new Map<unknown, Codec<unknown> | null>(Object.entries(variants));
  const expected = `one of the variants ${Object.keys(variants).join(", ")}`;
  return {
    encode(value) {
      if (codecs.get(value) === null) return value;
      const [entry, extraEntry] = Object.entries(value as object);
      const content = codecs.get(entry?.[0]);
      if (!entry || extraEntry || !content) throw new TypeError(describeMismatch(expected, value));
      return new Map([[entry[0], content.encode(entry[1])]]);
    },
    decode(item) {
      const [entry, extraEntry] = isMap(item) ? item : [];
      const name = entry ? entry[0] : item;
      const content = codecs.get(name);
      if (!entry && content === null) return name as Variants<T>;
      if (!entry || extraEntry || !content) throw new DecodeError(describeMismatch(expected, item));
      return { [name as string]: content.decode(entry[1]) } as Variants<T>;
    },
  };
}

/** Like {@link defineEnum}, but `decode` reads an unknown variant as the variant `slotName`, which has no content. */
export function defineOpenEnum<T extends Record<string, Codec<unknown> | null>>(
  variants: T,
  slotName: keyof T & string,
): Codec<Variants<T>> {
  const closedEnum = defineEnum(variants);
  return {
    ...closedEnum,
    decode(item) {
      const [name] = isMap(item) && item.size === 1 ? item.keys() : [item];
      return closedEnum.decode(typeof name === "string" && !Object.hasOwn(variants, name) ? slotName : item);
    },
  };
}

/** Rust's `TailCall`. No service has decoded the callee's reply, so one of another type is an `InvalidReply`. */
export function defineTailCall<V, R>(value: Codec<V>, result: Codec<R>): Codec<[V, R]> {
  const decode = (item: CborValue) => {
    try {
      return result.decode(item);
    } catch (error) {
      if (!(error instanceof DecodeError)) throw error;
      return result.decode(new Map([["Err", new Map([["InvalidReply", error.message]])]]));
    }
  };
  return defineTuple<[V, R]>(value, { ...result, decode });
}

export function defineResult<T, E>(value: Codec<T>, error: Codec<E>): Codec<Result<T, E>> {
  return defineEnum({ Ok: value, Err: error });
}
