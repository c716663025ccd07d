// Written by `ssc generate typescript`. Do not edit.

import * as ssc from "ssc-client";

export type Behavior = "Reply" | "ReplyAfterSleep" | "ReturnError" | "Trap" | "TrapAfterSleep";
export const BehaviorCodec: ssc.Codec<Behavior> = ssc.codec.defer<Behavior>(() => ssc.codec.defineEnum({ Reply: null, ReplyAfterSleep: null, ReturnError: null, Trap: null, TrapAfterSleep: null }));

export type CallError = { Refused: Refusal } | { Rejected: Rejection } | { Failed: Failure } | { InvalidReply: string };
export const CallErrorCodec: ssc.Codec<CallError> = ssc.codec.defer<CallError>(() => ssc.codec.defineEnum({ Refused: RefusalCodec, Rejected: RejectionCodec, Failed: FailureCodec, InvalidReply: ssc.codec.text }));

export type Delivery = "Awaited" | "OneWay" | "Deadline" | "MissingMethod" | "MissingService";
export const DeliveryCodec: ssc.Codec<Delivery> = ssc.codec.defer<Delivery>(() => ssc.codec.defineEnum({ Awaited: null, OneWay: null, Deadline: null, MissingMethod: null, MissingService: null }));

export type Entry = { id: number, kind: EntryKind, version: number, digest: number, caller: string | null, transfer: Transfer | null, response: Response | null };
export const EntryCodec: ssc.Codec<Entry> = ssc.codec.defer<Entry>(() => ssc.codec.defineStruct({ id: ssc.codec.u32, kind: EntryKindCodec, version: ssc.codec.u8, digest: ssc.codec.u32, caller: ssc.codec.defineOption(ssc.codec.text), transfer: ssc.codec.defineOption(TransferCodec), response: ssc.codec.defineOption(ResponseCodec) }));

export type EntryKind = "Started" | "Upgraded" | "Revoked" | "Sent" | "Refused" | "Received" | "Resolved" | "TimerSet" | "TimerFired" | "Forwarded";
export const EntryKindCodec: ssc.Codec<EntryKind> = ssc.codec.defer<EntryKind>(() => ssc.codec.defineEnum({ Started: null, Upgraded: null, Revoked: null, Sent: null, Refused: null, Received: null, Resolved: null, TimerSet: null, TimerFired: null, Forwarded: null }));

export type Failure = { reason: FailureReason, has_committed: boolean, message: string };
export const FailureCodec: ssc.Codec<Failure> = ssc.codec.defer<Failure>(() => ssc.codec.defineStruct({ reason: FailureReasonCodec, has_committed: ssc.codec.bool, message: ssc.codec.text }));

export type FailureReason = "Trapped" | "OutOfFuel" | "LimitExceeded" | "StorageFull" | "Aborted" | { Other: number };
export const FailureReasonCodec: ssc.Codec<FailureReason> = ssc.codec.defer<FailureReason>(() => ssc.codec.defineEnum({ Trapped: null, OutOfFuel: null, LimitExceeded: null, StorageFull: null, Aborted: null, Other: ssc.codec.u8 }));

export type Outcome = "Replied" | "ReturnedError" | "Refused" | "Rejected" | "Failed" | "FailedAfterCommit" | "InvalidReply";
export const OutcomeCodec: ssc.Codec<Outcome> = ssc.codec.defer<Outcome>(() => ssc.codec.defineEnum({ Replied: null, ReturnedError: null, Refused: null, Rejected: null, Failed: null, FailedAfterCommit: null, InvalidReply: null }));

export type Page = { entries: Array<Entry>, position: Position, balance: number };
export const PageCodec: ssc.Codec<Page> = ssc.codec.defer<Page>(() => ssc.codec.defineStruct({ entries: ssc.codec.defineArray(EntryCodec), position: PositionCodec, balance: ssc.codec.i32 }));

export type Plan = { id: number, transfers: Array<Transfer>, behavior: Behavior, timer_delay_ms: number | null };
export const PlanCodec: ssc.Codec<Plan> = ssc.codec.defer<Plan>(() => ssc.codec.defineStruct({ id: ssc.codec.u32, transfers: ssc.codec.defineArray(TransferCodec), behavior: BehaviorCodec, timer_delay_ms: ssc.codec.defineOption(ssc.codec.u32) }));

export type Position = { length: number, digest: number };
export const PositionCodec: ssc.Codec<Position> = ssc.codec.defer<Position>(() => ssc.codec.defineStruct({ length: ssc.codec.u32, digest: ssc.codec.u32 }));

export type Refusal = "NoCredit" | "GroupUnavailable" | "ArgumentTooLarge" | "InvalidName" | "LimitExceeded" | { Other: number };
export const RefusalCodec: ssc.Codec<Refusal> = ssc.codec.defer<Refusal>(() => ssc.codec.defineEnum({ NoCredit: null, GroupUnavailable: null, ArgumentTooLarge: null, InvalidName: null, LimitExceeded: null, Other: ssc.codec.u8 }));

export type Rejection = { reason: RejectionReason, message: string };
export const RejectionCodec: ssc.Codec<Rejection> = ssc.codec.defer<Rejection>(() => ssc.codec.defineStruct({ reason: RejectionReasonCodec, message: ssc.codec.text }));

export type RejectionReason = "NoSuchService" | "NoSuchMethod" | "DeadlinePassed" | { Other: number };
export const RejectionReasonCodec: ssc.Codec<RejectionReason> = ssc.codec.defer<RejectionReason>(() => ssc.codec.defineEnum({ NoSuchService: null, NoSuchMethod: null, DeadlinePassed: null, Other: ssc.codec.u8 }));

export type Response = { outcome: Outcome, position: Position | null, forwarder_position: Position | null };
export const ResponseCodec: ssc.Codec<Response> = ssc.codec.defer<Response>(() => ssc.codec.defineStruct({ outcome: OutcomeCodec, position: ssc.codec.defineOption(PositionCodec), forwarder_position: ssc.codec.defineOption(PositionCodec) }));

export type Transfer = { callee: string, forwarder: string | null, amount: number, delivery: Delivery, behavior: Behavior };
export const TransferCodec: ssc.Codec<Transfer> = ssc.codec.defer<Transfer>(() => ssc.codec.defineStruct({ callee: ssc.codec.text, forwarder: ssc.codec.defineOption(ssc.codec.text), amount: ssc.codec.i32, delivery: DeliveryCodec, behavior: BehaviorCodec }));

/** Builds calls of a `Account` service, for `Client.update` and `Client.query`. */
export class AccountCalls {
  readonly $service: string;

  constructor(service: string) {
    this.$service = service;
  }

  /** Sends the transfers of `plan` in one transaction, and refunds those that provably had no effect. */
  runPlan(plan: Plan, padding: Uint8Array): ssc.Call<"update", ssc.Result<Position, null>> {
    ssc.codec.checkArgumentCount(arguments.length, 2);
    return {
      kind: "update",
      service: this.$service,
      method: "run_plan",
      argument: [PlanCodec.encode(plan), ssc.codec.bytes.encode(padding)],
      reply: ssc.codec.defineResult(PositionCodec, ssc.codec.unit),
    };
  }

  receiveTransfer(id: number, amount: number, behavior: Behavior): ssc.Call<"update", ssc.Result<Position, null>> {
    ssc.codec.checkArgumentCount(arguments.length, 3);
    return {
      kind: "update",
      service: this.$service,
      method: "receive_transfer",
      argument: [ssc.codec.u32.encode(id), ssc.codec.i32.encode(amount), BehaviorCodec.encode(behavior)],
      reply: ssc.codec.defineResult(PositionCodec, ssc.codec.unit),
    };
  }

  forwardTransfer(id: number, transfer: Transfer): ssc.Call<"update", [Position, ssc.Result<ssc.Result<Position, null>, CallError>]> {
    ssc.codec.checkArgumentCount(arguments.length, 2);
    return {
      kind: "update",
      service: this.$service,
      method: "forward_transfer",
      argument: [ssc.codec.u32.encode(id), TransferCodec.encode(transfer)],
      reply: ssc.codec.defineTailCall(PositionCodec, ssc.codec.defineResult(ssc.codec.defineResult(PositionCodec, ssc.codec.unit), CallErrorCodec)),
    };
  }

  logTimer(id: number): ssc.Call<"update", null> {
    ssc.codec.checkArgumentCount(arguments.length, 1);
    return {
      kind: "update",
      service: this.$service,
      method: "log_timer",
      argument: [ssc.codec.u32.encode(id)],
      reply: ssc.codec.unit,
    };
  }

  /** Creates the account `name`, which this service then controls. */
  createAccount(name: string, module: Uint8Array): ssc.Call<"update", Outcome> {
    ssc.codec.checkArgumentCount(arguments.length, 2);
    return {
      kind: "update",
      service: this.$service,
      method: "create_account",
      argument: [ssc.codec.text.encode(name), ssc.codec.defineFixedBytes(32).encode(module)],
      reply: OutcomeCodec,
    };
  }

  /** Upgrades the account `name`, which logs that under `id`. */
  upgradeAccount(name: string, module: Uint8Array, id: number): ssc.Call<"update", Outcome> {
    ssc.codec.checkArgumentCount(arguments.length, 3);
    return {
      kind: "update",
      service: this.$service,
      method: "upgrade_account",
      argument: [ssc.codec.text.encode(name), ssc.codec.defineFixedBytes(32).encode(module), ssc.codec.u32.encode(id)],
      reply: OutcomeCodec,
    };
  }

  /** Ends the subscriptions with tickets up to `id`. */
  revokeTicket(id: number): ssc.Call<"update", ssc.Result<Position, null>> {
    ssc.codec.checkArgumentCount(arguments.length, 1);
    return {
      kind: "update",
      service: this.$service,
      method: "revoke_ticket",
      argument: [ssc.codec.u32.encode(id)],
      reply: ssc.codec.defineResult(PositionCodec, ssc.codec.unit),
    };
  }

  /** Removes up to one page of the entries below `end_index`, and returns whether there were any. */
  trimLog(endIndex: number): ssc.Call<"update", boolean> {
    ssc.codec.checkArgumentCount(arguments.length, 1);
    return {
      kind: "update",
      service: this.$service,
      method: "trim_log",
      argument: [ssc.codec.u32.encode(endIndex)],
      reply: ssc.codec.bool,
    };
  }

  authorizeSubscription(ticket: number | null): ssc.Call<"query", boolean> {
    ssc.codec.checkArgumentCount(arguments.length, 1);
    return {
      kind: "query",
      service: this.$service,
      method: "authorize_subscription",
      argument: [ssc.codec.defineOption(ssc.codec.u32).encode(ticket)],
      reply: ssc.codec.bool,
    };
  }

  getPosition(): ssc.Call<"query", Position> {
    ssc.codec.checkArgumentCount(arguments.length, 0);
    return {
      kind: "query",
      service: this.$service,
      method: "get_position",
      argument: [],
      reply: PositionCodec,
    };
  }

  getPage(startIndex: number): ssc.Call<"query", Page> {
    ssc.codec.checkArgumentCount(arguments.length, 1);
    return {
      kind: "query",
      service: this.$service,
      method: "get_page",
      argument: [ssc.codec.u32.encode(startIndex)],
      reply: PageCodec,
    };
  }
}
