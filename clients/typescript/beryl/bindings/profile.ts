// Written by `ssc generate typescript`. Do not edit.

import * as ssc from "ssc-client";

/** The result of `sum_balances`. */
export type BalanceSum = { balance: bigint, unsettled_amount: bigint, next_user: Uint8Array | null };
export const BalanceSumCodec: ssc.Codec<BalanceSum> = ssc.codec.defer<BalanceSum>(() => ssc.codec.defineStruct({ balance: ssc.codec.u64, unsettled_amount: ssc.codec.u64, next_user: ssc.codec.defineOption(ssc.codec.publicKey) }));

/** The result of `send_chat`. */
export type ChatReceipt = { sequence: bigint, room: Delivery };
export const ChatReceiptCodec: ssc.Codec<ChatReceipt> = ssc.codec.defer<ChatReceipt>(() => ssc.codec.defineStruct({ sequence: ssc.codec.u64, room: DeliveryCodec }));

/** What happened to a call from one service to another. Only `Applied` and `Unknown` can have had an effect. */
export type Delivery = { Applied: bigint } | "Refused" | "Rejected" | "Failed" | "Denied" | "NotSent" | "Unknown";
export const DeliveryCodec: ssc.Codec<Delivery> = ssc.codec.defer<Delivery>(() => ssc.codec.defineEnum({ Applied: ssc.codec.u64, Refused: null, Rejected: null, Failed: null, Denied: null, NotSent: null, Unknown: null }));

/** Why a method changed nothing. */
export type Error = "NotAuthorized" | "InvalidArgument" | "InsufficientFunds" | "Cancelled" | "Busy" | "NoSuchUser";
export const ErrorCodec: ssc.Codec<Error> = ssc.codec.defer<Error>(() => ssc.codec.defineEnum({ NotAuthorized: null, InvalidArgument: null, InsufficientFunds: null, Cancelled: null, Busy: null, NoSuchUser: null }));

/** Numbers the updates of a service and sums them up, so that a client can audit them with one read. */
export type Head = { sequence: bigint, checksum: bigint };
export const HeadCodec: ssc.Codec<Head> = ssc.codec.defer<Head>(() => ssc.codec.defineTupleStruct({ sequence: ssc.codec.u64, checksum: ssc.codec.u64 }));

/** A public part of a user's profile. */
export type Page = { sequence: bigint, id: bigint, data: Uint8Array };
export const PageCodec: ssc.Codec<Page> = ssc.codec.defer<Page>(() => ssc.codec.defineTupleStruct({ sequence: ssc.codec.u64, id: ssc.codec.u64, data: ssc.codec.bytes }));

/** A payment from one user to another. */
export type Transfer = { id: bigint, sequence: bigint, sender: Uint8Array, recipient_profile: number, recipient: Uint8Array, amount: bigint };
export const TransferCodec: ssc.Codec<Transfer> = ssc.codec.defer<Transfer>(() => ssc.codec.defineTupleStruct({ id: ssc.codec.u64, sequence: ssc.codec.u64, sender: ssc.codec.publicKey, recipient_profile: ssc.codec.u32, recipient: ssc.codec.publicKey, amount: ssc.codec.u64 }));

/** The result of `transfer`. */
export type TransferReceipt = { sequence: bigint, payments: Delivery, recipient: Delivery };
export const TransferReceiptCodec: ssc.Codec<TransferReceipt> = ssc.codec.defer<TransferReceipt>(() => ssc.codec.defineStruct({ sequence: ssc.codec.u64, payments: DeliveryCodec, recipient: DeliveryCodec }));

/** Builds calls of a `Profile` service, for `Client.update` and `Client.query`. */
export class ProfileCalls {
  readonly #service: string;

  constructor(service: string) {
    this.#service = service;
  }

  /** Overwrites a page of the calling user, and returns the sequence number of the update. */
  setProfile(id: bigint, page: number, data: Uint8Array): ssc.Call<"update", ssc.Result<bigint, Error>> {
    return {
      kind: "update",
      service: this.#service,
      method: "set_profile",
      argument: [ssc.codec.u64.encode(id), ssc.codec.u32.encode(page), ssc.codec.bytes.encode(data)],
      reply: ssc.codec.defineResult(ssc.codec.u64, ErrorCodec),
    };
  }

  /** Sends a message of the calling user to the room with the index `room`, and waits for it. */
  sendChat(id: bigint, room: number, text: Uint8Array): ssc.Call<"update", ssc.Result<ChatReceipt, Error>> {
    return {
      kind: "update",
      service: this.#service,
      method: "send_chat",
      argument: [ssc.codec.u64.encode(id), ssc.codec.u32.encode(room), ssc.codec.bytes.encode(text)],
      reply: ssc.codec.defineResult(ChatReceiptCodec, ErrorCodec),
    };
  }

  /** Moves `amount` from the calling user to `recipient`, through the payments service with the index `payments`.
   * The money has moved if the receipt's `recipient` is `Applied`, is unsettled if it is `Unknown`, and is refunded
   * otherwise. */
  transfer(id: bigint, payments: number, recipientProfile: number, recipient: Uint8Array, amount: bigint, memo: Uint8Array): ssc.Call<"update", ssc.Result<TransferReceipt, Error>> {
    return {
      kind: "update",
      service: this.#service,
      method: "transfer",
      argument: [ssc.codec.u64.encode(id), ssc.codec.u32.encode(payments), ssc.codec.u32.encode(recipientProfile), ssc.codec.publicKey.encode(recipient), ssc.codec.u64.encode(amount), ssc.codec.bytes.encode(memo)],
      reply: ssc.codec.defineResult(TransferReceiptCodec, ErrorCodec),
    };
  }

  /** Completes or refunds an unsettled transfer of the calling user. */
  settleTransfer(sequence: bigint): ssc.Call<"update", ssc.Result<Delivery, Error>> {
    return {
      kind: "update",
      service: this.#service,
      method: "settle_transfer",
      argument: [ssc.codec.u64.encode(sequence)],
      reply: ssc.codec.defineResult(DeliveryCodec, ErrorCodec),
    };
  }

  creditTransfer(senderProfile: number, transfer: Transfer, memo: Uint8Array): ssc.Call<"update", ssc.Result<bigint, Error>> {
    return {
      kind: "update",
      service: this.#service,
      method: "credit_transfer",
      argument: [ssc.codec.u32.encode(senderProfile), TransferCodec.encode(transfer), ssc.codec.bytes.encode(memo)],
      reply: ssc.codec.defineResult(ssc.codec.u64, ErrorCodec),
    };
  }

  cancelTransfer(sequence: bigint): ssc.Call<"update", ssc.Result<bigint | null, Error>> {
    return {
      kind: "update",
      service: this.#service,
      method: "cancel_transfer",
      argument: [ssc.codec.u64.encode(sequence)],
      reply: ssc.codec.defineResult(ssc.codec.defineOption(ssc.codec.u64), ErrorCodec),
    };
  }

  /** Creates `amount` for each of `users`, and their accounts. Only the administrator may call it. */
  mint(users: Array<Uint8Array>, amount: bigint): ssc.Call<"update", ssc.Result<null, Error>> {
    return {
      kind: "update",
      service: this.#service,
      method: "mint",
      argument: [ssc.codec.defineArray(ssc.codec.publicKey).encode(users), ssc.codec.u64.encode(amount)],
      reply: ssc.codec.defineResult(ssc.codec.unit, ErrorCodec),
    };
  }

  /** Stores pages (user, page index, ID, data) from an earlier system. Only the administrator may call it. */
  importPages(pages: Array<[Uint8Array, number, bigint, Uint8Array]>): ssc.Call<"update", ssc.Result<null, Error>> {
    return {
      kind: "update",
      service: this.#service,
      method: "import_pages",
      argument: [ssc.codec.defineArray(ssc.codec.defineTuple(ssc.codec.publicKey, ssc.codec.u32, ssc.codec.u64, ssc.codec.bytes)).encode(pages)],
      reply: ssc.codec.defineResult(ssc.codec.unit, ErrorCodec),
    };
  }

  /** Returns the sequence number of the service's latest update, and the page. */
  getProfile(user: Uint8Array, page: number): ssc.Call<"query", [bigint, Page | null]> {
    return {
      kind: "query",
      service: this.#service,
      method: "get_profile",
      argument: [ssc.codec.publicKey.encode(user), ssc.codec.u32.encode(page)],
      reply: ssc.codec.defineTuple(ssc.codec.u64, ssc.codec.defineOption(PageCodec)),
    };
  }

  getBalance(user: Uint8Array): ssc.Call<"query", bigint> {
    return {
      kind: "query",
      service: this.#service,
      method: "get_balance",
      argument: [ssc.codec.publicKey.encode(user)],
      reply: ssc.codec.u64,
    };
  }

  /** Returns whether `user` can receive transfers. */
  hasAccount(user: Uint8Array): ssc.Call<"query", boolean> {
    return {
      kind: "query",
      service: this.#service,
      method: "has_account",
      argument: [ssc.codec.publicKey.encode(user)],
      reply: ssc.codec.bool,
    };
  }

  /** Sums a bounded number of balances, from `first_user` on. */
  sumBalances(firstUser: Uint8Array | null): ssc.Call<"query", BalanceSum> {
    return {
      kind: "query",
      service: this.#service,
      method: "sum_balances",
      argument: [ssc.codec.defineOption(ssc.codec.publicKey).encode(firstUser)],
      reply: BalanceSumCodec,
    };
  }

  getHead(): ssc.Call<"query", Head> {
    return {
      kind: "query",
      service: this.#service,
      method: "get_head",
      argument: [],
      reply: HeadCodec,
    };
  }
}
