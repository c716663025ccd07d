// Written by `ssc generate typescript`. Do not edit.

import * as ssc from "ssc-client";

export type CallError = { Refused: Refusal } | { Rejected: Rejection } | { Failed: Failure } | { InvalidReply: string };
export const CallErrorCodec: ssc.Codec<CallError> = ssc.codec.defer<CallError>(() => ssc.codec.defineEnum({ Refused: RefusalCodec, Rejected: RejectionCodec, Failed: FailureCodec, InvalidReply: ssc.codec.text }));

export type Failure = { reason: FailureReason, has_committed: boolean, message: string };
export const FailureCodec: ssc.Codec<Failure> = ssc.codec.defer<Failure>(() => ssc.codec.defineStruct({ reason: FailureReasonCodec, has_committed: ssc.codec.bool, message: ssc.codec.text }));

export type FailureReason = "Trapped" | "OutOfFuel" | "LimitExceeded" | "StorageFull" | "Aborted" | { Other: number };
export const FailureReasonCodec: ssc.Codec<FailureReason> = ssc.codec.defer<FailureReason>(() => ssc.codec.defineEnum({ Trapped: null, OutOfFuel: null, LimitExceeded: null, StorageFull: null, Aborted: null, Other: ssc.codec.u8 }));

export type Marker = null;
export const MarkerCodec: ssc.Codec<Marker> = ssc.codec.defer<Marker>(() => ssc.codec.unit);

export type Newtype = number | null;
export const NewtypeCodec: ssc.Codec<Newtype> = ssc.codec.defer<Newtype>(() => ssc.codec.defineOption(ssc.codec.u8));

export type Refusal = "NoCredit" | "GroupUnavailable" | "ArgumentTooLarge" | "InvalidName" | "LimitExceeded" | { Other: number };
export const RefusalCodec: ssc.Codec<Refusal> = ssc.codec.defer<Refusal>(() => ssc.codec.defineEnum({ NoCredit: null, GroupUnavailable: null, ArgumentTooLarge: null, InvalidName: null, LimitExceeded: null, Other: ssc.codec.u8 }));

export type Rejection = { reason: RejectionReason, message: string };
export const RejectionCodec: ssc.Codec<Rejection> = ssc.codec.defer<Rejection>(() => ssc.codec.defineStruct({ reason: RejectionReasonCodec, message: ssc.codec.text }));

export type RejectionReason = "NoSuchService" | "NoSuchMethod" | "DeadlinePassed" | { Other: number };
export const RejectionReasonCodec: ssc.Codec<RejectionReason> = ssc.codec.defer<RejectionReason>(() => ssc.codec.defineEnum({ NoSuchService: null, NoSuchMethod: null, DeadlinePassed: null, Other: ssc.codec.u8 }));

export type Value = "UnitVariant" | { Bool: boolean } | { Narrow: [number, number, number, number, number, number] } | { Long: [bigint, bigint] } | { Wide: [bigint, bigint] } | { Float: [number, number] } | { Char: ssc.CborValue } | { Text: string } | { Bytes: Uint8Array } | { Units: [ssc.codec.NestedOption<null>, ssc.codec.NestedOption<Marker>] } | { Options: [ssc.codec.NestedOption<ssc.codec.NestedOption<number | null>>, ssc.codec.NestedOption<Newtype>] } | { List: Array<Value> } | { ByText: Map<string, Value> } | { ByTuple: Map<[bigint, ssc.codec.NestedOption<null>], Value> } | { Record: { content: Value, note: string | null } } | { Buffered: ssc.CborValue };
export const ValueCodec: ssc.Codec<Value> = ssc.codec.defer<Value>(() => ssc.codec.defineEnum({ UnitVariant: null, Bool: ssc.codec.bool, Narrow: ssc.codec.defineTuple(ssc.codec.u8, ssc.codec.u16, ssc.codec.u32, ssc.codec.i8, ssc.codec.i16, ssc.codec.i32), Long: ssc.codec.defineTuple(ssc.codec.u64, ssc.codec.i64), Wide: ssc.codec.defineTuple(ssc.codec.u128, ssc.codec.i128), Float: ssc.codec.defineTuple(ssc.codec.float, ssc.codec.float), Char: ssc.codec.any, Text: ssc.codec.text, Bytes: ssc.codec.bytes, Units: ssc.codec.defineTuple(ssc.codec.defineNestedOption(ssc.codec.unit), ssc.codec.defineNestedOption(MarkerCodec)), Options: ssc.codec.defineTuple(ssc.codec.defineNestedOption(ssc.codec.defineNestedOption(ssc.codec.defineOption(ssc.codec.u8))), ssc.codec.defineNestedOption(NewtypeCodec)), List: ssc.codec.defineArray(ValueCodec), ByText: ssc.codec.defineMap(ssc.codec.text, ValueCodec), ByTuple: ssc.codec.defineMap(ssc.codec.defineTuple(ssc.codec.i64, ssc.codec.defineNestedOption(ssc.codec.unit)), ValueCodec), Record: ssc.codec.defineStruct({ content: ValueCodec, note: ssc.codec.defineOption(ssc.codec.text) }), Buffered: ssc.codec.any }));

/** Builds calls of a `ValueService` service, for `Client.update` and `Client.query`. */
export class ValueServiceCalls {
  readonly #service: string;

  constructor(service: string) {
    this.#service = service;
  }

  setValue(value: Value): ssc.Call<"update", Value | null> {
    return {
      kind: "update",
      service: this.#service,
      method: "set_value",
      argument: [ValueCodec.encode(value)],
      reply: ssc.codec.defineOption(ValueCodec),
    };
  }

  getValue(): ssc.Call<"query", Value | null> {
    return {
      kind: "query",
      service: this.#service,
      method: "get_value",
      argument: [],
      reply: ssc.codec.defineOption(ValueCodec),
    };
  }

  forwardValue(peer: string, value: Value): ssc.Call<"update", ssc.Result<Value | null, CallError>> {
    return {
      kind: "update",
      service: this.#service,
      method: "forward_value",
      argument: [ssc.codec.text.encode(peer), ValueCodec.encode(value)],
      reply: ssc.codec.defineResult(ssc.codec.defineOption(ValueCodec), CallErrorCodec),
    };
  }

  /** Increments the write count, and returns it under the key `label`. */
  labelWriteCount(label: string): ssc.Call<"update", Map<string, bigint>> {
    return {
      kind: "update",
      service: this.#service,
      method: "label_write_count",
      argument: [ssc.codec.text.encode(label)],
      reply: ssc.codec.defineMap(ssc.codec.text, ssc.codec.u64),
    };
  }

  /** Increments the write count, and then sends the value of `source` to `destination`. */
  writeValue(source: ssc.CborValue, destination: ssc.CborValue): ssc.Call<"update", Value | null> {
    return {
      kind: "update",
      service: this.#service,
      method: "write_value",
      argument: [ssc.codec.any.encode(source), ssc.codec.any.encode(destination)],
      reply: ssc.codec.defineOption(ValueCodec),
    };
  }

  buildValue(source: ssc.CborValue): ssc.Call<"query", Value> {
    return {
      kind: "query",
      service: this.#service,
      method: "build_value",
      argument: [ssc.codec.any.encode(source)],
      reply: ValueCodec,
    };
  }

  /** Sends a `Contact::Phone` to `destination`, which is a call, an event, or else the reply. */
  sendPhone(destination: ssc.CborValue): ssc.Call<"update", Array<ssc.CborValue>> {
    return {
      kind: "update",
      service: this.#service,
      method: "send_phone",
      argument: [ssc.codec.any.encode(destination)],
      reply: ssc.codec.defineArray(ssc.codec.any),
    };
  }

  sendUncheckedPhone(): ssc.Call<"update", ssc.Result<boolean, CallError>> {
    return {
      kind: "update",
      service: this.#service,
      method: "send_unchecked_phone",
      argument: [],
      reply: ssc.codec.defineResult(ssc.codec.bool, CallErrorCodec),
    };
  }

  /** Sets a timer whose argument has another type than the parameter of its method. */
  setMismatchedTimer(): ssc.Call<"update", null> {
    return {
      kind: "update",
      service: this.#service,
      method: "set_mismatched_timer",
      argument: [],
      reply: ssc.codec.unit,
    };
  }

  /** Sends borrowed values in each way, which must compile and pass the checks. */
  sendBorrowedValues(text: string): ssc.Call<"update", ssc.CborValue> {
    return {
      kind: "update",
      service: this.#service,
      method: "send_borrowed_values",
      argument: [ssc.codec.text.encode(text)],
      reply: ssc.codec.any,
    };
  }

  isPhone(contact: ssc.CborValue): ssc.Call<"query", boolean> {
    return {
      kind: "query",
      service: this.#service,
      method: "is_phone",
      argument: [ssc.codec.any.encode(contact)],
      reply: ssc.codec.bool,
    };
  }

  /** Sets the write count as a version of the service would that stores it in a `u8`, after it has exceeded that. */
  setNarrowCount(): ssc.Call<"update", null> {
    return {
      kind: "update",
      service: this.#service,
      method: "set_narrow_count",
      argument: [],
      reply: ssc.codec.unit,
    };
  }

  getWriteCount(): ssc.Call<"query", bigint> {
    return {
      kind: "query",
      service: this.#service,
      method: "get_write_count",
      argument: [],
      reply: ssc.codec.u64,
    };
  }

  /** Makes the stored comment the reply to a new one. */
  nestComment(): ssc.Call<"update", null> {
    return {
      kind: "update",
      service: this.#service,
      method: "nest_comment",
      argument: [],
      reply: ssc.codec.unit,
    };
  }

  setComment(comment: ssc.CborValue): ssc.Call<"update", null> {
    return {
      kind: "update",
      service: this.#service,
      method: "set_comment",
      argument: [ssc.codec.any.encode(comment)],
      reply: ssc.codec.unit,
    };
  }

  /** Calls `set_comment` as a version of the service would whose `Comment` has another field. */
  sendNewerComment(): ssc.Call<"update", ssc.Result<null, CallError>> {
    return {
      kind: "update",
      service: this.#service,
      method: "send_newer_comment",
      argument: [],
      reply: ssc.codec.defineResult(ssc.codec.unit, CallErrorCodec),
    };
  }

  listComments(): ssc.Call<"query", Array<ssc.CborValue>> {
    return {
      kind: "query",
      service: this.#service,
      method: "list_comments",
      argument: [],
      reply: ssc.codec.defineArray(ssc.codec.any),
    };
  }
}
