// Written by `ssc generate typescript`. Do not edit.

import * as ssc from "ssc-client";

export type CallError = { Refused: Refusal } | { Rejected: Rejection } | { Failed: Failure } | { InvalidReply: string };
export const CallErrorCodec: ssc.Codec<CallError> = ssc.codec.defer<CallError>(() => ssc.codec.defineEnum({ Refused: RefusalCodec, Rejected: RejectionCodec, Failed: FailureCodec, InvalidReply: ssc.codec.text }));

export type Comment = { replies: Array<Comment> };
export const CommentCodec: ssc.Codec<Comment> = ssc.codec.defer<Comment>(() => ssc.codec.defineStruct({ replies: ssc.codec.defineArray(CommentCodec) }));

export type Destination = "Cell" | "Map" | "Log" | "Call" | "Timer" | "Event" | "UntypedCall" | "UntypedSend" | "UntypedTimer" | "Reply";
export const DestinationCodec: ssc.Codec<Destination> = ssc.codec.defer<Destination>(() => ssc.codec.defineEnum({ Cell: null, Map: null, Log: null, Call: null, Timer: null, Event: null, UntypedCall: null, UntypedSend: null, UntypedTimer: null, Reply: null }));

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

export type ServiceName = string;
export const ServiceNameCodec: ssc.Codec<ServiceName> = ssc.codec.defer<ServiceName>(() => ssc.codec.text);

export type Value = "UnitVariant" | { Bool: boolean } | { Narrow: [number, number, number, number, number, number] } | { Long: [bigint, bigint] } | { Wide: [bigint, bigint] } | { Float: [number, number] } | { Char: string } | { Text: string } | { Bytes: Uint8Array } | { Units: [ssc.codec.NestedOption<null>, ssc.codec.NestedOption<Marker>] } | { Options: [ssc.codec.NestedOption<ssc.codec.NestedOption<number | null>>, ssc.codec.NestedOption<Newtype>] } | { List: Array<Value> } | { ByText: Map<string, Value> } | { ByTuple: Map<[bigint, ssc.codec.NestedOption<null>], Value> } | { Record: { content: Value, note: string | null } } | { Buffered: ssc.CborValue };
export const ValueCodec: ssc.Codec<Value> = ssc.codec.defer<Value>(() => ssc.codec.defineEnum({ UnitVariant: null, Bool: ssc.codec.bool, Narrow: ssc.codec.defineTuple(ssc.codec.u8, ssc.codec.u16, ssc.codec.u32, ssc.codec.i8, ssc.codec.i16, ssc.codec.i32), Long: ssc.codec.defineTuple(ssc.codec.u64, ssc.codec.i64), Wide: ssc.codec.defineTuple(ssc.codec.u128, ssc.codec.i128), Float: ssc.codec.defineTuple(ssc.codec.float, ssc.codec.float), Char: ssc.codec.char, Text: ssc.codec.text, Bytes: ssc.codec.bytes, Units: ssc.codec.defineTuple(ssc.codec.defineNestedOption(ssc.codec.unit), ssc.codec.defineNestedOption(MarkerCodec)), Options: ssc.codec.defineTuple(ssc.codec.defineNestedOption(ssc.codec.defineNestedOption(ssc.codec.defineOption(ssc.codec.u8))), ssc.codec.defineNestedOption(NewtypeCodec)), List: ssc.codec.defineArray(ValueCodec), ByText: ssc.codec.defineMap(ssc.codec.text, ValueCodec), ByTuple: ssc.codec.defineMap(ssc.codec.defineTuple(ssc.codec.i64, ssc.codec.defineNestedOption(ssc.codec.unit)), ValueCodec), Record: ssc.codec.defineStruct({ content: ValueCodec, note: ssc.codec.defineOption(ssc.codec.text) }), Buffered: ssc.codec.any }));

/** Builds calls of a `ValueService` service, for `Client.update` and `Client.query`. */
export class ValueServiceCalls {
  readonly $service: string;

  constructor(service: string) {
    this.$service = service;
  }

  setValue(value: Value): ssc.Call<"update", Value | null> {
    ssc.codec.checkArgumentCount(arguments.length, 1);
    return {
      kind: "update",
      service: this.$service,
      method: "set_value",
      argument: [ValueCodec.encode(value)],
      reply: ssc.codec.defineOption(ValueCodec),
    };
  }

  getValue(): ssc.Call<"query", Value | null> {
    ssc.codec.checkArgumentCount(arguments.length, 0);
    return {
      kind: "query",
      service: this.$service,
      method: "get_value",
      argument: [],
      reply: ssc.codec.defineOption(ValueCodec),
    };
  }

  forwardValue(peer: ServiceName, value: Value): ssc.Call<"update", ssc.Result<Value | null, CallError>> {
    ssc.codec.checkArgumentCount(arguments.length, 2);
    return {
      kind: "update",
      service: this.$service,
      method: "forward_value",
      argument: [ServiceNameCodec.encode(peer), ValueCodec.encode(value)],
      reply: ssc.codec.defineResult(ssc.codec.defineOption(ValueCodec), CallErrorCodec),
    };
  }

  /** Increments the write count, and returns it under the key `label`. */
  labelWriteCount(label: string): ssc.Call<"update", Map<string, bigint>> {
    ssc.codec.checkArgumentCount(arguments.length, 1);
    return {
      kind: "update",
      service: this.$service,
      method: "label_write_count",
      argument: [ssc.codec.text.encode(label)],
      reply: ssc.codec.defineMap(ssc.codec.text, ssc.codec.u64),
    };
  }

  /** Increments the write count, and then sends `list_count` nested lists, each of two levels, to `destination`. */
  writeValue(listCount: number, destination: Destination): ssc.Call<"update", Value | null> {
    ssc.codec.checkArgumentCount(arguments.length, 2);
    return {
      kind: "update",
      service: this.$service,
      method: "write_value",
      argument: [ssc.codec.u32.encode(listCount), DestinationCodec.encode(destination)],
      reply: ssc.codec.defineOption(ValueCodec),
    };
  }

  /** Decodes the serde type in `value`, and encodes it again. */
  reencodeValue(value: Value): ssc.Call<"query", ssc.Result<Value, string>> {
    ssc.codec.checkArgumentCount(arguments.length, 1);
    return {
      kind: "query",
      service: this.$service,
      method: "reencode_value",
      argument: [ValueCodec.encode(value)],
      reply: ssc.codec.defineResult(ValueCodec, ssc.codec.text),
    };
  }

  appendSample(): ssc.Call<"update", null> {
    ssc.codec.checkArgumentCount(arguments.length, 0);
    return {
      kind: "update",
      service: this.$service,
      method: "append_sample",
      argument: [],
      reply: ssc.codec.unit,
    };
  }

  /** Returns its parameters after a suspension. */
  echoParameters(text: string, bytes: Uint8Array, id: string): ssc.Call<"update", [string, Uint8Array, bigint]> {
    ssc.codec.checkArgumentCount(arguments.length, 3);
    return {
      kind: "update",
      service: this.$service,
      method: "echo_parameters",
      argument: [ssc.codec.text.encode(text), ssc.codec.bytes.encode(bytes), ssc.codec.uuid.encode(id)],
      reply: ssc.codec.defineTuple(ssc.codec.text, ssc.codec.bytes, ssc.codec.u128),
    };
  }

  /** Sets a timer whose argument has another type than the parameter of its method. */
  setMismatchedTimer(): ssc.Call<"update", null> {
    ssc.codec.checkArgumentCount(arguments.length, 0);
    return {
      kind: "update",
      service: this.$service,
      method: "set_mismatched_timer",
      argument: [],
      reply: ssc.codec.unit,
    };
  }

  /** Sends borrowed values in each way, which must compile. */
  sendBorrowedValues(text: string): ssc.Call<"update", string> {
    ssc.codec.checkArgumentCount(arguments.length, 1);
    return {
      kind: "update",
      service: this.$service,
      method: "send_borrowed_values",
      argument: [ssc.codec.text.encode(text)],
      reply: ssc.codec.text,
    };
  }

  /** Updates the write count as a version of the service would that stores it in a `u8`, after it has exceeded that. */
  setNarrowCount(): ssc.Call<"update", null> {
    ssc.codec.checkArgumentCount(arguments.length, 0);
    return {
      kind: "update",
      service: this.$service,
      method: "set_narrow_count",
      argument: [],
      reply: ssc.codec.unit,
    };
  }

  getWriteCount(): ssc.Call<"query", bigint> {
    ssc.codec.checkArgumentCount(arguments.length, 0);
    return {
      kind: "query",
      service: this.$service,
      method: "get_write_count",
      argument: [],
      reply: ssc.codec.u64,
    };
  }

  reverseLines(): ssc.Call<"update", null> {
    ssc.codec.checkArgumentCount(arguments.length, 0);
    return {
      kind: "update",
      service: this.$service,
      method: "reverse_lines",
      argument: [],
      reply: ssc.codec.unit,
    };
  }

  /** Makes the stored comment the reply to a new one. */
  nestComment(): ssc.Call<"update", null> {
    ssc.codec.checkArgumentCount(arguments.length, 0);
    return {
      kind: "update",
      service: this.$service,
      method: "nest_comment",
      argument: [],
      reply: ssc.codec.unit,
    };
  }

  setComment(comment: Comment): ssc.Call<"update", null> {
    ssc.codec.checkArgumentCount(arguments.length, 1);
    return {
      kind: "update",
      service: this.$service,
      method: "set_comment",
      argument: [CommentCodec.encode(comment)],
      reply: ssc.codec.unit,
    };
  }

  /** Calls `set_comment` as a version of the service would whose `Comment` has another field. */
  sendNewerComment(): ssc.Call<"update", ssc.Result<null, CallError>> {
    ssc.codec.checkArgumentCount(arguments.length, 0);
    return {
      kind: "update",
      service: this.$service,
      method: "send_newer_comment",
      argument: [],
      reply: ssc.codec.defineResult(ssc.codec.unit, CallErrorCodec),
    };
  }

  listComments(): ssc.Call<"query", Array<Comment>> {
    ssc.codec.checkArgumentCount(arguments.length, 0);
    return {
      kind: "query",
      service: this.$service,
      method: "list_comments",
      argument: [],
      reply: ssc.codec.defineArray(CommentCodec),
    };
  }
}
