// Written by `ssc generate typescript`. Do not edit.

import * as ssc from "ssc-client";

export type Bound = { Included: number } | { Excluded: number } | "Unbounded";
export const BoundCodec: ssc.Codec<Bound> = ssc.codec.defer<Bound>(() => ssc.codec.defineEnum({ Included: ssc.codec.u32, Excluded: ssc.codec.u32, Unbounded: null }));

export type CallError = { Refused: Refusal } | { Rejected: Rejection } | { Failed: Failure } | { InvalidReply: string };
export const CallErrorCodec: ssc.Codec<CallError> = ssc.codec.defer<CallError>(() => ssc.codec.defineEnum({ Refused: RefusalCodec, Rejected: RejectionCodec, Failed: FailureCodec, InvalidReply: ssc.codec.text }));

export type Caller = "Anonymous" | { User: PublicKey } | { Service: ServiceName };
export const CallerCodec: ssc.Codec<Caller> = ssc.codec.defer<Caller>(() => ssc.codec.defineEnum({ Anonymous: null, User: PublicKeyCodec, Service: ServiceNameCodec }));

export type Context = { caller: Caller, name: ServiceName, time_ms: bigint };
export const ContextCodec: ssc.Codec<Context> = ssc.codec.defer<Context>(() => ssc.codec.defineStruct({ caller: CallerCodec, name: ServiceNameCodec, time_ms: ssc.codec.u64 }));

export type Failure = { reason: FailureReason, has_committed: boolean, message: string };
export const FailureCodec: ssc.Codec<Failure> = ssc.codec.defer<Failure>(() => ssc.codec.defineStruct({ reason: FailureReasonCodec, has_committed: ssc.codec.bool, message: ssc.codec.text }));

export type FailureReason = "Trapped" | "OutOfFuel" | "LimitExceeded" | "StorageFull" | "Aborted" | { Other: number };
export const FailureReasonCodec: ssc.Codec<FailureReason> = ssc.codec.defer<FailureReason>(() => ssc.codec.defineEnum({ Trapped: null, OutOfFuel: null, LimitExceeded: null, StorageFull: null, Aborted: null, Other: ssc.codec.u8 }));

export type NewRecord = { count: number, note: string | null };
export const NewRecordCodec: ssc.Codec<NewRecord> = ssc.codec.defer<NewRecord>(() => ssc.codec.defineStruct({ count: ssc.codec.u32, note: ssc.codec.defineOption(ssc.codec.text) }));

export type PublicKey = Uint8Array;
export const PublicKeyCodec: ssc.Codec<PublicKey> = ssc.codec.defer<PublicKey>(() => ssc.codec.defineFixedBytes(32));

export type Refusal = "NoCredit" | "GroupUnavailable" | "ArgumentTooLarge" | "InvalidName" | "LimitExceeded" | { Other: number };
export const RefusalCodec: ssc.Codec<Refusal> = ssc.codec.defer<Refusal>(() => ssc.codec.defineEnum({ NoCredit: null, GroupUnavailable: null, ArgumentTooLarge: null, InvalidName: null, LimitExceeded: null, Other: ssc.codec.u8 }));

export type Rejection = { reason: RejectionReason, message: string };
export const RejectionCodec: ssc.Codec<Rejection> = ssc.codec.defer<Rejection>(() => ssc.codec.defineStruct({ reason: RejectionReasonCodec, message: ssc.codec.text }));

export type RejectionReason = "NoSuchService" | "NoSuchMethod" | "DeadlinePassed" | { Other: number };
export const RejectionReasonCodec: ssc.Codec<RejectionReason> = ssc.codec.defer<RejectionReason>(() => ssc.codec.defineEnum({ NoSuchService: null, NoSuchMethod: null, DeadlinePassed: null, Other: ssc.codec.u8 }));

export type Sample = { unsigned: bigint, signed: bigint, wide: bigint, float: number, text: string, bytes: Uint8Array, by_number: Map<number, ssc.codec.NestedOption<null>> };
export const SampleCodec: ssc.Codec<Sample> = ssc.codec.defer<Sample>(() => ssc.codec.defineStruct({ unsigned: ssc.codec.u64, signed: ssc.codec.i64, wide: ssc.codec.u128, float: ssc.codec.float, text: ssc.codec.text, bytes: ssc.codec.bytes, by_number: ssc.codec.defineMap(ssc.codec.i32, ssc.codec.defineNestedOption(ssc.codec.unit)) }));

export type Score = number;
export const ScoreCodec: ssc.Codec<Score> = ssc.codec.defer<Score>(() => ssc.codec.i32);

export type ServiceName = string;
export const ServiceNameCodec: ssc.Codec<ServiceName> = ssc.codec.defer<ServiceName>(() => ssc.codec.text);

/** Builds calls of a `TestService` service, for `Client.update` and `Client.query`. */
export class TestServiceCalls {
  readonly $service: string;

  constructor(service: string) {
    this.$service = service;
  }

  getContext(): ssc.Call<"query", Context> {
    ssc.codec.checkArgumentCount(arguments.length, 0);
    return {
      kind: "query",
      service: this.$service,
      method: "get_context",
      argument: [],
      reply: ContextCodec,
    };
  }

  echo(sample: Sample): ssc.Call<"query", Sample> {
    ssc.codec.checkArgumentCount(arguments.length, 1);
    return {
      kind: "query",
      service: this.$service,
      method: "echo",
      argument: [SampleCodec.encode(sample)],
      reply: SampleCodec,
    };
  }

  getCount(): ssc.Call<"query", bigint | null> {
    ssc.codec.checkArgumentCount(arguments.length, 0);
    return {
      kind: "query",
      service: this.$service,
      method: "get_count",
      argument: [],
      reply: ssc.codec.defineOption(ssc.codec.u64),
    };
  }

  clearCount(): ssc.Call<"update", null> {
    ssc.codec.checkArgumentCount(arguments.length, 0);
    return {
      kind: "update",
      service: this.$service,
      method: "clear_count",
      argument: [],
      reply: ssc.codec.unit,
    };
  }

  replaceBlob(blob: Uint8Array): ssc.Call<"update", Uint8Array | null> {
    ssc.codec.checkArgumentCount(arguments.length, 1);
    return {
      kind: "update",
      service: this.$service,
      method: "replace_blob",
      argument: [ssc.codec.bytes.encode(blob)],
      reply: ssc.codec.defineOption(ssc.codec.bytes),
    };
  }

  append(text: string): ssc.Call<"update", bigint> {
    ssc.codec.checkArgumentCount(arguments.length, 1);
    return {
      kind: "update",
      service: this.$service,
      method: "append",
      argument: [ssc.codec.text.encode(text)],
      reply: ssc.codec.u64,
    };
  }

  recordCaller(): ssc.Call<"update", null> {
    ssc.codec.checkArgumentCount(arguments.length, 0);
    return {
      kind: "update",
      service: this.$service,
      method: "record_caller",
      argument: [],
      reply: ssc.codec.unit,
    };
  }

  setLostDevices(devices: Array<PublicKey>): ssc.Call<"update", null> {
    ssc.codec.checkArgumentCount(arguments.length, 1);
    return {
      kind: "update",
      service: this.$service,
      method: "set_lost_devices",
      argument: [ssc.codec.defineArray(PublicKeyCodec).encode(devices)],
      reply: ssc.codec.unit,
    };
  }

  getDevice(): ssc.Call<"query", PublicKey | null> {
    ssc.codec.checkArgumentCount(arguments.length, 0);
    return {
      kind: "query",
      service: this.$service,
      method: "get_device",
      argument: [],
      reply: ssc.codec.defineOption(PublicKeyCodec),
    };
  }

  /** Emits `text`, repeated `repeat_count` times, as each of `event_count` events. Returns the last index. */
  emitEvents(text: string, repeatCount: number, eventCount: number): ssc.Call<"update", bigint | null> {
    ssc.codec.checkArgumentCount(arguments.length, 3);
    return {
      kind: "update",
      service: this.$service,
      method: "emit_events",
      argument: [ssc.codec.text.encode(text), ssc.codec.u32.encode(repeatCount), ssc.codec.u32.encode(eventCount)],
      reply: ssc.codec.defineOption(ssc.codec.u64),
    };
  }

  /** Emits one event per transaction, and never returns. */
  emitContinuously(): ssc.Call<"update", null> {
    ssc.codec.checkArgumentCount(arguments.length, 0);
    return {
      kind: "update",
      service: this.$service,
      method: "emit_continuously",
      argument: [],
      reply: ssc.codec.unit,
    };
  }

  emitAndFail(shouldPanic: boolean): ssc.Call<"update", ssc.Result<null, string>> {
    ssc.codec.checkArgumentCount(arguments.length, 1);
    return {
      kind: "update",
      service: this.$service,
      method: "emit_and_fail",
      argument: [ssc.codec.bool.encode(shouldPanic)],
      reply: ssc.codec.defineResult(ssc.codec.unit, ssc.codec.text),
    };
  }

  /** Emits `secret`, which none of `callers` may receive. */
  denySubscribers(callers: Array<Caller>, secret: string): ssc.Call<"update", null> {
    ssc.codec.checkArgumentCount(arguments.length, 2);
    return {
      kind: "update",
      service: this.$service,
      method: "deny_subscribers",
      argument: [ssc.codec.defineArray(CallerCodec).encode(callers), ssc.codec.text.encode(secret)],
      reply: ssc.codec.unit,
    };
  }

  authorizeSubscription(): ssc.Call<"query", boolean> {
    ssc.codec.checkArgumentCount(arguments.length, 0);
    return {
      kind: "query",
      service: this.$service,
      method: "authorize_subscription",
      argument: [],
      reply: ssc.codec.bool,
    };
  }

  listLines(): ssc.Call<"query", Array<string>> {
    ssc.codec.checkArgumentCount(arguments.length, 0);
    return {
      kind: "query",
      service: this.$service,
      method: "list_lines",
      argument: [],
      reply: ssc.codec.defineArray(ssc.codec.text),
    };
  }

  readLog(index: bigint): ssc.Call<"query", [bigint, string | null, Array<[bigint, string]>]> {
    ssc.codec.checkArgumentCount(arguments.length, 1);
    return {
      kind: "query",
      service: this.$service,
      method: "read_log",
      argument: [ssc.codec.u64.encode(index)],
      reply: ssc.codec.defineTuple(ssc.codec.u64, ssc.codec.defineOption(ssc.codec.text), ssc.codec.defineArray(ssc.codec.defineTuple(ssc.codec.u64, ssc.codec.text))),
    };
  }

  setScores(entries: Array<[[string, Score], number | null]>): ssc.Call<"update", null> {
    ssc.codec.checkArgumentCount(arguments.length, 1);
    return {
      kind: "update",
      service: this.$service,
      method: "set_scores",
      argument: [ssc.codec.defineArray(ssc.codec.defineTuple(ssc.codec.defineTuple(ssc.codec.text, ScoreCodec), ssc.codec.defineOption(ssc.codec.u32))).encode(entries)],
      reply: ssc.codec.unit,
    };
  }

  listScores(player: string | null): ssc.Call<"query", Array<[[string, Score], number]>> {
    ssc.codec.checkArgumentCount(arguments.length, 1);
    return {
      kind: "query",
      service: this.$service,
      method: "list_scores",
      argument: [ssc.codec.defineOption(ssc.codec.text).encode(player)],
      reply: ssc.codec.defineArray(ssc.codec.defineTuple(ssc.codec.defineTuple(ssc.codec.text, ScoreCodec), ssc.codec.u32)),
    };
  }

  setNumbers(keys: Array<number>, value: number): ssc.Call<"update", null> {
    ssc.codec.checkArgumentCount(arguments.length, 2);
    return {
      kind: "update",
      service: this.$service,
      method: "set_numbers",
      argument: [ssc.codec.defineArray(ssc.codec.u32).encode(keys), ssc.codec.u32.encode(value)],
      reply: ssc.codec.unit,
    };
  }

  /** Takes keys from the back wherever `directions`, which repeats, is true. */
  scanNumbers(start: Bound, end: Bound, directions: Array<boolean>, limit: number | null): ssc.Call<"query", Array<number>> {
    ssc.codec.checkArgumentCount(arguments.length, 4);
    return {
      kind: "query",
      service: this.$service,
      method: "scan_numbers",
      argument: [BoundCodec.encode(start), BoundCodec.encode(end), ssc.codec.defineArray(ssc.codec.bool).encode(directions), ssc.codec.defineOption(ssc.codec.u32).encode(limit)],
      reply: ssc.codec.defineArray(ssc.codec.u32),
    };
  }

  /** Holds an iterator across a call that sets all `keys` to `value`. */
  scanAcrossAwait(keys: Array<number>, value: number): ssc.Call<"update", ssc.Result<Array<[number, number]>, CallError>> {
    ssc.codec.checkArgumentCount(arguments.length, 2);
    return {
      kind: "update",
      service: this.$service,
      method: "scan_across_await",
      argument: [ssc.codec.defineArray(ssc.codec.u32).encode(keys), ssc.codec.u32.encode(value)],
      reply: ssc.codec.defineResult(ssc.codec.defineArray(ssc.codec.defineTuple(ssc.codec.u32, ssc.codec.u32)), CallErrorCodec),
    };
  }

  setNewRecord(key: string, record: NewRecord): ssc.Call<"update", null> {
    ssc.codec.checkArgumentCount(arguments.length, 2);
    return {
      kind: "update",
      service: this.$service,
      method: "set_new_record",
      argument: [ssc.codec.text.encode(key), NewRecordCodec.encode(record)],
      reply: ssc.codec.unit,
    };
  }

  getNewRecord(key: string): ssc.Call<"query", NewRecord | null> {
    ssc.codec.checkArgumentCount(arguments.length, 1);
    return {
      kind: "query",
      service: this.$service,
      method: "get_new_record",
      argument: [ssc.codec.text.encode(key)],
      reply: ssc.codec.defineOption(NewRecordCodec),
    };
  }

  /** Increments the count through each kind of write. */
  incrementOldRecord(key: string): ssc.Call<"update", boolean> {
    ssc.codec.checkArgumentCount(arguments.length, 1);
    return {
      kind: "update",
      service: this.$service,
      method: "increment_old_record",
      argument: [ssc.codec.text.encode(key)],
      reply: ssc.codec.bool,
    };
  }

  /** Appends `text`, suspends if `should_suspend`, appends it again, and returns an error or panics. */
  appendAndFail(text: string, shouldSuspend: boolean, shouldPanic: boolean): ssc.Call<"update", ssc.Result<null, string>> {
    ssc.codec.checkArgumentCount(arguments.length, 3);
    return {
      kind: "update",
      service: this.$service,
      method: "append_and_fail",
      argument: [ssc.codec.text.encode(text), ssc.codec.bool.encode(shouldSuspend), ssc.codec.bool.encode(shouldPanic)],
      reply: ssc.codec.defineResult(ssc.codec.unit, ssc.codec.text),
    };
  }

  appendAfterSleep(text: string, durationMs: bigint): ssc.Call<"update", bigint> {
    ssc.codec.checkArgumentCount(arguments.length, 2);
    return {
      kind: "update",
      service: this.$service,
      method: "append_after_sleep",
      argument: [ssc.codec.text.encode(text), ssc.codec.u64.encode(durationMs)],
      reply: ssc.codec.u64,
    };
  }

  /** Calls along `route`, which may contain cycles. */
  countHops(route: Array<ServiceName>): ssc.Call<"update", ssc.Result<number, CallError>> {
    ssc.codec.checkArgumentCount(arguments.length, 1);
    return {
      kind: "update",
      service: this.$service,
      method: "count_hops",
      argument: [ssc.codec.defineArray(ServiceNameCodec).encode(route)],
      reply: ssc.codec.defineResult(ssc.codec.u32, CallErrorCodec),
    };
  }

  /** Calls `method` with the arguments of `append_and_fail`. */
  forward(peer: ServiceName, method: string, arguments_: [string, boolean, boolean]): ssc.Call<"update", ssc.Result<ssc.Result<null, string>, CallError>> {
    ssc.codec.checkArgumentCount(arguments.length, 3);
    return {
      kind: "update",
      service: this.$service,
      method: "forward",
      argument: [ServiceNameCodec.encode(peer), ssc.codec.text.encode(method), ssc.codec.defineTuple(ssc.codec.text, ssc.codec.bool, ssc.codec.bool).encode(arguments_)],
      reply: ssc.codec.defineResult(ssc.codec.defineResult(ssc.codec.unit, ssc.codec.text), CallErrorCodec),
    };
  }

  /** Returns the result of any call. */
  awaitCall(peer: ServiceName, method: string, arguments_: ssc.CborValue): ssc.Call<"update", ssc.Result<ssc.CborValue, CallError>> {
    ssc.codec.checkArgumentCount(arguments.length, 3);
    return {
      kind: "update",
      service: this.$service,
      method: "await_call",
      argument: [ServiceNameCodec.encode(peer), ssc.codec.text.encode(method), ssc.codec.any.encode(arguments_)],
      reply: ssc.codec.defineResult(ssc.codec.any, CallErrorCodec),
    };
  }

  /** Appends `text`, and returns it with the result of any call. */
  makeTailCall(text: string, peer: ServiceName, method: string, arguments_: ssc.CborValue): ssc.Call<"update", [string, ssc.Result<ssc.CborValue, CallError>]> {
    ssc.codec.checkArgumentCount(arguments.length, 4);
    return {
      kind: "update",
      service: this.$service,
      method: "make_tail_call",
      argument: [ssc.codec.text.encode(text), ServiceNameCodec.encode(peer), ssc.codec.text.encode(method), ssc.codec.any.encode(arguments_)],
      reply: ssc.codec.defineTailCall(ssc.codec.text, ssc.codec.defineResult(ssc.codec.any, CallErrorCodec)),
    };
  }

  /** Sends a one-way call to `peer`, or without one sets a timer. */
  startUnobserved(peer: ServiceName | null, method: string, arguments_: ssc.CborValue): ssc.Call<"update", null> {
    ssc.codec.checkArgumentCount(arguments.length, 3);
    return {
      kind: "update",
      service: this.$service,
      method: "start_unobserved",
      argument: [ssc.codec.defineOption(ServiceNameCodec).encode(peer), ssc.codec.text.encode(method), ssc.codec.any.encode(arguments_)],
      reply: ssc.codec.unit,
    };
  }

  /** Sends a call, sleeps, and returns that call as a tail call. Another call and a sleep are still open then. */
  makeLateTailCall(sleepMs: bigint, peer: ServiceName, method: string, arguments_: ssc.CborValue): ssc.Call<"update", ssc.Result<[null, ssc.Result<ssc.CborValue, CallError>], Refusal>> {
    ssc.codec.checkArgumentCount(arguments.length, 4);
    return {
      kind: "update",
      service: this.$service,
      method: "make_late_tail_call",
      argument: [ssc.codec.u64.encode(sleepMs), ServiceNameCodec.encode(peer), ssc.codec.text.encode(method), ssc.codec.any.encode(arguments_)],
      reply: ssc.codec.defineResult(ssc.codec.defineTailCall(ssc.codec.unit, ssc.codec.defineResult(ssc.codec.any, CallErrorCodec)), RefusalCodec),
    };
  }

  expectWrongType(peer: ServiceName): ssc.Call<"update", ssc.Result<boolean, CallError>> {
    ssc.codec.checkArgumentCount(arguments.length, 1);
    return {
      kind: "update",
      service: this.$service,
      method: "expect_wrong_type",
      argument: [ServiceNameCodec.encode(peer)],
      reply: ssc.codec.defineResult(ssc.codec.bool, CallErrorCodec),
    };
  }

  /** Appends the numbers below `count` to each peer, and joins the calls. */
  appendToAll(peers: Array<ServiceName>, count: number): ssc.Call<"update", Array<ssc.Result<bigint, CallError>>> {
    ssc.codec.checkArgumentCount(arguments.length, 2);
    return {
      kind: "update",
      service: this.$service,
      method: "append_to_all",
      argument: [ssc.codec.defineArray(ServiceNameCodec).encode(peers), ssc.codec.u32.encode(count)],
      reply: ssc.codec.defineArray(ssc.codec.defineResult(ssc.codec.u64, CallErrorCodec)),
    };
  }

  /** Sends five calls in different ways, and awaits them in another order. */
  sendInOrder(peer: ServiceName): ssc.Call<"update", ssc.Result<[bigint, bigint, Caller], CallError>> {
    ssc.codec.checkArgumentCount(arguments.length, 1);
    return {
      kind: "update",
      service: this.$service,
      method: "send_in_order",
      argument: [ServiceNameCodec.encode(peer)],
      reply: ssc.codec.defineResult(ssc.codec.defineTuple(ssc.codec.u64, ssc.codec.u64, CallerCodec), CallErrorCodec),
    };
  }

  /** Returns the `durations_ms` in the order in which calls that sleep for them respond. */
  collectUnordered(peer: ServiceName, durationsMs: Array<bigint>): ssc.Call<"update", Array<bigint>> {
    ssc.codec.checkArgumentCount(arguments.length, 2);
    return {
      kind: "update",
      service: this.$service,
      method: "collect_unordered",
      argument: [ServiceNameCodec.encode(peer), ssc.codec.defineArray(ssc.codec.u64).encode(durationsMs)],
      reply: ssc.codec.defineArray(ssc.codec.u64),
    };
  }

  /** Returns `None` if a call that takes `duration_ms` has not responded after `timeout_ms`. */
  callWithTimeout(peer: ServiceName, durationMs: bigint, timeoutMs: bigint): ssc.Call<"update", bigint | null> {
    ssc.codec.checkArgumentCount(arguments.length, 3);
    return {
      kind: "update",
      service: this.$service,
      method: "call_with_timeout",
      argument: [ServiceNameCodec.encode(peer), ssc.codec.u64.encode(durationMs), ssc.codec.u64.encode(timeoutMs)],
      reply: ssc.codec.defineOption(ssc.codec.u64),
    };
  }

  appendBefore(peer: ServiceName, deadlineMs: bigint): ssc.Call<"update", ssc.Result<bigint, CallError>> {
    ssc.codec.checkArgumentCount(arguments.length, 2);
    return {
      kind: "update",
      service: this.$service,
      method: "append_before",
      argument: [ServiceNameCodec.encode(peer), ssc.codec.u64.encode(deadlineMs)],
      reply: ssc.codec.defineResult(ssc.codec.u64, CallErrorCodec),
    };
  }

  /** Sends `count` one-way calls in order, waits for credit when refused, and returns the number of waits. */
  sendWithCredit(peer: ServiceName, count: number): ssc.Call<"update", ssc.Result<number, Refusal>> {
    ssc.codec.checkArgumentCount(arguments.length, 2);
    return {
      kind: "update",
      service: this.$service,
      method: "send_with_credit",
      argument: [ServiceNameCodec.encode(peer), ssc.codec.u32.encode(count)],
      reply: ssc.codec.defineResult(ssc.codec.u32, RefusalCodec),
    };
  }

  /** Runs `count` calls that wait for credit, `concurrency` at a time, and sleeps after each. Returns their errors. */
  callWithCredit(peer: ServiceName, count: number, concurrency: number, sleepMs: bigint | null): ssc.Call<"update", Array<CallError>> {
    ssc.codec.checkArgumentCount(arguments.length, 4);
    return {
      kind: "update",
      service: this.$service,
      method: "call_with_credit",
      argument: [ServiceNameCodec.encode(peer), ssc.codec.u32.encode(count), ssc.codec.u32.encode(concurrency), ssc.codec.defineOption(ssc.codec.u64).encode(sleepMs)],
      reply: ssc.codec.defineArray(CallErrorCodec),
    };
  }

  /** Returns whether `count` joined calls finish within `timeout_ms`, after a further await. */
  joinWithTimeout(peer: ServiceName, count: number, timeoutMs: bigint): ssc.Call<"update", boolean> {
    ssc.codec.checkArgumentCount(arguments.length, 3);
    return {
      kind: "update",
      service: this.$service,
      method: "join_with_timeout",
      argument: [ServiceNameCodec.encode(peer), ssc.codec.u32.encode(count), ssc.codec.u64.encode(timeoutMs)],
      reply: ssc.codec.bool,
    };
  }

  /** Opens and drops `count` sleeps in each of `round_count` transactions, and then abandons one that it has polled. */
  abandonSleeps(roundCount: number, count: number): ssc.Call<"update", null> {
    ssc.codec.checkArgumentCount(arguments.length, 2);
    return {
      kind: "update",
      service: this.$service,
      method: "abandon_sleeps",
      argument: [ssc.codec.u32.encode(roundCount), ssc.codec.u32.encode(count)],
      reply: ssc.codec.unit,
    };
  }

  /** Reserves credit for `argument_bytes`, then sends `text`. */
  sendReserved(peer: ServiceName, argumentBytes: number, textBytes: number): ssc.Call<"update", ssc.Result<null, Refusal>> {
    ssc.codec.checkArgumentCount(arguments.length, 3);
    return {
      kind: "update",
      service: this.$service,
      method: "send_reserved",
      argument: [ServiceNameCodec.encode(peer), ssc.codec.u32.encode(argumentBytes), ssc.codec.u32.encode(textBytes)],
      reply: ssc.codec.defineResult(ssc.codec.unit, RefusalCodec),
    };
  }

  /** Sleeps while the result of a call to `method` remains untaken. */
  sleepWithResult(peer: ServiceName, method: string, durationMs: bigint): ssc.Call<"update", ssc.Result<null, Refusal>> {
    ssc.codec.checkArgumentCount(arguments.length, 3);
    return {
      kind: "update",
      service: this.$service,
      method: "sleep_with_result",
      argument: [ServiceNameCodec.encode(peer), ssc.codec.text.encode(method), ssc.codec.u64.encode(durationMs)],
      reply: ssc.codec.defineResult(ssc.codec.unit, RefusalCodec),
    };
  }

  /** Sleeps `count` times while the result of a call to `method` remains untaken. */
  pollWithResult(peer: ServiceName, method: string, count: number): ssc.Call<"update", ssc.Result<null, Refusal>> {
    ssc.codec.checkArgumentCount(arguments.length, 3);
    return {
      kind: "update",
      service: this.$service,
      method: "poll_with_result",
      argument: [ServiceNameCodec.encode(peer), ssc.codec.text.encode(method), ssc.codec.u32.encode(count)],
      reply: ssc.codec.defineResult(ssc.codec.unit, RefusalCodec),
    };
  }

  sendOneWay(peer: ServiceName, method: string): ssc.Call<"update", ssc.Result<null, Refusal>> {
    ssc.codec.checkArgumentCount(arguments.length, 2);
    return {
      kind: "update",
      service: this.$service,
      method: "send_one_way",
      argument: [ServiceNameCodec.encode(peer), ssc.codec.text.encode(method)],
      reply: ssc.codec.defineResult(ssc.codec.unit, RefusalCodec),
    };
  }

  getOneWayFailureCount(): ssc.Call<"query", bigint> {
    ssc.codec.checkArgumentCount(arguments.length, 0);
    return {
      kind: "query",
      service: this.$service,
      method: "get_one_way_failure_count",
      argument: [],
      reply: ssc.codec.u64,
    };
  }

  getLineCount(): ssc.Call<"query", bigint> {
    ssc.codec.checkArgumentCount(arguments.length, 0);
    return {
      kind: "query",
      service: this.$service,
      method: "get_line_count",
      argument: [],
      reply: ssc.codec.u64,
    };
  }

  getCredit(peer: ServiceName): ssc.Call<"update", number> {
    ssc.codec.checkArgumentCount(arguments.length, 1);
    return {
      kind: "update",
      service: this.$service,
      method: "get_credit",
      argument: [ServiceNameCodec.encode(peer)],
      reply: ssc.codec.u32,
    };
  }

  setTimers(delayMs: bigint, shouldDiscard: boolean): ssc.Call<"update", ssc.Result<null, Refusal | null>> {
    ssc.codec.checkArgumentCount(arguments.length, 2);
    return {
      kind: "update",
      service: this.$service,
      method: "set_timers",
      argument: [ssc.codec.u64.encode(delayMs), ssc.codec.bool.encode(shouldDiscard)],
      reply: ssc.codec.defineResult(ssc.codec.unit, ssc.codec.defineOption(RefusalCodec)),
    };
  }

  /** Drops a large argument, then awaits. */
  sleepWithoutPayload(payload: Uint8Array): ssc.Call<"update", ssc.Result<number, Refusal>> {
    ssc.codec.checkArgumentCount(arguments.length, 1);
    return {
      kind: "update",
      service: this.$service,
      method: "sleep_without_payload",
      argument: [ssc.codec.bytes.encode(payload)],
      reply: ssc.codec.defineResult(ssc.codec.u32, RefusalCodec),
    };
  }

  /** Drops `count` small allocations, then awaits. */
  sleepWithoutTexts(count: number): ssc.Call<"update", ssc.Result<number, Refusal>> {
    ssc.codec.checkArgumentCount(arguments.length, 1);
    return {
      kind: "update",
      service: this.$service,
      method: "sleep_without_texts",
      argument: [ssc.codec.u32.encode(count)],
      reply: ssc.codec.defineResult(ssc.codec.u32, RefusalCodec),
    };
  }

  /** Each batch frees its rows and a grown buffer, and keeps 100 bytes. Returns the size of the address range of the kept bytes. */
  summarizeBatches(batchCount: number, rowCount: number, rowBytes: number, bufferBytes: number): ssc.Call<"update", ssc.Result<number, Refusal>> {
    ssc.codec.checkArgumentCount(arguments.length, 4);
    return {
      kind: "update",
      service: this.$service,
      method: "summarize_batches",
      argument: [ssc.codec.u32.encode(batchCount), ssc.codec.u32.encode(rowCount), ssc.codec.u32.encode(rowBytes), ssc.codec.u32.encode(bufferBytes)],
      reply: ssc.codec.defineResult(ssc.codec.u32, RefusalCodec),
    };
  }

  awaitNothing(): ssc.Call<"update", null> {
    ssc.codec.checkArgumentCount(arguments.length, 0);
    return {
      kind: "update",
      service: this.$service,
      method: "await_nothing",
      argument: [],
      reply: ssc.codec.unit,
    };
  }

  loopForever(): ssc.Call<"update", null> {
    ssc.codec.checkArgumentCount(arguments.length, 0);
    return {
      kind: "update",
      service: this.$service,
      method: "loop_forever",
      argument: [],
      reply: ssc.codec.unit,
    };
  }

  recurseForever(): ssc.Call<"update", bigint> {
    ssc.codec.checkArgumentCount(arguments.length, 0);
    return {
      kind: "update",
      service: this.$service,
      method: "recurse_forever",
      argument: [],
      reply: ssc.codec.u64,
    };
  }

  allocateForever(): ssc.Call<"update", null> {
    ssc.codec.checkArgumentCount(arguments.length, 0);
    return {
      kind: "update",
      service: this.$service,
      method: "allocate_forever",
      argument: [],
      reply: ssc.codec.unit,
    };
  }
}
